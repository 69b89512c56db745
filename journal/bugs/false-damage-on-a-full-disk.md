# A gateway that restarted on a full disk logged expired rounds as damaged

Found by a model that checked its record of clients' requests on real processes: 17 and 31 errors about files that the node had deleted itself.

A full disk deletes expired files before it can store their expiry. After a restart, reads found them absent until the log was applied again.
While the disk is full, an absent bid file is now fetched like a missing one, but is neither logged nor counted as damage. A file that something else deletes then shows only in the missing rounds.

Test: `TestAbsentSegmentOnAFullDiskIsNotReportedAsDamage`.
