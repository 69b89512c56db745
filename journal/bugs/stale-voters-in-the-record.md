# The registry's record kept a market's former voters

**Found by** a model that followed a lead from reading: that a merger of records adds voters that have synced nothing. It does, but with index 0, which proves no rollback.
The opposite was wrong. It showed in a unit test, and was not seen in a cluster.

**Cause.** A merger took the voters of the record with the later entry. Only a leader's report has voters, but announcements and confirmations also advance the entry, and inherit
the old voters. A report that was not ahead of them could not change the set. The record then lacked what a new voter had synced, and still named a removed one.

**Fix.** A merger takes the voters of the later report. The highest position among them is the entry that their leader had applied, so the format is unchanged.

**Cost.** None.

**Test.** `witness.TestLeadersVotersReplaceThoseThatAnAnnouncementHasInherited` failed before the fix.
