# Spreading the leader's link: compact appends or partitioned groups

## Problem

The leader sent every bid to four followers. A bid takes about 810 bytes in the log, so a link of 1 Gbit/s carries at most 38,000 bids/s. If
each gateway sends only what it has admitted, the same links carry five times that, 190,000.

## Options

| Layout | |
|---|---|
| Full | One group, as in a70d850 |
| Compact | One group. The proposer sends a command to everyone, and the append names it by hash (1c946ce) |
| Partitioned | Five groups by trader, each with its own leader, log and connections. A gateway splits each batch among them |
| Routed | The same, if every trader sent to its group's leader and all groups were equally busy. The best case; no client does that |

The last two were built in 1f8a030 (`internal/replication/layoutbench`) and removed afterwards. It runs the real Raft, log and TLS mesh with a state
machine that only counts bytes, so these are limits of replication, not rates of a gateway. Each of five 8-core virtual machines proposes a batch every
4 ms, open-loop, for 4 s; traders follow a Zipf distribution. The layouts ran alternately. Latencies are the median machine's p50 and the worst machine's p99,
in ms. CPU is the sum of all five.

| Bids/s, link | Layout | Latency, three runs | CPU, µs per bid | Written, MB per machine |
|---|---|---|---|---|
| 20,000, uncapped | Full | 9/19, 10/34, 10/18 | 160 to 169 | 136 |
| | Compact | 9/18, 10/19, 10/17 | 160 to 166 | 136 |
| | Partitioned | 21/45, 19/34, 12/24 | 344 to 360 | 254 |
| | Routed | 6/23, 8/23, 6/18 | 301 to 310 | 250 |
| 100,000, uncapped | Full | 22/49, 25/104, 37/161 | 46 to 49 | 578 |
| | Compact | 14/68, 15/92, 12/29 | 58 to 59 | 622 |
| | Partitioned | 28/58, 28/84, 20/41 | 91 to 92 | 712 |
| | Routed | 8/29, 9/33, 7/22 | 78 to 81 | 676 |
| 100,000, 1 Gbit/s | Full | 85% of the batches failed (one run) | | |
| | Compact | 16/43, 15/53, 17/34 | 61 to 62 | 603 |
| | Partitioned | 43/181, 32/66, 33/177 | 90 to 95 | 711 |
| | Routed | 10/40, 11/28, 10/34 | 81 to 84 | 675 |

Single runs at 1 Gbit/s: Full held 30,000/s (14/28) and lost 9% at 50,000/s. Compact held 150,000/s (22/183), 79% of the links' limit.
At 20,000/s a batch is under 16 KiB, so Compact is the same as Full there.

## Decision

Compact appends. Five groups mean five times the fsyncs and messages, and uneven traders bring back a busy leader. Routed saves the forwarding hop, 3 to 6 ms,
but costs a third to 90% more CPU and needs new clients. Both would also need a close, a commit order and an ID check across groups, which the benchmark left out.

Hashing costs about 10 µs per bid over five machines. Commands under 16 KiB stay in the appends, because a relayed one adds three messages. That
threshold is an estimate and was not varied. A gateway must therefore batch for its bids to bypass the leader.

With real gateways at 50,000 bids/s the leader sent 54 MB/s instead of 155, and 2 of 11,274 entries had a miss. Latency did not differ (p50 51 and 50 ms).

## Wrong guesses and what is left

- We expected one connection to carry 40 MiB/s, as on earlier machines. These carried 80 MB/s to each of four followers, so Full failed only under a cap.
- A follower that is more than 2 s behind gets full appends over one connection. At 100,000 bids/s on 1 Gbit/s the leader would need 65 + 81 MB/s, so that
  follower catches up only once the load falls below about 85,000/s (computed, not run).
