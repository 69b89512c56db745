# A gateway that restarted on a full disk logged expired rounds as damaged

Found by a model that checked its record of clients' requests on real processes: 17 and 31 errors about files that the node had deleted itself.

A full disk deletes expired files before it can store their expiry. After a restart, reads found them absent until the log was applied again.
While the disk is full, an absent bid file is now fetched like a missing one, but is neither logged nor counted as damage. A file that something else deletes then shows only in the missing rounds.

A model that tested this fix stopped such a gateway and freed its disk. `store verify` then called the five deleted files damage.
A write after the deletion cannot be relied on, because another program may take the space. So the store keeps an empty file, and before a deletion on a full disk renames it to the generation and the expired round.
That costs one inode. If even the rename fails, as it can on a copy-on-write file system, the files are deleted all the same.

At first the false report then remained. We measured what btrfs allows in an image of 300 MiB. With only its data full, every rename worked. With its metadata full too, none of 24 did, also right after a deletion and a second later.
Every deletion worked. So repeating the rename would not help, and the store now deletes an empty flag file before such segments. A second empty file shows that the flag has existed.
Without the flag, `store verify` excuses absent bid files before the oldest stored one, and those of auctions. The gateway creates the flag again once it has had space for 30 s.

That costs two more inodes. While the flag is absent, `store verify` also misses a real loss of just those files, which the gateway fetches again.
On separate processes with such a disk, the false report showed before this fix, and in neither of two runs after it. In a third the gateway exited on the full disk, and its log was not kept.

Tests: `TestAbsentSegmentOnAFullDiskIsNotReportedAsDamage` and `TestSegmentThatAFullDiskHasDeletedIsNotDamageAfterAStop`.
`TestSegmentThatAFullDiskHasDeletedWithoutARenameIsNotDamage` and `TestUnrecordedExpiryExcusesOnlyTheOldestPacksUntilItIsStored` fail without the flag.
