# The fixed CPU cost of a round

The goal was to halve the CPU of an empty round in every role, and to return a registry node's at peak to that of a8101f2.
It was missed twice. The first attempt kept none of three changes, and [the second](#second-attempt) saved about a tenth.

## The profile

`perf record -g -e cpu-clock` for 10 s, 43 of 64 keypers, shortly after ddf498f7. One run each, on a 32-core EPYC with AVX-512 and much other load.
"Empty" has a period of 250 ms, and "peak" 1 s and 5,000 bids/s. Figures are per node and round, and include costs that recur per second.

| | Keyper, empty | Peak | Registry, empty | Peak | Gateway, empty | Peak |
|---|---|---|---|---|---|---|
| CPU, ms | 12.8 | 61 | 41 | 459 | 97 | 1,010 |
| The same without `perf` | 12.7 | 59 | 35 | 382 | 84 | 966 |
| Writes | 99 | 470 | 312 | 1,433 | 517 | 5,282 |
| Go's scheduler, % | 14 | 21 | 23 | 15 | 33 | 20 |
| Its monitor thread, % | below 1 | 7 | 20 | 18 | 11 | 6 |
| Mesh writes and reads, % | 22 | 20 | 28 | 14 | 19 | 18 |
| Writing registers or generations, % | 3 | 12 | 6 | **35** | | |
| Within 25 ms (empty) or 35 ms (peak) of the trigger, % | 51 | 9 | 19 | 2 | 26 | 5 |

The median release took 20 and 33 ms, so the last row approximates what runs between trigger and release. Most of the cost lies outside that time.
It is wake-ups and messages: an empty round's curve arithmetic, which is the floor, is 5.0 ms in a keyper, 7 in a gateway and none in a registry node.
The keyper's includes key shares that a new process computes ahead. [The timeline](live-release-timeline.md) has the floor of each stage of a release.

Frames that one node sends per second:

| | Empty | Peak |
|---|---|---|
| Gateway: register calls to keypers | 693 | 1,600 |
| Gateway: cancellations | 214 | 524 |
| Gateway: keys and releases | 516 | 132 |
| Gateway: generation calls, and probes | 57, 30 | 302, 316 |
| Keyper: answers to calls | 54 | 125 |
| Keyper: shares, values and heartbeats | 132 | 78 |
| Keyper: pings and pongs | 82 | 82 |
| Registry: ticks | 292 | 73 |
| Registry: answers to calls and probes | 420 | 759 |
| Registry: heads, pings and pongs | 301 | 307 |

## Options

Empty rounds with a period of 100 ms, on 32 virtual cores with AVX2 and a contended host. CPU in ms per round over 7 s, in three alternating runs. Each row includes those above it.

| | Keyper | Registry | Gateway |
|---|---|---|---|
| Unchanged | 16.3, 14.3, 13.7 | 30.7, 27.2, 26.1 | 83, 70, 67 |
| `prepareUntilClosed` polls only for the next two rounds | 15.7, 14.8, 14.9 | 30.5, 28.9, 30.3 | 72, 72, 75 |
| A cancellation on the live lane waits for the next frame | 15.1, 13.9, 16.6 | 29.6, 26.5, 30.1 | 75, 68, 74 |
| A timer slack of 250 µs in registry nodes and gateways | 15.5, 14.9, 15.9 | 26.5, 26.2, 27.0 | 64, 70, 75 |

No gain exceeds the spread. The slack may save a registry node 1 to 10%, but it can delay the tick.

The same comparison at peak failed: its sampling interval fell after the load, and the runs with the slack timed out.
One unchanged run there had 11 violations and a release p99 of 10 s, while the host withheld much CPU time. Their kinds were not recorded. The other eight had none.

The confirmations and the registry's file were [changed later](leader-confirms.md).
Below a period of 250 ms, DKG work still does not yield to live rounds.

## Second attempt

The goal for an empty round at 100 ms was 5 ms in a keyper, 7.5 in a registry node and 16 in a gateway.

Runs of separate builds had been too noisy. So one build switched between the options every 3 s, by the wall clock, in one network of 64 keypers.
These are the ranges of six or nine such intervals from three runs, on 32 quiet virtual cores. CPU is in ms per round, and a latency is an interval's median in ms.
Each row after the second includes the second only.

| | Keyper | Registry | Gateway | Plaintext | Opening |
|---|---|---|---|---|---|
| Unchanged | 11.4 to 12.4 | 23.7 to 25.0 | 55.8 to 59.9 | 10.9 to 12.5 | 20.6 to 22.7 |
| **Raw system calls on sockets** | 11.1 to 11.4 | 21.5 to 22.3 | 52.0 to 54.7 | 10.6 to 11.9 | 20.0 to 22.1 |
| Gateways relay the key, but not the release | 10.7 to 11.5 | 21.7 to 22.4 | 49.3 to 53.8 | 10.4 to 12.8 | 17.1 to 18.0 |
| **Gateways relay neither** | 10.7 to 11.9 | 21.2 to 23.1 | 48.7 to 55.3 | 9.2 to 11.0 | 17.2 to 20.5 |
| A sender writes to an idle socket itself | 10.8 to 12.3 | 20.3 to 22.9 | 49.9 to 60.9 | 10.5 to 11.8 | 18.5 to 21.2 |
| **Only the nearest open rounds are read often** | 10.9 to 11.5 | 21.5 to 22.3 | 50.7 to 54.8 | 11.2 to 12.8 | 19.4 to 21.5 |

- **Raw system calls** halved the monitor thread's share in a profile of 16 keypers, from 7 to 13% to 3 to 8%. Files still wake it. While it sleeps, until the process's next timer
  or ordinary system call, no goroutine is preempted. A build with the race detector uses the usual calls.
- **The relays** were a cost in latency more than in CPU. A gateway now sends them only if its key took 15 ms, so regions keep them. In one site,
  a round whose three combiners have all just failed now waits 50 ms for its signature, but not for its plaintexts.
  A gateway then sends the key after all. Without that, keypers that reach the gateways but not each other would have stopped releasing.
- **Direct writes** gained nothing, even in a form that may block its caller. The goroutine that they save runs on a thread that is already awake.
- **Fewer reads** are within the noise here. With ten keypers they took a gateway from 27.9 to 32.4 ms to 26.0 to 31.7. They pay for [preparing twenty rounds](round-limits.md) instead of two.
- **Pings** were not changed. They are about eight of a keyper's frames in a round, of which half could travel with heartbeats: an estimated 0.2 ms.

Under load, raw calls and the omitted relays together cost no latency. With 32 keypers, 3,000 bids/s and a DKG every 15 s, three alternating runs each:

| | Keyper | Registry | Gateway | Plaintext p50 | p99 |
|---|---|---|---|---|---|
| Before | 15.1 to 16.1 | 32.5 to 36.2 | 113 to 132 | 28.3 to 32.2 | 38.9 to 48.9 |
| After | 14.3 to 14.8 | 30.1 to 32.2 | 107 to 114 | 27.4 to 28.5 | 35.8 to 42.2 |

The first run of the comparison of options was useless: its host withheld as much CPU time as it gave, and a median plaintext took up to 585 ms.

What remains is spread over hundreds of messages in each round, most of which wake a thread. Reaching the goal needs fewer messages per round, not cheaper ones.
