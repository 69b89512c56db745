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

## Open: a cut log after a crash

A crash leaves no record, so a cut share log then still passes. Such a log is only appended to, and a power loss during an append can leave any prefix that includes the earlier appends.
A file that was cut to some length therefore has the same bytes as one whose node lost power while it wrote that far, and no check of that file can refuse the one and pass the other.
The round log finds the same cut, because its header holds the synced ranges. The appended logs would need such a record too, which changes their format or adds a write after each fsync. That was not built.
`TestStoreVerifyFindsACutLogAfterACrash` shows it as an expected failure.
