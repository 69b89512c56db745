# What a commit costs

## Problem

At 5,000 bids/s an entry holds a few bids, and its commit takes up to 16 messages and five fsyncs: an append and a commit update to each follower, both
acknowledged. At 100,000 bids/s all of replication costs 58 µs per bid ([compact-appends.md](compact-appends.md)), so nearly everything at lower rates is per commit.

## Pacing

A busy leader appends once per interval, and holds commit updates back for the next append. CPU profiles of five 8-core gateways on separate machines, in µs per
bid over all five, one run of 12 s each. "Mesh" includes the probes, and "scheduler" all of the process's goroutines.

| Bids/s | Interval | Mesh | Log | Raft | Scheduler | All but pairings | Acknowledgement p50/p99, ms |
|---|---|---|---|---|---|---|---|
| 5,000 | None | 237 | 124 | 84 | 194 | 1,420 | 19/36 |
| | **3 ms** | 172 | 84 | 45 | 185 | 1,176 | 21/39 |
| | 6 ms | 152 | 59 | 29 | 182 | 1,128 | 25/40 |
| | 3 ms, at 002a6ba, with later work on admission | 162 | 84 | 47 | 155 | 964 | 19/37 |
| 20,000 | None | 63 | 24 | 20 | 50 | 496 | 23/68 |
| | **3 ms** | 49 | 16 | 13 | 49 | 438 | 32/71 |
| | 6 ms | 43 | 13 | 10 | 46 | 395 | 28/59 |
| | 3 ms, at 002a6ba | 38 | 16 | 10 | 40 | 303 | 22/42 |

In four regions 3 ms moved the acknowledgement p50 from 173 to 176 ms in two short runs. 6 ms would have missed the target of 175 there, so 3 ms was kept.
It became 8 ms once a receipt also had to wait for [a paced confirmation](leader-confirms.md#one-interval-for-appends-and-confirmations).
The CPU targets, 750 and 200 µs, are missed. System calls and futexes alone were a quarter of the profile at 5,000/s, so what remains is the number of
requests, probes and wake-ups. Fewer of those cost latency.

Pacing applies only while proposals overlap. Otherwise a sequential proposer, such as the registry or a backlog of roots, would be limited to 333 commits a second.
An earlier attempt held only the commit updates and gained no latency ([gateway-latency.md](gateway-latency.md)); the gain is in CPU.

## Bytes written by the log

The process's `write_bytes` showed 10 KB per bid of 810 bytes. The cause was the zero fill of spare segments: after a write of 1 MiB, Linux caches the range as one
folio and counts all of it on each append. Appends of 14 KB with an fdatasync each, on ext4 on an idle machine:

| Zero fill | Counted per byte | Reached the device | CPU per append, µs |
|---|---|---|---|
| Writes of 1 MiB | 54.2 | 1.29 | 110 |
| Writes of 16 KiB | 2.17 | 1.29 | 95 |
| **Writes of 4 KiB** | 1.29 | 1.29 | 81 |
| None | 1.29 | 2.76 | 185 |

So the guess that these bytes reached the disk was wrong, and the change saves only CPU and a misleading counter. The remaining waste is one page per fsync,
which pacing bounds at 1.4 MB/s. The fill itself lasts only until segments are recycled: 1,215 MB of entries wrote 1,673 MB, of which the first 350 MB or so are zeros.
Runs shorter than that see the log written twice.
