# `store verify` gave wrong verdicts

Found by models that tested disks, the record of clients' requests and the operator's tools on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node on an ext4 that had turned read-only passed | Recent kernels leave the mount `rw` and set `emergency_ro`, which `access(2)` does not report | The mount's options are read too, which needs no write access | `TestFileSystemThatHasStoppedWritingIsNotWritable` |
| `.DS_Store` was called damage | Every file of a store's directory was checked | Only names that a store can have written are | `TestStrayEntriesInEveryDirectoryAreIgnored` |
| Cut, zeroed and deleted logs and secret shares passed | A cut looks like a torn write, and nothing lists the files | A clean stop records each file's size, and the checksums of the newest | `TestStoreVerifyFindsCutZeroedAndDeletedLogsAfterACleanStop` |
| Two listeners on one address, or port 99999, passed | The simulated start replaces the addresses | The configuration's validation checks both | `TestValidateRefusesListenersThatCannotBeBound` |

A stop now reads up to 64 MiB of each store's directory. The record is removed at the next start, and is ignored if the lock file's time has changed, as after a run of the previous version
or a copy that keeps no times.

## A cut log after a crash

A crash left no record, so cut, zeroed and deleted files still passed. A power loss during an append can leave any prefix that includes the earlier appends, so no check of the file alone can tell.

A running node now writes a `sync-record-*` file for each subdirectory, every second: the files whose entries are durable, and where their synced data ends. A record is never synced, and claims only what was durable
before it, so any version that survives is true. It is removed durably before one of its files is removed, renamed or shortened. The stores' formats are unchanged.

A length in each log's first page was rejected, because it misses a file that is zeroed or deleted as a whole.

Each removal of a recorded file costs one more fsync. A loss of only the last second's data still passes, as does any loss if a power cut takes the record too, and nothing is recorded while the disk is full.
So does a deleted file of `schedule/`, which the node fetches again. The first version recorded those too, and two tests of the follower showed that each start then opened the whole schedule.

Tests: `TestStoreVerifyFindsACutLogAfterACrash`, `TestNoPowerLossMakesASyncRecordFalse`, `TestSyncRecordsOutlastARestartButNotAnotherVersion` and `TestStoreVerifyPassesKilledNodes`.

## Another node's disk without its binding

A node took over any directory whose two binding files were deleted, with its Raft log and history, which name no owner. The small files do: each checksum starts from a seed of the owner's binding.
The node now computes that seed backwards from some of them, and refuses the directory if two agree on another one and none has its own. `TestDirectoryWithoutABindingIsRefusedForAnotherNode` shows it.

The sync records were at first outside every check, which `operationstest.TestMaintenance` found by damaging each file. A clean stop now syncs them and lists them in its record.
