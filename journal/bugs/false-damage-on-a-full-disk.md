# A gateway that restarted on a full disk logged expired rounds as damaged

Found by a model that checked its record of clients' requests on real processes: 17 and 31 errors about files that the node had deleted itself.

A full disk deletes expired files before it can store their expiry. After a restart, reads found them absent until the log was applied again.
While the disk is full, an absent bid file is now fetched like a missing one, but is neither logged nor counted as damage. A file that something else deletes then shows only in the missing rounds.

A model that tested this fix stopped such a gateway and freed its disk. `store verify` then called the five deleted files damage.
A write after the deletion cannot be relied on, because another program may take the space. So the store keeps an empty file, and before a deletion on a full disk renames it to the generation and the expired round.
That costs one inode. If even the rename fails, as it can on a copy-on-write file system, the files are deleted all the same, and the false report remains.

Tests: `TestAbsentSegmentOnAFullDiskIsNotReportedAsDamage` and `TestSegmentThatAFullDiskHasDeletedIsNotDamageAfterAStop`.
