# Twenty keypers return together

## Problem

`mass-restart` demands that the release p99 in the 10 s after the restart stays within 1.5 times the undisturbed one. At 8b09468 it was 264 ms against 60. The guess was range
verification, which is most of the work: 600 rounds on each of 20 keypers.

A profile of the whole machine in steps of 200 ms showed two phases. The worst rounds were in the first, before any range had been fetched.

| Phase | Work | CPU, all nodes |
|---|---|---|
| 0 to 0.6 s | 2,500 TLS handshakes, 1.6 ms each for both ends on a busy machine | 4 s |
| | Starting 20 processes and verifying their schedules | 1.5 s |
| 0.6 to 2 s | Three missed DKG boards and the ranges | About 14 s, with 8 threads in each keyper |

The handshakes are not an artefact of one machine. A live keyper with one core would answer 40 of them in a burst, about 30 ms, which is as long as a release.

## Changes

Single runs of the scenario, each adding to the row above. The machine had other work and its speed varied by up to 2x, so compare within a row. In ms.

| Change | Undisturbed p99 | Restart p99 | First share |
|---|---|---|---|
| None (8b09468) | 60 | 264 | 1,600 |
| Ranges and DKG work on threads at niceness +10; faster hash | 73 | 218 | 1,967 |
| Handshakes one at a time **and** at niceness +10; ranges wait for the first key share; heap ballast | 54 | 167 | **5,331** |
| Handshakes one at a time at normal priority; faster signing | 31 | 59 | 881 |
| Connections between keypers start 15 ms apart | 48 | 71 | 1,106 |
| Pacing needs a margin of 8 lagging peers to end | 41 | 71 | 1,033 |
| P-256 instead of X25519MLKEM768 on a keyper's connections | 38 | 46 | 697 |

A smaller experiment, 250 missed rounds without bids and a median of about 21 ms, separates the handshake changes. Its three worst rounds were 204, 194 and 147 ms before them; 55, 48 and 45 with the
turn and pacing; 49, 45 and 38 with the margin; and 41, 36 and 30 with P-256. The heap ballast cut a returning keyper's collector time from about 1.1 cores, summed over twenty, to about 0.3.

- **Low priority for handshakes failed.** It gave good latencies in the small experiment (at most 50 ms) and starved under real load. It was worst where it matters most: the first
  connections of a returning 43rd keyper start the backlog, which fills every core, and its last connections then took 1.2 s. Pacing has a bound, and a priority has none.
- **Pacing ended by mistake.** It ends when the network is stalled, so that an outage's recovery does not wait for it. The first rule was a simple majority of the peers heard so far. The first of those are
  often other returning keypers, and one wrong answer released the whole queue.
- **Only outgoing connections are paced.** A queue for incoming ones would let anonymous sockets keep peers out. The one-at-a-time turn had a milder form of that fault; see
  [security-review.md](security-review.md).
- **The key exchange.** ML-KEM also grows each handshake's stack several times, which a new process pays for in page faults. Nothing on a keyper's connections stays secret after its round, and
  a quantum computer would break BLS12-381 first. Connections among gateways carry sealed bids whose keys are public later, so they keep ML-KEM.

Not built: one connection for both directions would halve the handshakes. A keyper could also derive a scheduled epoch's share from 64 decryptions and one comparison with its verification key,
about 25 ms instead of 150, but it would then decrypt dealings whose proofs it has not checked.

At 0a23b16, on an idle machine, two runs had 40 and 42 ms against 39 and 49. `mass-restart-10m` had 36 against 54, and its first shares came after 1,997 ms. The restart falls just after a trigger, so a keyper that
is not ready for the next one, a second later, meets the 2 s by only a few milliseconds. The cheaper derivation above would give that bound real slack.

## On a slow host

