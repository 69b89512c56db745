# All-to-all shares or designated combiners

Targets at 43 of 64 on one 32-core machine: release p99 under 41 ms, and at most 12 ms of CPU per keyper and
round. Across four regions 80 ms apart: 145 ms, which allows three one-way trips and 25 ms.

Latencies below run from the trigger time to a verified release at a client, on an idle devnet with a period of
1 s and two threads per keyper. With 10 rounds in a run, the p99 is the maximum.

## Roofline

`go test ./internal/release -run none -bench Operations`, on a busy machine:

| Operation | ms |
|---|---|
| Hash to G2 | 0.42 |
| Blinded signature | 0.40 |
| Combine 43 shares and verify | 2.77 |
| Parse and verify one value | 1.13 |
| The same in a batch of 32, per value | 0.29 |

| Per keyper and round | Curve work | Messages sent for shares and values |
|---|---|---|
| All-to-all | 3 hashes, 2 signatures, 2 combinations: 7.6 ms | 136 |
| Three combiners | 3 hashes, 2 signatures, 2 verifications, 3/64 of the combinations: 4.5 ms | 22, plus 58 heartbeats a second |

With combiners the serial path is two combinations, one verification, hash and signature on each of 64 keypers
sharing 32 cores, and the client's two verifications: about 12 ms without any messaging.

## The designs

All on the framed TLS mesh, three alternating runs each, with other work on the machine:

| Design | Commit | p50, ms | Maximum, ms | CPU, ms |
|---|---|---|---|---|
| All-to-all | `baseline` (release code) | 51, 74, 49 | 83, 131, 81 | 28.4, 26.4, 27.5 |
| Combiners for both stages, a heartbeat timer per peer | a8b8872 | 31, 32, 26 | 41, 45, 35 | 32.5, 25.6, 31.9 |
| Key shares to all, combiners for the signature | 7119a5f | 34, 50, 31 | 40, 58, 37 | 22.3, 22.0, 21.2 |
| The same, gateways first and the round hashed ahead | 6d01907 | 36, 49, 46 | 43, 64, 54 | 21.5, 21.7, 21.6 |

The guess was that the hybrid would win: its key shares double as heartbeats, and it needs no extra trip. It
won on CPU only. The surprise was that full combiners used more CPU than all-to-all with a twentieth of the
combinations. The cause was the heartbeats: 60 a second arrived at unrelated times, and each woke an idle
process. Sending to gateways first and hashing ahead showed no gain above the noise; they stay because they
remove 63 sends and 0.4 ms from the serial path.

So the last design has combiners for both stages, and all nodes send their heartbeats at the same time, half a
period after a trigger. On an otherwise idle machine, alternating:

| Design | Commit | p50, ms | Maximum, ms | CPU, ms | p50 at 5,000 bids/s | Maximum at 5,000 bids/s |
|---|---|---|---|---|---|---|
| Hybrid | e254a53 | 40, 40, 40 | 47, 45, 45 | 21.5, 21.4, 21.8 | 77, 91, 67 | 117, 150, 116 |
| Combiners, aligned heartbeats | 4e9998b | 28, 32, 29 | 29, 35, 32 | 17.5, 18.6, 18.0 | 56, 62, 58 | 150, 100, 107 |

A 30-round run gave p50 31 and maximum 36 ms. At 10 rounds a second: p50 27, p99 33 ms, 11.6 ms of CPU.

## Distance

A combiner adds a trip to each stage. In virtual time with 40 ms between regions, a keyper held the release after
127 ms with all-to-all shares and after 170 ms with combiners; a gateway after 127 and 129 ms, but only because
the three combiners fell into three different regions. Neither design wins everywhere, so a keyper chooses: it
sends to all when none of its recent keys came within 30 ms. The test is a minimum over 256 rounds rather than a
mean, because load also slows keys, and switching to all-to-all under load would feed itself.

The price of combiners is that three lying ones, which 21 liars supply in about 3% of rounds, delay a stage by
the 50 ms fallback. Sending to 22 combiners would rule that out and give back most of the saving. Dead keypers
are skipped, and the three are spaced a third of the committee apart, so 21 adjacent paused ones include at most one.

## The CPU target is missed at one round a second

18 ms against 12. A profile of that state: the Go runtime's monitor thread 13%, writing to sockets 13%, reading
and dispatching 12%, the scheduler 8%, the machine's `Flush` 1.5%, the round log 2%; most of the rest is curve
arithmetic. At 10 rounds a second the same code meets the target, so the excess is per second: heartbeats and wake-ups.

| Change | CPU per round | Kept |
|---|---|---|
| Postpone the timer instead of letting it fire early, hash ahead while awake (10 keypers, one run, together with unrelated changes to the registry) | 16.2 to 11.9 ms | Yes |
| Timer slack of 1 ms, inherited from the parent process, which slows the monitor thread's 20 µs polling (one run) | 18 to 14.1 ms | No: it is a setting of the service manager (`TimerSlackNSec`), not of the keyper |
| One thread per keyper instead of two (one run) | 18 to 16.0 ms | No: a backlog needs more |
| Eight threads instead of two (one run) | 19.4 to 20.8 ms | Yes, for the backlog; see [release-backlog.md](release-backlog.md) |

Rarer heartbeats would not help, since the mesh then pings a silent peer itself.

## A second attempt at the CPU target

64/43 without bids, 15 rounds a run, CPU per keyper and round. A round is about 90 writes, 180 reads and 160 futex calls. Sending, receiving and the scheduler are about 60% of the samples.

| Version | CPU, ms | Release p50, ms | Kept |
|---|---|---|---|
| 18f1e5e | 23.0, 22.3 | 25.8, 27.5 | |
| With the faster hash | 21.2 | 24.4 | Yes |
| And a timer slack of 0.3, 1 or 5 ms, which the keyper sets on all its threads | 19.2, 18.7, 17.5 | 26.3, 25.1, 25.5 | 1 ms |
| 1 ms and `GOGC=400` | 18.9 | 25.4 | No |
| 1 ms, faster signing and everything else | 18.9, 19.0 | 20.7, 20.4 | Yes |
| The same with two threads in every node, or one | 16.7, 16.0 | 18.2, 19.5 | Two, for keypers |
| Eight threads, and no heartbeats or pings at all | 13.3, 13.6 | 20.8, 20.5 | No |

So heartbeats cost 5.5 ms, and without them two threads might just reach 12. They could be sent only while a node is behind. But they are also how the mesh notices, within 3 s, a connection that a partition has left in TCP's back-off. A
node that is not behind would keep such a connection, and lose those 3 s if other keypers failed just as the partition healed. TCP keepalive would notice without waking the process, but not a paused peer or a proxy in between.
Half a percent of one core does not pay for that risk to the third promise, so the target stays missed.
