# Failure detection and elections

## Problem

A round opens only after its close is committed, so a new gateway leader is needed within about 300 ms. The
library's timeout is random between one and two periods and is fixed at start-up: a period short enough for a LAN is
wrong across regions and on a saturated machine.

## Design

Only the leader ticks the library. A follower calls `ForgetLeader` on its own evidence and says so in its status.
When a majority has, the best log campaigns at once. The others wait one election time per rank, computed from the
measured round trip and fsync. With 50 ms fsyncs an election takes one term. Silence is counted in ticks, so a
follower's own pause does not count against the leader.

## Measurements

Fault to next commit in simulated time, round trip 0.5 ms, and CPU of an idle replica on the real mesh (two runs,
loaded 32-core virtual machine):

| Heartbeat, status interval | Shutdown | Kill | Pause | Idle CPU |
|---|---|---|---|---|
| 20 ms, 100 ms | 2 ms | 59 to 63 ms | 219 ms | 14.9, 18.6 ms/s |
| 50 ms, 250 ms (chosen) | 2 ms | 99 ms | 248 ms | 7.7, 9.0 ms/s |

With real processes (4 keypers, 200 bids/s, load average above 100, one run), the maximum open latency was 36 ms
undisturbed, 64 ms with the gateway leader killed just before a trigger, and 232 ms with it paused.

## A wrong guess

The first version raised the timeout only from silences that ended under the same leader. Under the race detector an
8 MiB command took longer than the timeout to send, with the heartbeats queued behind it. Each leader was deposed
while sending it, nobody learned anything, and nothing committed for 60 s. A slow link does the same. Now a follower
that hears again from the process it suspected doubles its timeout. With commands that take 600 ms to transmit, failed
proposals went from 20 of 20 to 1 or 2 of 20. The cost: for a few seconds after a leader resumes from a pause of under
4 s, a second pause is detected up to twice as late.

## When a leader that still answers is replaced

A leader that [lacked CPU time](bugs/leader-without-cpu-time.md) stayed. One that [lost 22% of its packets](bugs/leader-with-lossy-links.md) stayed too long, while [equal loss](bugs/low-loss-between-regions.md) replaced a healthy one.
After a [drop in bandwidth](bugs/late-rounds-after-drops-and-with-liars.md), a close waited 8 s. Each earlier fix had added a heuristic, so the idea was one rule for all: replace a leader whose closes are late.

### The fact

An election helps only if the delay belongs to the leader's machine or links, and **a majority without it does not have that delay**. A late close shows the first half at most.
The second half needs a quantity that a follower can measure without leading: the waits for its disk and its cores, and the gaps on its links. An idle follower also understates what it would suffer as the leader, which each comparison must allow for.

### Late closes alone: failed

A prototype stepped down when a control command had not reached a majority for 1.5 s, although their statuses arrived and their links lost nothing. Three voters 80 ms apart, in virtual time:

| All links drop to | First close without the rule | With it |
|---|---|---|
| A tenth of the load | 1.3 s | 1.3 s |
| A fifteenth | 2.0 s | 2.7 s, after an election |
| A fiftieth | 7.6 s | 76 proposals failed, the close among them, and 50 had an unknown outcome |

A delay of 1.5 s does not tell a close of 2 s from one of 8, and a longer wait leaves no time for the election. The deposed leader then forwards all its commands at once, over the same slow links.
The test's network makes that worse than TCP would: its calls end after 5 s, and a forwarded close does not overtake them. `slow-links-saturated` also requires no election at a twentieth. Real processes were not tried, and the rule was dropped.

### The comparison of links: two corrections

Five voters in the model of `election/links_test.go`, whose leader's links carry 60 segments a second. It has no fast retransmission.

**Equal loss.** A busy link is later than an idle one at the same loss rate, and the comparison took that for the leader's fault. The lateness that a report needs now grows with the gaps on the majority's own links.
Runs of two minutes, out of 40, in which a majority reported a healthy leader:

| Added per gap | One site: 3% | 5% | 10% | 80 ms apart: 5% | 10% |
|---|---|---|---|---|---|
| Nothing, as before | 40 | 40 | 40 | 13 | 40 |
| 20 ms | 9 | 20 | 40 | 0 | 17 |
| 40 ms | 4 | 8 | 13 | 0 | 0 |
| **60 ms** | 3 | 7 | 4 | 0 | 0 |

The time to report a leader that alone loses 10 or 22% did not change. All reports of the last row came in the first 10 s, before the idle links had shown their loss. The threshold that grows with the round trip stays for those seconds.

**Slow reports.** Repeated losses of one packet make a long gap, which counted as one, and held back the count of the other direction.

| Also reported | Time to report 22%, 1,000 runs: p99, maximum | False reports in the first 10 s of equal loss in one site, of 200: 10%, 20% |
|---|---|---|
| Nothing | 3.85, 4.75 s | 22, 0 |
| A gap counts twice from 200 ms | 3.0, 3.5 s | 44, 17 |
| **A status overdue for 1 s, if the majority's links have no gaps** | 2.5, 2.95 s | 22, 0 |
| The same from 400 ms | 2.2, 2.55 s | 22, 0 |

The last row would override the doubled timeouts that keep a slow link from deposing every leader. The chosen one limits them only from 1.3 s of silence on.

Real processes, with 22% loss on each new leader's links for 120 s. The two builds ran at the same time, twice:

| | Time until a replacement: median, maximum | Rounds over 3 s | Slowest round |
|---|---|---|---|
| Before | 3.5, 7.6 s; 3.6, 8.5 s | 1 of 125; 1 of 127 | 3.1 s; 3.9 s |
| After | 2.2, 3.1 s; 2.5, 5.6 s | 0 of 125; 0 of 125 | 0.6 s; 1.7 s |

**Cost.** A voter that returns after 1.3 to 3.3 s of silence is not elected for up to 3 s, if a majority can do without it.

Five real gateways had no election in 40 s each of 5% and 10% loss on all links, also when two of them ran the fifth version. The earlier build was not run beside them.

### No quorum check under loss: not kept

A stall of all links for 6.2 s, as at 20% loss, ends a healthy leader's term. With the quorum check suspended while every majority is lossy, `TestLongStallOfLinksThatAreLossyForEverybodyCausesNoElection` passes, and so do the other tests of loss.
But a leader that is then really cut off would take bids until its gap counts have decayed, about 12 s by their time constant, instead of 2 to 4. It cannot tell the two cases apart. The election after such a stall costs a few round trips, so the check stays.

### Late bids when 24 keypers die: no leader's fault

Seven keypers at ten rounds and 200 bids a second, of which three failed for 5 s. Killed, they cost 3 bids. Paused, like machines that die without closing their connections, they cost 225. Neither run had an election.
With fewer than a threshold, a confirmation [waits 2 s for the silent ones](../docs/design/generations.md#confirmations) before it accepts the minimum. That is the likely cause; the run on separate machines was not repeated. A shorter wait would let a slow link reduce the holders of a position, so nothing was changed.
