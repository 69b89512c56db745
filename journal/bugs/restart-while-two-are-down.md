# A group stops if one member restarts while two are down (open)

**Found by** a model that compared the promises with each other: promise 8 needs only a majority, and the runbook says that this majority waits.

**Cause.** The restarted voter cannot tell its disk from an old copy. The two running voters do not share a node with every majority that included it.

**Not fixed.** Nothing was built yet. For the gateways the [confirmation](restore-from-recent-copies.md) offers a way: every acknowledged entry is in the
registry's record, so a majority at a recorded fence would suffice. That is safe only once no member acknowledges without a confirmation, which
a down member can show only through a new group format. The registry has no witness outside itself.

**Test.** `replication.TestGroupResumesAfterARestartWhileTwoVotersAreDown`, an expected failure.
