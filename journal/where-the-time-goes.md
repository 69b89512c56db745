# Where the time goes in a backlog and a closing round

## Questions

One machine cannot answer these, because there the client, its workers and 64 keypers share 32 cores, and the generators alone need twelve of them.

1. After a ten-minute outage at ten rounds a second and 10,000 bids/s, which machines limit the release of 6,000 rounds, and the opening of their 6 million bids?
2. What limits a closing round of 500,000 bids, and does a client on 2 cores keep up with 20,000 bids/s?
3. What does each change of the client, the workers and the keypers gain there, and does `peak` lose anything?

## Machines

Zen 5 virtual machines with AVX-512, at 64/43 with default settings. Five gateways, three openers, the client and each generator had 8 cores, each registry node 2, and eight keypers shared 6, with `GOMAXPROCS=2`.
A round trip took 2 ms, and clocks were steered to the client's within about 0.5 ms. Traffic passes through a tunnel, which costs a machine about one core for 90 MB/s.
Most runs used one such set, A. Two more, B and C, ran beside it for the last 45 minutes, because one outage takes 13.

Every run founded a new network. Each machine sampled its CPU counters and its link every 100 ms, and the client and some nodes took a CPU profile. The client is `tuvalo-bench`, which also hashes every payload and runs its side checks: about 7% of its time.
**The hosts withheld up to 4 cores of single machines, and changed from run to run.** The old version is e475ff4a. "Cores" below are means, without that withheld time.

## The limits

