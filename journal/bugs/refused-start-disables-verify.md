# After a refused second start, `store verify` passed a cut log

Found by a model that tested the storage fixes on real processes.

**How it showed.** A node was started while it already ran, and was refused. After a later crash, `store verify` called its half-zeroed Raft log intact.

**Cause.** Pebble's `Lock` truncates the file before it tries the lock, which changes the file's time. The [sync records](store-verify-verdicts.md#a-cut-log-after-a-crash)
count only while that time is the one that their writer saw. A start during a `store verify` had the same effect on a stopped node's records.

**Fix.** A start first asks the kernel whether the file is locked, which changes nothing. Two starts within microseconds of each other can still both pass that check.

**Test.** `datadir.TestRefusedOpenKeepsTheTimeOfTheLockFile` failed before.
