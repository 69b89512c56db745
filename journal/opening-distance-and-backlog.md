# Opening across regions and after an outage

## Distant gateways waited for TCP

In four regions without openers, busy rounds opened after 211 to 223 ms, with the release at 145. In three of the four, each distant gateway
answered three parts at about 133 ms, and hardly any before 210 ms: one round trip later. That is about 8 KB, far below the flow
control windows of HTTP/2 and the socket buffers.

The MTU of 60,000 seemed to rule out slow start, but Linux counts its congestion window in packets, and every write is at least one. An answer is two or three
writes. A connection that is idle between rounds returns to a window of ten.

To confirm it, a plain Go HTTP/2 server with TLS and CUBIC answered waiting requests for 2,048 keys once a second, at 50,000 keys a second. The client was in another
network namespace, with a round trip of 80 ms and an MTU of 1,500. The last answer cannot arrive before 81 ms.

| Requests | Last answer, ms: median (range) of 9 |
|---|---|
| One connection, 16 equal parts | 209 (207 to 216) |
| One connection, 6 parts of falling size | 219 (218 to 229) |
| 16 connections, at most 256 keys per request (chosen) | 82 (82 to 87) |

Fewer, larger parts do not help at an ordinary MTU. This isolates the transport; it is not the latency of a whole round.

These options were rejected without a timing:

| Option | Reason |
|---|---|
| `net.ipv4.tcp_slow_start_after_idle=0` | The default stays slow, and an operator may not control the proxy that ends the connection |
| Padding that opens the window before the trigger | It needs several round trips, and a guess of when the key arrives |
| BBR on the gateway's socket | Its round-trip probes have delayed rounds before |

The cost is 16 connections per distant gateway, each with one status request every 20 s. The parts of an ordinary round are
also capped at 256 keys if any gateway is distant, since the scheduler presumes that a worker answers them one after another.

## The rounds of a backlog could not see each other

A backlog opened at 143,000 to 184,000 bids a second, where the cores allow 330,000. Each round has its own scheduler, which
divided the round as if the workers were idle. An error in a speed estimate thus added up over all rounds in progress, and time in the queue counted as distance.

A worker's profile now counts the unanswered keys of all rounds that are not urgent, and a prediction includes them. A gateway with a long
queue gets less, whatever its estimated speed. Urgent rounds ignore the count, because workers serve them first. One scheduler for all rounds would
do the same, but needs one owner for the state of all rounds.

`TestBacklogEndsNearTheLowerBound` simulates 200 rounds of 5,000 keys on five workers. Each figure is the time over that of a perfect division, for the worst of three seeds.

| Workers | Before, 7 rounds in progress | Before, 12 | After, 7 | After, 12 |
|---|---|---|---|---|
| Speeds within a factor of 2 | 1.10 | 1.25 | 1.00 | 1.00 |
| One at a third of that | 1.18 | 1.28 | 1.03 | 1.05 |
| One stalls | 1.22 | 1.36 | 1.07 | 1.02 |
| Three are 80 ms away | 1.39 | 1.45 | 1.01 | 1.01 |

More rounds in progress no longer hurt, so their limit went from 12 to 24 MiB, as slack for reads and decryption, which the simulation omits.
The simulated loss is smaller than that on real machines, so there may be a second cause.

## A repeated bid

The export verifier refused a round that holds one bid twice, but `OpenRound` returned both copies. The Merkle tree's leaves are already sorted, so the check is one pass
over them. It runs with the check of the root, after the close and beside the pairings. The client treats the set like any other invalid answer, and asks single gateways next.

## The client alone on a million bids

`BenchmarkDecryptLargeRound` (`-cpu 8 -benchtime 1x`) gives a new process all keys at once. The machine was overloaded, so its wall times of 0.6 to 1.5 s
say little. These are the ranges of two to four runs, from `getrusage` around the work after the keys.

| Variant | `GOGC=100`: CPU, s | Page faults | `GOGC=10`, as in the CLI: CPU, s | Page faults |
|---|---|---|---|---|
| Unchanged | 1.6 to 2.2 | 129,000 to 142,000 | 3.1 to 4.5 | 21,000 to 30,000 |
| 1.5 KB per bid allocated and touched while fetching | 1.9 to 2.0 | 73,000 to 84,000 | 4.1 to 4.3 | 20,000 to 24,000 |
| The same just before the keys | 1.8 to 2.3 | 53,000 to 59,000 | 4.0 to 4.3 | 37,000 to 43,000 |
| Small payloads not copied | 1.4 to 1.6 | 105,000 to 118,000 | 2.4 to 2.8 | 3,000 to 11,000 |

None was kept. Touching pages early halves the faults but saves no CPU time on this machine. Without the copy, one retained price keeps 256 KiB alive.
The 1.3 KB per AES-GCM key cannot be reused or put on the stack through the standard library's API. Two CPU-seconds on six threads would take 330 ms,
a little less than the pairings of 45 workers, which they overlap. The CLI's frequent collections double that.
