# Two concurrent recoveries erased a market's history

**Found by** a model that tested recoveries, with a delayed link from one survivor to the registry.

**How it showed.** Both `admin recover` calls exited with 0. All gateways then signed an anchored round as empty, without a mark.

**Cause.** While the higher claim was in flight, the other survivor rebuilt the group, and the first set its files aside. Its last check ignored a newer peer
that was still rebuilding, so it rebuilt the higher generation from its empty replica, with the marks that it had computed from the former one.

**Fix.** A survey names the generation and Raft ID of the replica that made it, and a recovery refuses to store its commands in another one. Any newer replica
now stops it too. The first check alone covers a winner that dies meanwhile. A call also no longer reports another recovery's success as its own.

**Cost.** Both calls can fail. The claim then makes the group look rolled back, and it recovers by itself from the newest replica once all gateways run.

**Tests.** `TestSurveyShowsThatAConcurrentRebuildHasReplacedTheReplica` and `TestCommandsOfARecoveryAreRefusedForAnotherReplica` cover the two halves.
Both were written after the fix, and each fails if its half is taken out. The second at first tested only the comparison, and passed when the check after the claim omitted it. It now runs that check.
No test in the repository forces the whole race between real processes; the seeded recovery tests request recoveries at all gateways at random times.
