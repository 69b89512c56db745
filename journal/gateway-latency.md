# Open and acknowledgement latency at the gateways

## Problem

At `baseline`, `peak` had an open p99 of 960 ms and an acknowledgement p99 of 388 ms. The open p99 of `peak` is its busiest round, of
about 14,000 bids. Acknowledgements were slow exactly while such a round opened.

## Rooflines

| Stage | Work | Limit on one 32-core machine |
|---|---|---|
| Close | One Raft commit, beside the share exchange | Hidden behind the key |
| Pairings | 14,000 x 125 µs (kernel, all cores busy) / 32 | 55 ms |
| Delivery | 14,000 x 32 B, and 1 µs of decryption each on 5 goroutines | Hidden behind the pairings |
| Merkle root and release check at the SDK | About 5 and 3 ms | Hidden, once the sealed bids come first |
| Acknowledgement | Signature 50 to 95 µs, point 65 µs, receipt 25 µs and its check; round trips client, probe, forward, append; one fsync of 0.3 to 0.6 ms | About 1.3 ms, so the target is about 4.5 ms |

On one machine, the cores are not the gateways' alone. A profile of the five gateways at 5,000 bids/s (64 CPU-seconds in 8 s) showed pairings at only 8.5%:

| | Share |
|---|---|
| System calls, mostly for small messages | 20% |
| Go scheduler: wake-ups and spinning | 13% |
| Signatures and points at admission | 11% |
| Pebble point reads | 10% |
| Pairings | 8.5% |

The SDK sent nearly every bid in its own request, and a request costs about 25 messages: 10 for the probe, 2 to forward, up to 16 in Raft.

## Scheduling

Measured with 64 keypers and a 13,000-bid round every 3 s, on a separate idle 32-core Zen 3 machine. It has no AVX-512, so opening took about 1 ms per bid and core and
the machine was saturated for a third of the time. Each row adds one change to the row above. Three runs each, in ms.

| Change | Acknowledgement p99 | Release maximum | Open maximum |
|---|---|---|---|
| One worker per P | 448, 290, 194 | 122, 71, 89 | 795, 662, 643 |
| `GOMAXPROCS` raised by half, so that a P is free to poll the network | 282, 121, 161 | 84, 93, 101 | 769, 678, 694 |
| Workers on their own threads at niceness +10 | 156, 95, 112 | 94, 61, 62 | 893, 730, 934 |
| `GOGC=500` with an 800 MiB limit (**kept**) | 78, 83, 55 | 86, 59, 75 | 1,249, 910, 791 |
| Instead of niceness, `SCHED_IDLE` | 50, 38, 48 | 79, 59, 60 | 1,207, 1,138, 1,148 |
| Instead, the leader takes no proposal during its own fsync | 58, 104, 60 | 65, 87, 85 | 812, 974, 813 |

- A lower priority is a real trade-off on one machine: the acknowledgement path of five gateways and five registry nodes then goes first, and opening is
  20 to 30% slower when the machine is saturated. On a gateway's own machine that path is a small part of the cores.
- Garbage collection mattered more than expected. It ran once a second and stopped the world for 5.7 ms on average on a loaded machine, because it waits for
  every preempted worker thread. Collecting less often costs memory: 190 MiB became 450 MiB.
- `SCHED_IDLE` gives the best acknowledgements, but costs the main number another quarter, and a flood of requests with bad signatures could starve opening
  entirely. It is a one-line change in `priority_linux.go` and was not kept.
- Holding proposals during the leader's fsync gained nothing: an fsync is too short to collect a batch.

## Fewer messages

Measured with the SIMD kernel, 7 keypers and the same load, on a machine with other work (load average 26 to 41). Single runs, in ms.

| Variant | Gateway CPU per second | Registry CPU per second | Acknowledgement p50 / p99 | Open maximum |
|---|---|---|---|---|
| No spacing | 1,577 (busiest machine) | 319 | 8.7 / 70 | 176 |
| No spacing, `SCHED_IDLE` | 2,240 | 516 | 4.2 / 18 | 216 |
| No spacing, workers with a 4 ms time slice | 2,251 | 518 | 4.3 / 31 | 164 |
| No spacing, no commit-only append while later entries are pending | 2,046 | 480 | 3.9 / 34 | 191 |
| SDK requests 0.9 ms apart (**kept**) | 1,560; 1,110 | 218; 157 | 4.5 / 20; 7.1 / 41 | 115; 165 |
| Spacing, `SCHED_IDLE` | 1,575 | 224 | 4.6 / 14 | 133 |
| Spacing, 4 ms time slice | 1,411 | 196 | 4.3 / 20 | 120 |
| Spacing, no commit-only append | 1,414 | 204 | 4.5 / 26 | 137 |
| Spacing, `SCHED_IDLE`, 7 workers instead of 12, no spare Ps | 1,327 | 194 | 5.6 / 25 | 212 |

