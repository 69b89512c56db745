# A blocked output stopped a consumer's holder and its standby

Two model-run testers found these.

| What showed | Cause | Fix |
|---|---|---|
| `archive run` stopped once nobody read its output, and kept its lease | It printed each file's line synchronously | Its output and errors go through the servers' log queue, which drops lines once 4,096 are unread |
| `round stream` ignored SIGTERM while a large round was blocked in a pipe | A write cannot be cancelled, and the lease is renewed until the command returns | After an interrupt or the end of the lease, a write without progress for 5 s is abandoned. The position stays before that round |
| `-o FILE` failed after 60 s under `flock DIRECTORY COMMAND` | Every save took the directory's lock | On Linux a new file is published by `RENAME_NOREPLACE`, and an existing one is kept or refused without the lock |
| `archive export --auction -o` could not be repeated for a cancelled auction | The comparison does not know an auction's history | Identical bytes are accepted |

Abandoning the write at once would cut off a round for a reader that is only slow. Ending only the renewals would leave a process that ignores SIGTERM.
A hard link would also publish a file without the lock, but a program that watches the directory for renames would miss it.

**What remains.** Replacing a file, even an empty one, still waits for the directory's lock, as does a new file on other systems and on file systems without that flag. The error now says so.

Cost: a stuck reader gets a torn last line, as after a crash, and its standby starts after 5 s. The stream copies its output once more, and starts a goroutine for each write; that was not measured.

Tests, which were expected failures before: `operationstest.TestArchiverContinuesWhileNobodyReadsItsProgress`, `operationstest.TestStreamThatIsBlockedInAWriteEndsAtSIGTERM`,
`outputfile.TestFileIsSavedWhileAnotherProgramLocksItsDirectory` and `operationstest.TestArchiveExportOfACancelledAuctionCanBeRepeated`.
