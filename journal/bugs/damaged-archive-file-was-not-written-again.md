# A damaged file of an archive was not written again

Found by the author of the substitutes, and shown by an expected failure. The archiver warned of a file with one flipped bit and held its rounds, but only an operator could make room for a substitute.

**Cause.** A writer only created files. Removing one [had been rejected](damaged-last-file-stopped-the-archiver.md), because the damage may be a passing read error, and its bytes may be the only copy of some bids.

**Fix.** A file with an altered manifest or a wrong size counts as missing. Once its substitute has passed every check, the writer reads the whole object and checks that those very bytes are damaged.
It stores them as `NAME.damaged-HASH`, reads that back, and only then replaces the file.

| Option | Verdict |
|---|---|
| Delete it, and refill as usual | Needs the right to delete, and leaves a gap if the substitute is then refused |
| Store the substitute under another name | Every reader, also of an earlier version, would need to know that name |
| Replace any unreadable file | An intact file of another archive, or with an unknown signer, may be a mistake of the operator's |
| **Copy it, then replace it** | Chosen. Each step is atomic, a repetition finds the same copy, and no byte is lost |

**Cost.** Each check of the store reads the manifests of the retained files twice. The copies stay until the operator deletes them.

**A regression of the first form.** The replacement is not conditional, so a writer that paused before it could overwrite the last file that its standby had stored meanwhile, with fewer rounds.
Each writer now first creates `NAME.replacement-HASH`, which only one can, and all write that object's bytes. Substitutes need no such object, because they stand for the same rounds.
`archive.TestWriterThatPausesBeforeReplacingALastFileLosesNoRoundOfItsStandby` failed before.

**A substitute contradicted an older head.** Found by a model-run tester. After a crash between a file and its head, the head names the file before the last. If that one was damaged, the next start replaced it,
and from then on every command failed with `is not the one that head.json names`. The head had to name the very hash of its file.
It now also accepts a substitute for that hash, if a later file exists and does not name another. Without a later file the store was truncated, and is still refused.
`archive.TestHeadThatIsBehindAcceptsTheSubstituteOfItsLastFile` failed before. It costs two more reads, only in that case.

**A damaged replacement stopped the archiver.** Found by that tester, with a store that acknowledged writes for 3 s but kept empty bodies. The writer then copied the empty `NAME.replacement-HASH` over the file at every retry.
It now checks those bytes, and skips damaged ones to the next name, which every writer derives alike. `archive.TestWriterContinuesPastDamagedReplacements` failed before. Such a fault leaves one object for each retry.

**What remains.** Damage inside a file is found only by `verify`, and is not repaired automatically.

**Tests.** `cli.TestArchiverWritesADamagedFileAgainAndKeepsItsBytes`, which failed before, and `client/archive/damaged_test.go`.
Two tests of the hold used a flipped bit as a fault that lasts. They now use a file with the contents of another.