CPU time falls when the machine is busier, because every queue then batches more, so only large differences count. Spacing is one: about 30% of a gateway and
58% of a registry node. It helps only a client that carries many bids. Ten thousand traders with a connection each would need the same pacing at the gateway.
Dropping Raft's commit-only appends may save a tenth, but it delays a follower's view of the close, and the gain was within the noise.

## Changes without a measurement of their own

- Traders and open rounds' counts moved to memory, which leaves one of three Pebble reads per bid on the applying goroutine. Applying took 35 µs per bid before, with
  one or two bids per entry, and about 16 µs afterwards with hundreds per entry, so the two figures are not comparable.
- A task is 16 pairings instead of 64, and a stream sends keys 256 at a time.
- Zero-filling the Raft log ahead of its writes halves an fsync (five writers: p50 0.55 to 0.66 ms down to 0.28 to 0.30; `fallocate` alone 0.41 to 0.50).
  The log reuses whole segments for the same effect.

## Against `baseline`

`peak` shortened to 12 s, alternately, three runs each, on the idle Zen 3 machine. Without AVX-512 both versions use gnark-crypto, so this shows everything but the kernel. It includes
the framed mesh and the keypers' changes. In ms.

| | `baseline` | a0f5e9e |
|---|---|---|
| Open p50 | 298, 265, 263 | 188, 190, 231 |
| Open p99 (the 14,000-bid round) | 826, 842, 859 | 777, 773, 1,119 |
| Acknowledgement p50 | 16.1, 12.2, 10.8 | 7.3, 7.9, 12.2 |
| Acknowledgement p99 | 332, 337, 333 | 116, 133, 157 |
| Gateway CPU per second | 2,791, 2,805, 2,964 | 2,085, 2,198, 2,450 |

The host withheld CPU time during the third run of a0f5e9e. With the kernel, the whole `peak` ran once, on a machine at a load average of 133: open p99 298,
release p99 126, acknowledgement p50 5.6 and p99 130, 736 MiB per gateway, no violation. That is 3.2 times better than the 960 of `baseline`, but the two runs
had different background load. No idle machine with AVX-512 was measured.

## A large round duplicated its own stripes

A round of 276,000 bids took 25 s on the Zen 3 machine, 2.9 ms per bid and core instead of about 1.1. The likely cause, not confirmed by counting pairings: the SDK gave a stripe to a second gateway after 150 ms of
silence, which one preempted worker can cause, and the duplicate starts from the beginning and slows that gateway in turn. The allowed silence now grows with the stripe's size and the time
worked. With the kernel, a round of 305,000 bids opened in 2,966 ms before and 2,390 ms after (one run each, load average about 90), against a roofline of 1,200 ms. Gateways stayed
at 814 MiB, and releases during the opening took at most 29 ms.

## Missed

| Target | Result |
|---|---|
| Open p99 within 1.25 x (release + bids x cost / cores), about 85 ms for 13,000 bids with a 15 ms release | 115 to 165 ms on a shared machine, where a third of the cores serve acknowledgements |
| Acknowledgement p99 of about 4.5 ms | That is the median. The p99 is 20 to 40 ms with 7 keypers while one machine runs everything |
| A 300,000-bid round delays no acknowledgement | p99 of 82 to 106 ms during the opening, against 20 ms before it, on one shared machine |
| 50,000 bids/s | Of 300,000 bids offered in 6 s, 150,000, 189,000 and 276,000 were acknowledged on the Zen 3 machine, with median latencies of 0.5 to 3.9 s. The rest were refused as too late |

At 50,000 bids/s, a profile on the shared machine showed gateways at under 3 cores each, answering in 140 to 180 ms, with only about 7 requests of 400 bids in flight, while the one
client's bids waited 2 s. So the first limit is in the client process, which also ran a second behind its send schedule. The next is the applying goroutine, at about 16 µs per bid or 60,000 bids/s. The next
experiment is several client processes on their own machines.

## A second attempt at the acknowledgement p99

The target is still missed. These runs used five 8-core gateways and five registry nodes on separate machines in one site, four keypers, and the load of `peak`.
An idle round trip was 1.7 to 3.1 ms and an fsync 0.6 to 1.4 ms, so the bound is about 18 ms. Figures are p50/p99 in ms.

A trace of every request, outside the 150 ms after a trigger:

| Stage | |
|---|---|
| Waiting for the SDK's next request, and checking receipts | 1.4 at the median |
| Client to gateway and back | About 3.5 at the median, by subtraction |
| Signatures, lookups and points, beside the probe | 0.9/2.3 |
| The rest of the probe | 1.5/4 |
| Commit, at the leader | 4.0/14, of which the fsync is 0.7/5.5 |
| Commit, at a follower | 6.6/19 |
| In all | 14/36 |

