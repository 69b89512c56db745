# One voter with a hung disk kept four restarted ones from electing a leader

**Found by** a model that tested disk faults. One gateway's disk hung, and the other four lost power and returned. The market had no
leader until the hung process was paused.

**Cause.** A restarted voter votes only for a log that reaches the best log of its witnesses. The hung voter reported an entry that it held
only in memory, and could not campaign, so nobody could reach that floor.

**Fix.** A status says whether its sender's log write is stalled. Such a witness counts as down, if the other witnesses that have
reached the fence still meet every majority. Leaving out every witness that has not reached the fence was rejected: one that is only a little
slower may hold the last copy of an entry that two restored disks have lost.

The first test passed without the fix, because it restarted the others before the hung voter knew of its stall, and they elected it.

**Cost.** None. A hung node of the previous version does not report its stall.

**Test.** `replication.TestVoterWithAHungDiskDoesNotKeepRestartedOnesFromElecting`
