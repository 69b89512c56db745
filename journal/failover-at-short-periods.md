# Failover at ten rounds a second

## Problem

The timeouts were chosen for a period of 1 s. At 100 ms with a margin of 50, a failure cost several rounds.
The node simulation's failovers show only timeouts and round trips, because computation takes no virtual time there. They have
five gateways, five registry nodes, seven keypers, 100 bids/s, a round trip of 1 ms and syncs of 1 ms. They reproduced two of the three figures reported from real processes.

## The fixed timeouts on these paths

| Path | Timeout | Now |
|---|---|---|
| A closed connection to the leader | The second tick after it, 50 to 100 ms | None |
| A silent leader | 200 ms, counted in ticks of 50 | For gateways below a period of 200 ms, down to 50 in ticks of 17 |
| A second candidate | 40 ms, two round trips and two syncs | Kept. It applies only if the first fails |
| A submission to a silent gateway, in both SDKs | 150 ms and twice the mean latency | A quarter of the period instead of the 150 ms, but at least 25 |
| A shed or withheld hedge waits for the first copy, in the Go SDK | 2 s | Two periods and twice the mean latency |
| An opening without an anchor asks the registry | 1 s | Half a period after a majority has answered, or twice the time that it took |
| An inclusion, a proof or a marked round asks the registry | 1 s | Kept. Those look for a lying gateway, and no round waits behind them |
| Any other call to a silent node | 150 ms | Kept. Releases ask two nodes, and openings watch all gateways |
| A gateway waits for the sync of a complete anchor | 250 ms | Kept. Any majority ends the wait |
| A follower closes a round for the leader | 50 ms after the trigger | Kept |
| The retry of a close, a proposal, a probe and a copy of a countersignature | 5, 20, 100 and 100 ms | Kept. A new leader or a majority's answer ends each wait |
| A restarted registry node abstains | 1,375 ms | Kept; see below |

## Each change's gain

The longest time from a trigger to its plaintexts and from a bid to its answer, in ms. Before: one seed. After: the range of two.

| Fault | Change | Plaintext | Answer | Unanchored rounds | Bids without a receipt |
|---|---|---|---|---|---|
| Gateway leader killed | No wait after a closed connection | 37 → 2 | 128 → 47 to 55 | 1 → 0 | 0 |
| Gateway leader paused | Fast heartbeats, and the early hedge | 185 → 12 to 18 | 308 → 98 to 115 | 3 → 0 to 1 | 17 → 0 |
| Two gateway followers paused | The early hedge | 2 → 2 to 9 | 182 → 50 to 54 | 0 | 2 → 0 |
| Two registry nodes paused for 1 s | The opening's shorter wait | 920 → 55 | 49 | 10 | 0 |
| Two registry nodes killed for 1 s | None | 8 | 48 | 24 | 0 |
| Registry leader paused or killed | None | 2 | 49 to 51 | 0 | 0 |
| Each role and leader stopped in turn | None | 2 | 48 | 0 | 0 |

An answer took up to 48 ms without any fault. A paused registry leader did not delay receipts here, since they wait for a majority and not for it.
In two other seeds the paused followers delayed an answer to 99 and 124 ms.

## Real processes

Seven keypers and 1,000 bids/s on 32 virtual cores, each bid sent 150 to 250 ms before its trigger. Each fault lasted 1 s. Ranges of three alternating runs, before → after.
Both versions still paced their confirmations by 40 ms, and waited 2 s for a first copy.

| Fault | Longest plaintext, ms | Longest answer, ms | Unanchored rounds | Bids without a receipt |
|---|---|---|---|---|
| None | 22 to 42 → 26 to 27 | 61 to 71 → 60 to 67 | 0 | 0 |
| Gateway leader paused | 140 to 177 → 21 to 46 | 1,021 to 2,443 → 180 to 229 | 2 → 0 | 128 to 195 → 30 to 35 |
| Gateway leader killed | 23 to 36 → 21 | 154 to 208 → 143 to 145 | 1 → 0 | 0 |
| Two registry nodes paused | 904 to 907 → 63 to 68 | 56 to 63 → 54 to 60 | 10 | 0 |
| Either leader stopped with SIGTERM | 19 to 23 → 19 to 22 | 56 to 134 → 59 to 108 | 0 | 0 |

Once only the leader confirmed, six runs with 32 keypers and 3,000 bids/s paused the gateways' leader for 3 s. In the 4.5 s around it every bid got a receipt,
with a p99 of 89 to 130 ms and at most 144. The longest plaintext took 42 ms, and one run lost one anchor.

## False elections

A timeout of 50 ms would depose healthy leaders on a busy machine. So a follower starts at 200 ms, and lowers that with a half-life of 10 s.
Each late heartbeat or late tick raises it to three times the delay, and a false suspicion doubles it. A noisy machine therefore keeps the old timeout.

| Elections without a fault, at 100 ms | Before | After |
|---|---|---|
| 60 s on four cores, which 24 busy loops also took for 3 s at a time | 0 | 0 |
| 64 keypers on a host that withheld half of the CPU time, three runs of 42 s | | 0 |
| Simulated round trips of 80 ms with 0.1% and with 1% loss, 90 s each | | 0 |
| The same with 3% loss, two runs of 75 s | 5 and 6 | 8 and 6, then 5 and 5 |

The last row showed a wrong guess: that more heartbeats are harmless where they gain nothing. Each can be lost and hold up the statuses behind it, so the leader's links look lossier than the others.
Distant gateways now keep the usual heartbeats and timeout, which gave the last two counts. The remaining elections were false too, and had [an older cause](bugs/low-loss-between-regions.md). The simulated TCP has no fast retransmission, so it may overstate them.

## Misses

- **A paused gateway leader can still cost one anchor.** The election takes 55 to 75 ms, and the margin is 50. A margin of 100 ms would cover it.
- **A paused gateway costs bids that are sent 150 ms ahead, if receipts are slow.** The send margin withholds a hedge from 100 ms before the trigger, and the hedge is due after 25 ms and twice the mean latency.
- **Two registry nodes that restart still cost 14 rounds beyond their absence.** A node may have signed up to 1.25 s ahead, and its disk may be a backup.
  Offering at most 200 ms ahead would save nine rounds, but a node could then sign twice across an upgrade from the longer window, and distant registry nodes would miss offers.
  Signing a set at once that three other nodes have signed is unsafe: two of them may lie, and have made an anchor of another set with the earlier process and the fifth node.
  `anchor.TestRestartedNodeCountersignsAfterFiveShortRounds` is the expected failure.
  A node is not ready while it abstains, so a restart of one node after another loses nothing.
