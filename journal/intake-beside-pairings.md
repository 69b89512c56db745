# Acknowledgements at 90,000 bids/s

## Problem

One market at 90,000 bids/s had an acknowledgement p99 of 146 ms against a target of 120, and refused bids in the first seconds after a start.
Neither had been profiled. These runs used five 8-core gateways, twelve generators and seven openers, each on its own virtual
machine (Zen 5), whose network tunnels take about a core of a gateway. Times are ms, and pairs are p50/p99.

## The tail is the pairings

A run of 50 s had 36/118. By the time within the second at which a bid was sent:

| After the trigger | 0 | 75 | 150 | 225 | 500 | 800, the cutoff |
|---|---|---|---|---|---|---|
| Acknowledgement | 58/156 | 82/151 | 61/137 | 39/87 | 30/57 | 34/65 |

So it was not the close, nor the generators, whose lag had a p99 of 3, nor the links, which retransmitted 3 to 5 segments in 10 s.
Means from the leader's execution trace:

| | Calm | 15 to 150 after the trigger |
|---|---|---|
| A batch's wait for its commit | 11.7 | 27.5 |
| An fsync of the log | 1.5 | 3.0 |
| One run of the applying goroutine | 0.11 | 0.32 |
| A connection's writer waits for a P | 0.11 | 0.70 |

No step stands out: all take two to six times as long, although the pairing threads have a low priority. The leader used four cores,
of which signatures took 16%, system calls 15%, pairings 13%, points 10%, applying 6% and garbage collection 2%. Two gateways computed
4,300 and 6,400 of a round's 90,000 keys.

## Options

The variants switched every 3 s within three runs on one idle Zen 3 machine: three gateways with 8 cores each, 20,000 bids/s and no openers.
The host withheld 122, 38 and 6 CPU-seconds. Without AVX-512 the pairings last much longer, and the intake takes only a sixth of the cores.

| Pairing threads | Acknowledgement p50, bids sent within 150 of a trigger | Acknowledgement p99, all bids | Open, range |
|---|---|---|---|
| 8 | 22, 24, 17 | 67, 58, 28 | 327 to 499 |
| 8 at `SCHED_IDLE` | 16, 20, 11 | 74, 49, 22 | 298 to 498 |
| 4 | 15, 15, 13 | 57, 29, 24 | 448 to 593 |
| 2 | 14, 13, 13 | 38, 28, 24 | 648 to 777 |

`SCHED_IDLE` was best on a quiet host and gained little on a busy one. Fewer threads helped in every run, but cost opening time if the gateways
do most of the pairings. **Chosen:** the number of threads follows the CPU time that the gateway used since the previous round. It has all
threads up to an eighth of its cores, and one from two fifths on. After 300 ms it has all again. That bounds the cost without openers, and keeps
[admission](overload.md) from taking the unused cores for spare capacity.

`GOGC=400` without the memory limit halved the collections and gained nothing: 39/118.

## The start is new memory

On fresh machines, 75,000 bids/s had 22,000 bids refused within 2.5 s. A second start on the same machines, with new data and 90,000 bids/s, had none.
The first guess, the admission window's small initial size, would have hit both. In the first, the leader's heap grew from 145 to 710 MB in 3.1 s, the
slow period ended with that growth, and `memmove` took 2.2 CPU-seconds, against 0.8 for twice the bids later. A page that the host has not
backed yet cost 14 µs on a similar machine, which is 3.7 ms per MiB. A whole collection took about 0.1 CPU-seconds.

The room for garbage now grows by 24 MiB a second, but is never less than the live heap. Touching the whole limit at the start was not built: it would cost
800 MiB for each idle gateway, and the runtime returns unused memory. The page cache of new files has the same cost, and stays.

Three new gateways on one Zen 3 machine took 40,000 bids/s for 3 s, alternately without and with this change:

| | Peak resident set, MiB | Acknowledgement p99 |
|---|---|---|
| Without | 412 to 513 | 209, 54, 60 |
| With | 244 to 277 | 59, 59, 59 |

Only the first run had a fresh machine, and it took a quarter more CPU time. So the change avoids two fifths of the new memory and costs nothing
on a used machine, but these runs do not show its latency on a fresh one.

## Parsing a bid once

The gateway that admitted a bid parsed it again when it applied the command. It now finds its own pending command by its bytes and takes the parsed bids from there.
Decoding commands was 0.7% of the leader's CPU time and this removes a fifth of that, so it is no measurable gain. A bid that is read back from the disk is parsed again.
