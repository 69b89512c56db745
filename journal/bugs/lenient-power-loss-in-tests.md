# Two test tools lost less than a power loss would

**Found by** a model that reviewed the tests.

- The replication tests' `kill` stopped a replica before it cut the power, and a stopping replica flushes its state. Its writes now block until the power is cut.
- `faultfs.FS` let the fsync of any directory commit the changes of all. It now commits only that directory's entries, and what those depend on.
  `TestPowerLossRestoresSyncedState` had relied on the old rule, and now syncs its nested directory.

`smoke-slow-link` had also lost its expectation of no election, without a reason. It is back.

**Tests.** `replication.TestReplicasThatStopAtDifferentIndexesCompleteEachOther`, which no longer works around `kill`, and `faultfs.TestDirectorySyncCommitsOnlyItsOwnEntries`
