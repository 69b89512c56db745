# A blocked output stopped a consumer's holder and its standby

Two model-run testers found these.

| What showed | Cause | Fix |
|---|---|---|
| `archive run` stopped once nobody read its output, and kept its lease | It printed each file's line synchronously | Its output and errors go through the servers' log queue, which drops lines once 4,096 are unread |
| `round stream` ignored SIGTERM while a large round was blocked in a pipe | A write cannot be cancelled, and the lease is renewed until the command returns | The renewals end 5 s after an interrupt, and the process exits once its line is written |
| `-o FILE` failed after 60 s under `flock DIRECTORY COMMAND` | Every save took the directory's lock | On Linux a new file is published by `RENAME_NOREPLACE`, and an existing one is kept or refused without the lock |
| `archive export --auction -o` could not be repeated for a cancelled auction | The comparison does not know an auction's history | Identical bytes are accepted |

The first fix abandoned a write after 5 s without progress, so that the process ended. A tester then restarted the stream into the same pipe: the repeated round continued the torn line,
and a reader that skips unparsable lines lost it. A skipped round is worse than a process that waits for its reader, so that fix is deleted. It had also cost a tenth more CPU time for large rounds.
A hard link would also publish a file without the lock, but a program that watches the directory for renames would miss it.

**What remains.** Replacing a file, even an empty one, still waits for the directory's lock, as does a new file on other systems and on file systems without that flag. The error now says so.

SIGKILL still tears a line in a pipe, so a reader of a pipe that outlives the stream must exit at an unparsable line.

Tests, which were expected failures before: `operationstest.TestArchiverContinuesWhileNobodyReadsItsProgress`, `operationstest.TestStreamThatIsBlockedAtSIGTERMGivesUpItsConsumerAndEndsItsLine`,
`outputfile.TestFileIsSavedWhileAnotherProgramLocksItsDirectory` and `operationstest.TestArchiveExportOfACancelledAuctionCanBeRepeated`.
