# A leader that lacked CPU time kept leading

**Found by** a model in [runs on separate machines](../fifth-version-on-separate-machines.md#ten-minutes-with-faults). A gateway whose host withheld 40% of its cores anchored 74% of its rounds, against 98% under other leaders, and won four of eight elections.

**Cause.** Such a leader is rarely silent for a whole timeout, and no single write or apply is slow. But a command waits for a core at each of the leader's goroutines that it passes.

**The fact.** A leader should go if it adds far more to every commit than a majority of the voters would. A late close or receipt does not show that: it is just as late when the followers, the keypers or all links are slow,
and a follower has no closes of its own to compare. What every voter can measure, in either role and without load, is how long its work waits: for its disk, its apply, and now for a core.

Five gateways at ten rounds and 500 bids a second shared three cores with the other nodes. The leader moved to a fourth core, beside busy processes:

| Busy processes | Mean time from a timer's expiry until the leader's event loop ran | Median receipt | Anchored |
|---|---|---|---|
| None | 1 to 2 ms, like its followers | 12 to 27 ms | 100% |
| 8 | 4 ms | 56 ms | 98% |
| 12 | 5 to 8 ms | 102 ms | 85% |
| 16 | 8 to 11 ms | 109 ms | 74% |

**Fix.** Each status carries that wake-up delay, and the rule for a slow disk applies to it. A voter whose mean has been at least 5 ms, and four times that of a majority, for 1.5 s steps down, and lets the others campaign first.

- A load that saturates whoever leads would move the leadership every 2 s. So a successor steps down for CPU time only once it has been fast for 10 s, or after a minute.
- A leader that has stepped down accepts no transfer towards the traffic for a minute.
- A voter of the fifth version reports nothing, and counts as equally slow.

Real processes, one run each, on cores that other tests also used. The followers' own delay was about 2 ms, so the factor of four decided, not the 5 ms:

| Busy processes | Before | After |
|---|---|---|
| 12 beside the leader | Not run | It stepped down after 21 s, once its delay was four times theirs |
| 16 | It stayed | It stepped down after 4 s. In another run it fell silent first |
| 24 | It was replaced when it fell silent; 636 bids were too late | It stepped down after 4 s; 169 were too late. This run had a minimum of 8 ms |
| 8 beside all nodes, or none | Not run | No election |

**A first attempt** required 8 ms, and sampled only every 50 ms. It left the leader with 16 busy processes for 16 s. Those samples also keep their phase to rounds of 100 ms, so all heartbeats now count.

**Cost.** A load that saturates only the leader causes one election a minute. A successor that lacks CPU time within its first 10 s stays for up to a minute.
A leader with less than four times its followers' delay stays, and so does one whose majority runs the fifth version, or needs it.

**Tests.** `replication.TestLeaderThatLacksCPUTimeIsReplaced`, `TestVoterThatLacksCPUTimeIsNotElected` and `TestLeadershipDoesNotReturnToAVoterThatHasSteppedDown` failed before.
`TestLoadThatSaturatesEveryLeaderCausesOneElection` and `TestCPUTimeThatEverybodyLacksCausesNoElection` fail without the first and the last rule of the list.
