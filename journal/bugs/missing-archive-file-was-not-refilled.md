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

**Cost.** A listing of the store every hour, and up to 16 files in memory. `verify` of earlier versions refuses the file after a substitute. Their queries read it like any other.

**What remains.** [Long runs, and those of an earlier version](#runs-that-no-file-describes). A damaged file is now [replaced too](damaged-archive-file-was-not-written-again.md).

**Tests.** `cli.TestArchiverWritesAMissingFileAgain`, which failed before, `archive.TestSubstitutesOfAnyRunOfFilesGiveTheSameAnswersAndAnotherHash` and `TestNoSubstituteContradictsALaterFile`.

## A cancelled auction was refused, or archived twice

Found by a model-run tester in the first form of this fix. With files of 500 ms, 7 of 42 missing files were refused for "other traders", and `verify` counted 15 auctions where there were 9.

**Cause.** I had assumed that an auction that is not late always lands in the same file. But a running writer learns of a cancellation up to 5 s after its round, and a cancellation never counts as late. The refill put it with its own round, which can be in an earlier file.
A stored summary over that file then refused the substitute. Without one yet, the auction was in two files.

**Fix.** A substitute lists an auction as pending if the successor has it, lists it as pending or has not seen it. Within a run, an auction waits while a stored summary excludes it from the current file or names a later one.
My first attempt asked only the former. The tester's script refused it, because a summary that was itself written again leaves some files unknown.
None of that needs an identity, because the summaries have a tag for each auction's name. It also replaces the refusal of every substitute with auctions before a late one.

The search of the summaries within a run was later [replaced by a record of each file](restore-over-substitutes-hid-bids.md).

**Test.** `archive.TestSubstitutesLeaveACancellationInTheFileThatHadIt`, which failed before with both symptoms.

## A failed hourly refill held no rounds

Found by that tester's reading. Only a start added the consumer `NAME.refill`. If a running archiver could not write lost files again, it warned every hour while their rounds expired.

The hourly step now holds the rounds of the files that remain, as a start does. Once a later step finds none missing, the next stored file removes the consumer.

`cli.TestRunningArchiverHoldsTheRoundsOfFilesThatItCannotWriteAgain` fails without the hold.

## Files of an earlier version were refused

That tester also saw refusals in an archive of a511500d. One cause was the refusal before a late auction, because every earlier file with an auction counted as late. That check is gone.
The other showed when its script ran again: an earlier version's file counts as irregular, so a successor of this version names it, and a regular substitute had "other marks".
Such a substitute now omits `irregular_end`, as the lost file did. A new mark that later files would hide is still refused.

`archive.TestSubstituteOfAnEarlierVersionsLastFileStaysIrregular` failed before.

## Runs that no file describes

A run of over 16 files, or of two from an earlier version, is still not written again. No stored file states where its files end, which hashes they had, or which of them had an auction. These options were judged by reading, and none was built:

| Option | Why not |
|---|---|
| Choose new bounds | That was the first form, and [a restore over it hid bids](restore-over-substitutes-hid-bids.md). Queries now check the bounds, but not across the summaries of an earlier version |
| Take the bounds from the summaries | Earlier versions state none, the newest files have no summary, and no summary has the hashes, so a restored original would not continue a substitute |
| Describe more files | It only moves the limit. A day of files would add 45 kB to each, and up to 18 GiB of substitutes would wait in memory |
| Refill 16 at a time, from the end | A substitute can describe only the files that its successor has described |

The rounds are held meanwhile, so nothing expires.

A model-run tester found a third kind: a run of two or more that ends with a file that was already damaged when an archiver started on it as the last.
The next file takes its descriptions from that one, so it then describes only itself, and the warning wrongly suggests an earlier version.
The head could carry the descriptions, but that changes a stored format, and was not tried. `archive.TestKnownBugRunThatEndsWithADamagedLastFileIsNotWrittenAgain` is the expected failure.