| Job | Count | Limit |
|---|---|---|
| Release 6,000 rounds | [274 µs for each round and keyper](backlog-of-short-rounds.md#the-limit), six keypers on 4.2 free cores, after 0.5 s for the start | 2.8 s |
| Open their 6 million bids | About 100 µs for each value. The intake and the tunnel leave the workers 46 of their 64 cores. The first key takes 0.6 s | 14 s |
| A closing round of 502,000 bids | [90 µs for each value](closing-round.md#the-limit) on 55 free cores, after the key | 0.87 s |
| A round of 14,000 bids in `peak` | The same on about 42 cores without openers, after 12 ms for the key | 42 ms |

## The ten-minute outage

22 keypers were killed under 10,000 bids/s at a period of 100 ms. Two returned after 600 s, and the others 40 s later. Seconds from the start of the two, on set A, as half / 90% / last:

| Phase | e475ff4a | 8fd26318 |
|---|---|---|
| The client's first release | 0.59 | 1.92 |
| Rounds released at the client | 4.64 / 6.68 / 6.74 | 4.28 / 5.45 / 5.45 |
| Gateways that hold them all, of 5 | 6.78 / 6.88 / 6.88 | 5.09 / 5.17 / 5.17 |
| Keypers that hold them all, of 44 | 6.76 / 6.85 / 6.93 | 5.23 / 5.94 / 6.53 |
| Rounds in plaintext | 32.4 / 56.2 / 61.9 | 13.0 / 20.1 / 21.9 |
| Live rounds are on time again | 66.4 | 22.9 |

| Cores: computing / kernel and tunnel / disk / waiting | e475ff4a | 8fd26318 |
|---|---|---|
| A keypers' machine, of 6, until the last release | 2.6 / 1.2 / 0.1 / 1.8 | 3.0 / 1.3 / 0.1 / 1.2 |
| The client, of 8, until the last plaintext | 5.3 / 1.4 / 0 / 1.2 | 5.1 / 1.6 / 0 / 1.1 |
| A gateway | 2.5 / 1.2 / 0 / 3.8 | 4.5 / 1.2 / 0 / 2.0 |
| An opener | 2.1 / 0.3 / 0 / 5.3 | 4.1 / 0.3 / 0 / 2.8 |
| The client's link, and its largest resident size | 87 MB/s, 1.1 GiB | 113 MB/s, 3.3 GiB |

Neither phase has a long tail: the last tenth of the rounds takes no longer than any other. The last keypers are those that verify their own copies last, which no client waits for.

- **The release** goes at the pace of the slowest machine, because only one of the 44 keypers is spare. The machines of the two returning keypers and those with six keypers waited 0.5 to 1.3 cores, and the others more.
- **The opening** was and is bound by the client, whose process ran on 5.9 cores beside its tunnel from second 2 on. The workers wait for its requests. It now needs 20 µs for a bid instead of 59.
  Of its profile, the check of the values is 24%, keys and decryption 15%, collection and allocation 16%, and the rounds' releases and pairings 8%.

Every full outage, in seconds:

| Commit | Set | First release | Last release | Last plaintext | Withheld |
|---|---|---|---|---|---|
| e475ff4a | A | 0.59 | 6.74 | 61.9 | 1.1 cores of a keypers' machine |
| e475ff4a | B | | 5.4 at the gateways | About 105, by the client's CPU. The run was ended before its report | 1.2 to 2.2 of the client |
| e475ff4a, after the run of 8fd26318 | A | | 9.4 at the gateways | About 100, likewise | None of the client. I do not know why it was slower than the first |
| 4e18907d: [prepared rounds](opening-a-backlog.md), [the cheaper check](cheaper-check.md) and [points](points-and-miller-functions.md) | A | 2.36 | 6.27 | 22.8 | 2.2 of a gateway, 2.3 of an opener |
| cfe7baa9: no own pairings, no stall at round 1,024 | A | 1.11 | 6.49 | 23.1 | The same, and 2 of a keypers' machine |
| 8fd26318: no pause of the pairings, a wider window | A | 1.92 | 5.45 | 21.9 | 2.1 of an opener, 1.1 of a keypers' machine |
| 8fd26318 | B | 2.34 | 6.02 | 27.1 | 1.0 of the client, over 2 of two keypers' machines |
| 8fd26318 | C | 0.96 | 5.34 | 21.7 | 1.1 of a gateway, 1.6 of a keypers' machine |
| 8fd26318, with keypers that had run for 160 s and saved more key shares | B | | 5.9 at the gateways | About 29, by an opener's CPU. No report | 1.2 of the client, 1.9 and 2.7 of two keypers' machines |

Every report had violations. In the new code all were `late_release`: 260 to 2,588 rounds missed the check's deadline. The three runs without a report were not checked.
The first release mostly comes later than before. I did not find out whether the keypers' new order or the gateways' early pairings cause that.

`venue-backlog`, the same outage with 30 bids a round, ran once on set C. The gateways held every release after 4.6 to 4.8 s, and the client's CPU was idle again after 7 s, against the scenario's 10.
My schedule ended that run during its final check, so it has no report.

## The closing round

502,335 bids among 20,000 bids/s, on set A. The versions alternated, and the new one is bfbab8a8. In ms:

| | e475ff4a | bfbab8a8 |
|---|---|---|
| Trigger to plaintext | 1,935, 1,833, 1,635 | 1,354, 1,434, 1,130 |
| Cores withheld from the client | 0.7, 0.1, 0.3 | 1.5, 1.8, 0.2 |
| Earlier single runs | 1,971 | 1,177 at 736ed109, and 1,075 at cfe7baa9 |

The last pair, as half / 90% / last of the eight workers, to the nearest 100:

| Phase | e475ff4a | bfbab8a8 |
|---|---|---|
| The signed key is at the client | 28 | 26 |
| A worker has sent its last value | 1,200 / 1,300 / 1,300 | 1,100 / 1,100 / 1,100 |
| The client has checked and decrypted them | 1,635 | 1,130 |

| Cores: computing / kernel and tunnel / waiting, with none on disk | e475ff4a | bfbab8a8 |
|---|---|---|
| The client | 4.7 / 1.7 / 1.2 | 5.9 / 1.5 / 0.4 |
| A gateway | 4.6 / 1.2 / 1.5 | 6.0 / 1.2 / 0.7 |
| An opener | 5.5 / 0.3 / 2.0 | 6.9 / 0.5 / 0.2 |

The client was the tail, by 0.4 to 0.7 s. Now all machines are busy and end together, unless the client's host withholds its cores. About 3 of the client's cores are then free for pairings of its own.

Two runs in between took 1,804 and 1,998, because [the openers had forgotten the round](bugs/opener-forgets-a-waiting-round.md). No test or mock on one machine had shown that regression.

## Steady load

As p50 / p99 in ms. In `peak` the p99 is the slowest of 70 rounds.

| Run | Set | e475ff4a | New |
|---|---|---|---|
| `peak`, plaintext, one run each | A | 35 / 90 | 31 / 69 at 7c427ff0 |
| Its six rounds of 14,000 bids | | 68 to 90 | 60 to 69 |
| Its receipts | | 25 / 55 | 22 / 42 |
| `peak`, alternating | C | 39 / 93, 40 / 100, 55 / 291 | 40 / 126, 73 / 247, 57 / 151 |
| Cores withheld from the client, and from the worst gateway | | 0 and 2.2, 0.1 and 4.2, 1.0 and 1.0 | 0.2 and 4.0, 1.6 and 0.8, 1.3 and 0.5 |
| Their receipts | | 27 / 65, 26 / 87, 26 / 56 | 25 / 92, 23 / 51, 23 / 56 |
| 20,000 bids/s, ten rounds a second | A | 26 / 35 | 26 / 34 |
| The same with the client on 2 cores | A | 30 / 38 | |
| The same while its host withheld over 2 of its machine's 8 | C | 93 / 628 | 55 / 203 |
| `venue-traders` with six generators: too late, and receipts | A | 1.2%, 35 / 395 | 0.2%, 30 / 105 |
| The same with three generators | A | 16%, 46 / 1,799 | 25%, 59 / 3,660 at 7c427ff0 |

**The alternating runs of `peak` show no gain in the opening,** and the new code was worse in two of the three pairs. The hosts' contention there exceeds any difference between the versions.

Three generators cannot offer `venue-traders`: they were nearly saturated, beside half-idle gateways. That probably also explains the 13 to 22% of [earlier runs](fifth-version-on-separate-machines.md#the-venue-on-zen-3).

## One machine

[Another page](cost-of-synced-confirmations.md#the-manuals-previous-figures) has three alternating runs of `peak` and `peak-faults` against a511500d, of which two were undisturbed.
The open p99 fell by about a tenth, and a receipt's median is back at that of a511500d, which synced no confirmations. Its p99 in `peak` is 7 ms higher. A keyper needs 23 to 36% more CPU time than then, and a registry node 7 to 23%.

## What stands in the way

| Goal | Reached | What holds it |
|---|---|---|
| Release the backlog in 3 s | 5.3 to 6.0 s, about twice the limit | 0.7 of a core for each keyper, and no spare keyper. The limit itself is 2.8 s |
| Open it in 20 s | 22 s, 1.6 times the limit, or 27 to 29 on a contended client | The client's 20 µs for a bid, of which the arithmetic is about 8, and 1 to 2 s before the first release |
| A closing round in 1 s | 1.1 s, or 1.4 on a contended client: 1.3 to 1.6 times the limit | The pairing. Its final exponentiation is two thirds of it, and Go offers no 52-bit vector multiplication |
| `peak` in 65 ms | 69 in one run | The same, and the hosts |
| No late opening on 2 cores | Met, with at most 221 ms | |
