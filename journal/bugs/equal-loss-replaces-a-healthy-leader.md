# Equal packet loss on all links replaces a healthy leader

This was a regression of the [replacement of a leader with lossy links](leader-with-lossy-links.md).

**Found by** a model that tested the changes since the release. With 10 to 20% loss on all gateway links, the followers reported the leader's
links and elected another, one to three times in 100 s. The build before the change had no election in 200 s at 12%. No bid was lost.

**Cause.** A follower compares the leader's link with its other links over about two seconds, or eight statuses. Under random loss the other
links' mean is often near 0 by chance, and then no factor is large enough. `TestLinksThatAreLossyForEverybodyCauseNoElection` misses that,
because it delays all links at the same moments. The mean is also biased. At 12% on all links of real nodes it was 32 to 58 ms on the leader's links, which
carry more packets, and 7 to 16 ms on the others. The numbers of gaps were alike: 4.5 to 5.5 against 3.8 to 4.2 in ten seconds.

Equal loss also caused elections by older means: the followers' timeouts of some 100 ms, the leader's quorum check of 1 s, and once a hand-over to a voter that looked nearer.

**Fix.**

- A voter compares the numbers of gaps, in both directions and over ten seconds. It reports a link with twice the gaps of those to a majority, plus a minimum that falls with the group's size.
- Once a majority reports a voter, the counts of its links start again. Without that, loss that moved from leader to leader took a median of 7 s to replace each.
- A replica without loss-free links to a majority uses 2 s for both timeouts, and does not hand over for distance.

Terms used by real nodes on a busy machine. No run logged a report of the leader's links:

| Loss on all links | Gateways | The comparison alone, 120 s | The whole fix, 150 s |
|---|---|---|---|
| 12% | 3 | 1 | 0 |
| 12% | 5 | 0 | 0 |
| 20% | 3 | 7 | 4 |
| 20% | 5 | 4 | 0 |

At 20%, connections stall for seconds and are reset. Two of the four terms began with a failed quorum check; the causes of the others were not traced.
With 22% on the leader's links alone, a replacement took a median of 3.6 s, against 3.8 s before, and no round of 127 was late (the slowest took 2.8 s).

**Cost.** Under loss of about 5% or more on all links, a leader that falls silent is replaced after 2 s. The first gaps of equal loss can still fall on the leader's links by chance:
1 of 500 simulated starts for three voters, and none for five. Loss in one direction yields half the gaps, so such a leader is replaced later.

**With a minority down.** A model that tested the fix stopped one of three or two of five gateways. At 12 or 15% loss, five runs of 100 s used 3 to 13 terms, and their controls none.
A dead voter's link has no gaps, so it counted as loss-free and kept the short timeouts. A voter that has been silent for 3 s is now left out of the majority (`election.TestDeadVoterIsNoLossFreeLink`).
Afterwards, one run with two of three gateways at 12% used no term. Three runs with three of five at 15% still used 3, 3 and 4. One of those had only timeouts of 2 s; the others had some
of 250 to 650 ms, whose cause was not traced. They may be from the first seconds, before enough gaps are counted.

**An earlier attempt that failed.** The comparison also used the peak of the majority's mean, which decayed with a time constant of ten seconds. A voter reset
that peak while it led or a majority reported it. In a simulation of three and five voters, two hours each at 10, 12 and 20% loss, no majority
reported the leader after the first ten seconds. But the attempt delayed the replacement of a leader that alone loses packets.
All runs shared three cores of a busy machine:

| | Without the attempt | With it |
|---|---|---|
| Terms used at 12% on all links, three gateways, 200 s | 1 | 0 |
| The same with five gateways, 150 s | 2 | 0 |
| The same at 20%, three gateways, 150 s | not run | 4 |
| Late rounds at 22% on the leader's links | not measured again | 0 of 125, then 2 of 126 (4.4 s) |
| Time until that leader is replaced | median 3.8 s in two runs | median 5.6 s in two runs |

The runs of the last row were simultaneous and overloaded, and ended with too few readable records to judge their lateness. The peak probably
also recalls a follower's own pauses and its links to earlier leaders; that was not checked.

None of these runs with equal loss logged a report of the leader's links, with or without the attempt. So they do not show that it helps
real nodes, and such loss also causes elections by other means.

**Tests.** `election.TestEqualRandomLossDoesNotMakeAMajorityReportTheLeader`, `TestEqualLossInBothDirectionsDoesNotMakeAMajorityReportTheLeader`, `TestStartOfEqualLossRarelyMakesAMajorityReportTheLeader`,
`replication.TestRepeatedRetransmissionsOnLinksThatAreLossyForEverybodyCauseNoElection`

`replication.TestLongStallOfLinksThatAreLossyForEverybodyCausesNoElection` is an expected failure. It shows one cause of the elections at 20%: a stall of all links that outlasts the quorum check. [Suspending that check](../replication-failover.md#no-quorum-check-under-loss-not-kept) was tried.