So the p99 of one fsync and of one round trip are three to eight times their medians on these machines, and the bound allows a factor of two. Bids sent in the 50 ms around a
trigger take about 5 ms longer at the median. They are 5% of all bids.

**Whole runs cannot compare variants here.** With the same leader, the median was 10 ms in one run and 25 ms a few minutes later, and another run had 15 s at twice
its latency. The leader's machine also matters: the first comparison of the advice below showed 14/28 against 19/36, but with different leaders. Variants were therefore switched by the wall clock within one run of 62 s, with a fixed leader.

| Variant | Without | With | Decision |
|---|---|---|---|
| The gateways advise the SDK to send to the leader, two leaders | 12.4/26.7; 16.4/37.4 | 11.6/26.2; 17.9/51.4 | Removed. Built in 132f493 |
| An append without entries waits 2 ms for one with entries, two leaders | 12.0/23.5; 15.1/29.8 | 12.0/24.3; 14.8/28.9 | Removed. Built in 142f0b2 |
| Probes 0.2 ms apart instead of 1 ms, two leaders | 11.9/23.8; 14.8/28.2 | 12.1/24.0; 15.1/30.4 | No gain |
| Seven pairing threads instead of eight, two leaders | 12.1/26.5; 17.2/47.1 | 11.9/26.2; 16.7/47.3 | No gain |
| Pairing threads at `SCHED_IDLE`, two leaders | 11.9/26.5; 16.5/45.8 | 12.1/26.4; 17.6/48.2 | No gain |
| A 0.1 ms kernel time slice for the gateways' other threads and the registry | 13.8/39.8 | 14.1/40.3 | No gain |
| SDK requests 2 ms apart instead of 0.9 ms | 13.3/41.6 | 14.5/37.5 | Not established, and 1.2 ms worse at the median |

- **Sending to the leader** removes a round trip on paper. It also moves all client and probe traffic to the machine that already sends every append, and there each hop became slower: the wait for the
  probe was 2.3 ms instead of 1.4. It further reduces a trader's rate from five token buckets to one, which needed a retry in the SDK.
- **Holding empty appends** first seemed to gain 2 to 5 ms at p99, and then to lose 12. Those runs switched it every 15 s, as long as the machines' slow phases. The table has the runs that switched every second.
  The last four rows were switched every 1 to 4 s.
- **The Go runtime is not the cause.** In an execution trace of 4 s at a follower, runnable goroutines waited 0.15 ms at p99, and 1.1 ms in the 40 ms after a trigger. One collection ran. Applying an entry took 0.2/0.8 ms, so Pebble did not stall.
  An fsync took 3 to 6 ms while the pairings ran, whatever their priority or thread count. That points to the hosts of the virtual machines, which could not be observed.
- **On one machine** with 64 keypers, the bids sent in the 50 ms around a trigger take about 30 ms at the median, against 5 for all. The keypers then use every core at normal priority.
  The same switches showed no consistent gain there, but the machine had other work, so small gains would have been missed. A registry node still takes 250 ms of CPU per second; nothing that was kept changes it.
- **Not built:** registry nodes could answer a follower's probe to the leader, while the follower forwards the bids. That saves half a round trip of four, and needs new messages that old nodes do not know.

With everything that was kept, 30 s of `peak` ran alternately with 18f1e5e, three times each and with any leader. The difference is within the noise.

| | Acknowledgement | Open |
|---|---|---|
| 18f1e5e | 16.0/36.1, 14.0/29.0, 15.8/32.8 | 38/93, 39/97, 39/92 |
| Now | 12.2/24.1, 15.3/31.5, 14.9/37.5 | 37/84, 38/89, 36/128 |

## The gateway's memory is bounded

After a soak of 67 minutes the resident set was 760 MiB and still rising. A second soak ran 1,500 bids/s for 45 minutes, which is 4 million bids against the first one's 1.2 million, and
read the heap after a forced collection every minute.

| Minute | 0 | 2 | 5 | 10 | 15 | 20 | 30 | 40 | 44 |
|---|---|---|---|---|---|---|---|---|---|
| Live heap, MiB | 50 | 88 | 122 | 120 | 160 | 160 | 158 | 164 | 158 |
| Resident set, MiB | 167 | 509 | 588 | 732 | 762 | 757 | 767 | 761 | 765 |

From minute 14 on, the live heap stayed between 158 and 174 MiB, with 144 to 152 goroutines. Every large part has a limit: Pebble's memtables and block cache (102 to 112 MB), the recent IDs
(14 to 18 MB), the Raft log's cache (9 to 15 MB) and the tree cache (5 to 8 MB). They fill with the number of bids, which is why the slower soak had not levelled off. With `GOGC=500` the resident set follows six
times the live heap until it meets the limit of 800 MiB. Pebble's metadata grows with its file count; it did not show in the profile at 2.4 GB of data, and terabytes were not run.
