# A missing file of an archive was not written again

Found by a model-run tester. A file between others was deleted while the gateways still had its rounds. A starting archiver only warned and held the rounds, and a running one did not notice, so they expired.

**Cause.** The next file has the lost one's hash, and no second file can match it.

**Fix.** At its start and every hour, the archiver lists the store and writes substitutes. The last of a run names the hash that it replaces.

| Option | Verdict |
|---|---|
| Move all later files away, and write them again | Needs the right to delete, changes audited files, and can drop bids that a recovery has since lost |
| A substitute that stands in for the hash | [Rejected before](archiver-passed-rounds-that-its-store-lacked.md), because the last file's hash would no longer cover all files |
| The same, with the substitutes' hashes folded into the hash that `verify` prints | Chosen. A regulator who compares hashes notices every substitute |

Later files also describe the lost one. Their summaries say which traders it has, their manifests whether it has a mark, and their cursors which auctions it has seen.
A substitute that differed would make a query omit bids. So the substitutes stay in memory until they match all of that, and otherwise the archiver holds the rounds for the operator as before.
It also refuses a substitute with auctions if a later file has a late one, which it could not tell apart without an identity.

**Cost.** A listing of the store every hour, and up to 16 files in memory. `verify` of earlier versions refuses the file after a substitute. Their queries read it like any other.

**What remains.** A run of over 16 files, and a damaged file until the operator moves it away. Files of unequal length in one run can fail the comparison with a summary.

**Tests.** `cli.TestArchiverWritesAMissingFileAgain`, which failed before, `archive.TestSubstitutesOfAnyRunOfFilesGiveTheSameAnswersAndAnotherHash` and `TestNoSubstituteContradictsALaterFile`.