Those two runs did not show that the bound holds in general. In [a slow period of the host](baseline.md#a-slow-host) it was missed once at 2b01268. Three alternating runs each followed, with their number fixed beforehand, to tell a regression from the host.

| Version | Undisturbed p99, ms | Restart p99, ms | Within 1.5x |
|---|---|---|---|
| 2b01268 | 106 | 168 | No |
| 42ac1e7 | 82, 102, 88 | 243, 171, 130 | One of three |
| 0a23b16, which had passed twice | 94, 105, 74 | 192, 198, 143 | None |

It is no regression. At ten rounds a second the 74 nodes already queue for the cores, as the doubled undisturbed p99 shows, and twenty starting processes add to that queue. These runs were not profiled.
Every other expectation was met, and no promise was broken.

## Profiled again

A shortened scenario (210 missed rounds) ran on a quiet 32-thread machine, with the CPU of each role sampled every 0.4 s. The undisturbed network already takes 18
threads. The returning keypers add 11 for about a second, and the worst rounds are the first five. Their profile is flat: of about 7 CPU-seconds without a DKG, connections
take 1.9, ranges 1.4, live rounds 1.0, key shares 0.5, secret shares 0.4 and the schedule 0.4.

| Version, three alternating runs | Restart p99 over undisturbed p99, ms | Caught up after |
|---|---|---|
| 50c6cf4 | 78/113, 74/55, 69/59 | 1.86, 1.38, 1.41 s |
| Batched G2 arithmetic, relayed keys, shares derived without verifying the board (9a46bb8) | 109/62, 65/53, 67/67 | 1.14, 1.02, 1.15 s |

Less work shortened the burst and did not lower it. So the next change spreads it. With relayed keys no live round needs a connection between two keypers, so those
now start 30 ms apart instead of 15, and a starting keyper computes 4 key shares first instead of about 24.

| The whole scenario at 4b10bf3 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Restart p99 over undisturbed p99, ms | **147/79** | 74/74 | 72/53 |
| Time that the virtual CPUs waited for the host | 211 s | 16 s | 4 s |

The bound held on a quiet host and was missed on a contended one, where the machine has no spare threads for twenty starting processes.

## After the faster first share

Three alternating runs on 32 idle cores with AVX2, before and after [the change of the thread priority](bugs/low-priority-threads-paused-their-node.md). No run refused a bid or broke a promise.

| Version | Restart p99 and its bound, ms | Live after, ms |
|---|---|---|
| Niceness +10 | 93/99, 88/101, **96/79** | 1,056, 848, 674 |
| No niceness | 71/91, **99/98**, **159/115** | 810, 725, 848 |

The 2 s to the first share now have a second of slack. The p99 is the second worst of 100 rounds, and the worst are those 100 to 400 ms after the restart, when the keypers use 16 cores instead of 10.
A release then needs 43 of only 44 keypers. That phase was not profiled again. Not tried: pausing the derivation of the first secret share around triggers while the network releases without that keyper.

## The ten-minute scenarios

**The question for borrowed machines:** do `mass-restart-10m` and `quorum-outage-10m` still hold at full size? They last ran at 4291f871, and each needs 32 idle cores for a quarter of an hour.

Each ran on one borrowed machine with 32 AVX2 cores. **Both fail.** No run lost a bid or gave a wrong answer.

| Run | Commit | Withheld by the host, CPU-seconds | Acknowledged | Too late | Refused | Result |
|---|---|---|---|---|---|---|
| `mass-restart-10m` | e3533557 | 2,874 | 3,325,758 | 15,380 | 10,840 | No violation. Only the new expectation of no refusal is missed. Live after 1,872 ms |
| `quorum-outage-10m`, void | e3533557 | 498 | 1,476,471 | 1,218 | 1,696,396 | The previous run's 15 GB were still on the disk, which filled. The backlog took 2.1 s |
| `quorum-outage-10m` | 41acf963 | 329 | 3,172,624 | 1,441 | 20 | The backlog took 3.4 s, and the SDK's watch got 295 rounds late. The last bid opened after 44 s |

Neither was profiled or compared with a511500d. The second differs from the void run in opening twice as many bids beside the releases.
