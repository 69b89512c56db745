# A refused bid was in its round after a recovery from a deposed leader

**Found by** a model that checked a record of clients' requests. A leader that was cut off logged a bid. The others closed the round without it, refused it
as too late, and then lost their disks. After a recovery at the former leader the round had the bid. A trader that had sealed the order again had bid twice.

**Cause.** A rebuild committed the survivor's whole log, because it cannot know which entries were acknowledged.

**Fix.** Each confirmation and each announced close tells the registry the first index of the current term. A rebuild drops the survivor's entries of earlier terms from
that index on. Dropping everything after the survivor's commit index would lose acknowledged bids that it holds. The registry's last position alone is too
late a bound, because the replaced entries have lower indexes.

**Limits,** by reading. The registry keeps the starts of the last 12 terms. A recovery from a disk of an earlier generation brings back that generation's bids, in marked rounds.

**Cost.** Up to 12 small entries in the registry's record.

**Test.** `recoverytest.TestRecoveryFromADeposedLeaderStoresNoRefusedBid` failed before the fix.
