# The archiver passed rounds that its store did not hold

Two model-run testers found it. With 20 s of retention, about half of the acknowledged bids ended up neither in the store nor at the gateways, without a warning.

| Trigger | Cause | Fix |
|---|---|---|
| The volume was unmounted for some seconds | Each write created the store's root, and file n followed from the memory of file n − 1 | Only a new archive creates the root. The previous file is read before and after each write |
| The store was replaced by an older copy | The same. The new head then hid the setback | `ErrSetBack`, after which `archive run` opens the store again and archives the missing rounds |
| A proxy answered 200 with a maintenance page | The status counted as a stored file | A response needs an ETag, and the manifest and size are read back |
| A recovery ended the credential | The unfinished file was dropped whenever the lease ended. It had the only copy of its bids | It is dropped only after a takeover, and is also stored after 30 s without a round |
| A paused holder, on a directory that two machines mount | The lock of a directory is local to a mount, and a rename replaces | A hard link publishes the file. The lock remains for file systems without links |

**Outage or setback?** A store counts as set back only if it shows this archive's head. A bare mount point, a proxy's 404 and another archive are outages. All steps of a write are repeated together,
because a failover happens exactly while one of them is being retried.

The first version still left a gap if the store was replaced between the check and the write, which the new test of the command hit by chance. The writer now removes that file of its own, which no head counts.
`archive.TestWriterRemovesItsFileFromAStoreThatWasSetBackDuringTheWrite` failed before.

**A consumer never moves back,** so a second one, `NAME.refill`, keeps the rounds until they are stored again. Removing and adding the first would have left a moment without any. A new log command would have needed a data format.

**A file that is missing between others** was not written again, [until substitutes](missing-archive-file-was-not-refilled.md). Its successor has its hash, and encryption is randomized, so no second file matches. A manifest could have named the hash that it stands in for,
but then the last file's hash would no longer cover all files, and a regulator relies on that. Instead the archiver names such a gap when it starts, and holds its rounds until the operator restores the files or has all later ones written again.

A missing or damaged file also stopped the archiver for good at the next 64th, whose summary needs it. The summary now marks that part as unknown, and every query visits it.
Readers of earlier versions refuse such a summary. `archive.TestWriterContinuesPastAnUnreadableFileAndQueriesStillVisitIt` failed before.

Behind a proxy, a chunked response read as an altered file, and a 404 for a backend that was down read as a missing head. The body is now read to its end, and the head counts as missing only after a listing.
`archive.TestBucketStoreBehindAProxy` and `archive.TestHeadIsMissingOnlyIfTheStoreDeniesItAfterAListing` failed before.

Cost: four reads of 32 KiB for each file.

Tests, which failed before: `archive.TestWriterStoresNoFileBehindAGap`, `archive.TestWriterRepeatsAWriteThatTheStoreHasOnlyAcknowledged`, `archive.TestDirectoryStoreCreatesItsRootOnlyForANewArchive`,
`cli.TestArchiverWaitsForAnUnmountedStoreAndRefillsOneThatWasSetBack`, `cli.TestArchiverKeepsTheRoundsOfAMissingFileUntilTheyAreArchivedAgain` and `cli.TestUnfinishedArchiveFileIsStored`.
`outputfile.TestCreateRefusesAnExistingFileWithoutTheLockOfItsDirectory` covers the new call, and `archive.TestPausedHolderKeepsTheFileOfItsStandbyWithoutADirectoryLock` the takeover.
