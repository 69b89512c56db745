# 3% packet loss between regions replaced a healthy leader

**Found by** the node simulation, in [runs for false elections](../failover-at-short-periods.md#false-elections): about one election in 15 s, with round trips of 80 ms.

**Cause.** The followers reported the leader's links as lossy. The [comparison of gaps](equal-loss-replaces-a-healthy-leader.md) assumes that equal loss causes equally many on every link, as it does at 12%.
But a status also waits for each lost segment before it. At 3% an idle link rarely has a gap, and the leader's, which carry heartbeats and calls, have several times as many.
The required mean lateness of 15 ms was meant to exclude that, and did not. The tests' model had no traffic beside the statuses.

**Fix.** The required mean is now the round trip to the farthest voter, between 15 and 80 ms. An election between regions costs several round trips, so it pays only for worse links. Nothing changes within one site.

A model of five voters, whose leader's links carry 60 segments a second, gave these times until a majority reports the leader. They are medians of 11 runs of at most 300 s:

| Required mean | 3% on all links | 5% on all links | 10% on the leader's | 22% on the leader's |
|---|---|---|---|---|
| 15 ms | 8.7 s | 4.4 s | 2.0 s | 2.1 s |
| 35 ms | 60 s | 9.7 s | 2.5 s | 2.1 s |
| 55 ms | None | 25 s | 3.2 s | 2.2 s |
| 75 ms | None | 120 s | 3.8 s | 2.3 s |
| 95 ms | None | None | 5.5 s | 2.3 s |

The node simulation ran five gateways for 40 s at 30 bids/s and a period of 500 ms, with round trips of 80 ms and 3% loss on all links:

| | Elections | Longest time to plaintext | Bids without a receipt |
|---|---|---|---|
| Before | 2 | 1,589 ms | 38 |
| After | 0 | 670 ms | 6 |

**Cost.** Between regions, a leader that alone loses 5% is replaced after about 100 s instead of 3.

**What remained.** In the model, 5% between regions still replaced a leader now and then, and 3% did at shorter distances. [A later change](../replication-failover.md#the-comparison-of-links-two-corrections) leaves that only in the first seconds of a loss within one site. Neither the model nor the simulation has TCP's fast retransmission,
which shortens the gaps of a busy link, most of all over a short distance. Real processes were not measured.

**Tests.** `election.TestLowEqualLossBetweenRegionsDoesNotMakeAMajorityReportABusyLeader` failed before. `TestMajorityReportsALeaderWithLossyLinksAtAnyDistance` covers the upper bound.
