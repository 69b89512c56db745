# Read errors at a start made replicas give up intact logs

**Found by** a model that tested failures from public reports.

**How it showed.** All gateways restarted while reads returned `EIO` for under a second. Each moved its files to `damaged-*`. The advised recovery needed no flag, lost every bid and deleted those files.

**Cause.** A log of which nothing could be read was given up at the first attempt, without a look at the peers. No later attempt read the files again.

**Fix.** After a read error, each attempt opens the files anew. The replica gives them up only under the conditions of other damage: a majority runs without it, or
all voters have been up for 30 s. It rewrites a partly readable log only with that majority, or after 30 s of errors that cannot hide the log's end.

**A second cause, which the new test found.** With errors that began in the middle of a start, the state database stayed unreadable after they had ended. Parity was
computed with zeros in place of unreadable pages, so the next repair overwrote the intact manifest or table with those zeros. Parity is now written only from bytes that were read.
A first version of the fix also reopened the files only if the log or the state had failed to open, and missed errors while the state machine loaded.

**The first fix left a loss.** It rewrote any partly readable log after 30 s. A later test made the newest segment of all three logs unreadable for 90 s, and 14 acknowledged
commands were gone. The salvage now reports whether an unreadable sector may hold a record after the last intact one.

**A third cause, which showed as a flaky test.** The replica read its files, observed the voters for a second, and then gave the files up for errors that had
ended in that second. I first suspected that Pebble had left a bad manifest, because it calls a failed read of one corruption. The log's times showed otherwise.
The files are now read again after the observation.

**Cost.** Bad sectors in the logs of a majority are repaired after 30 s, not at once. A majority whose logs stay unreadable, wholly or at their ends, waits for an operator.

**The sole survivor.** One whose peers all ran with empty disks still gave up an unreadable end after 30 s, as a test then confirmed. The recovery needed no flag, and the
log was deleted once the rebuilt group ran. It now keeps reading until an operator passes `--discard-lost-rounds` at that node, and the log that it gives up is kept.

**Tests.** `TestTransientReadErrorsAtAStartDiscardNothing`, `TestUnreadableLogIsGivenUpWhileAMajorityRuns`, `TestTransientReadErrorChangesNoByte`, `TestFilesAreReadAgainBeforeTheyAreGivenUp`,
`TestLongReadErrorsAtTheEndOfEveryLogDiscardNothing`, `TestUnreadableSegmentBeforeTheEndOfEveryLogIsRepaired`, `TestSalvageReportsOnlyUnreadableSectorsThatHideTheEnd`,
`TestSoleSurvivorKeepsAnUnreadableEndUntilItsReadsSucceed`, `TestOperatorDiscardsAnUnreadableEndAndTheFilesStay`.
