# A recovery ignored a running, replaced gateway that held every bid

**Found by** a model that tested the operator's tools.

**How it showed.** A gateway was replaced and left running. All gateways of the roster then lost their disks. `admin recover` needed no flag and started from nothing. At the replaced gateway it called the others unreachable.

**Cause.** The empty replicas adopted the replaced gateway's own membership, which no longer listed it, and from then on refused its statuses.

**Fix.** An empty replica accepts every connected node until it sees a leader. The survey then names the replaced gateway, and the recovery runs there.

**Cost.** A removed gateway that is not retired yet can reach the replica of a wiped one for as long as the group has no leader, not only at that replica's start.

**Test.** `TestWipedMembersSurveyARemovedOneThatRuns`.
