# Read errors at a start made replicas give up intact logs

**Found by** a model that tested failures from public reports.

**How it showed.** All gateways restarted while reads returned `EIO` for under a second. Each moved its files to `damaged-*`. The advised recovery needed no flag, lost every bid and deleted those files.

**Cause.** A log of which nothing could be read was given up at the first attempt, without a look at the peers. No later attempt read the files again.

**Fix.** After a read error, each attempt opens the files anew. The replica gives them up only under the conditions of other damage: a majority runs without it, or
all voters have been up for 30 s. It rewrites a partly readable log, which drops an unreadable end, only with that majority or after 30 s of errors.

**A second cause, which the new test found.** With errors that began in the middle of a start, the state database stayed unreadable after they had ended. Parity was
computed with zeros in place of unreadable pages, so the next repair overwrote the intact manifest or table with those zeros. Parity is now written only from bytes that were read.
A first version of the fix also reopened the files only if the log or the state had failed to open, and missed errors while the state machine loaded.

**Cost.** Bad sectors in the logs of a majority are repaired after 30 s, not at once. A majority whose logs stay wholly unreadable waits for an operator.

**What remains.** If some reads of a majority keep failing for more than 30 s, the end of their logs can be dropped. The registry's record then shows a rollback.

**Tests.** `TestTransientReadErrorsAtAStartDiscardNothing`, `TestUnreadableLogIsGivenUpWhileAMajorityRuns`, `TestTransientReadErrorChangesNoByte`.
