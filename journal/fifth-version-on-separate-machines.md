# Verified keys and frequent rounds on separate machines

## Questions

One machine cannot answer these, because there the gateways, the client and 64 keypers share 32 cores and no link has a delay.

1. With verified keys, how long does `peak` take from the trigger to the last plaintext, in one site and in four regions? Which stage is furthest from its floor?
2. How many machines does the load of the `venue-*` scenarios need, and does it hold through failures?
3. Do running nodes recover when their links go from 2 to 80 ms?

## Machines

The smallest layout has eleven 8-core virtual machines: five gateways, the client, a load generator, and four for the keypers and the registry.
The venue's load needs three more generators. Every run founded a new network, and each clock was steered to the client's, usually within 1 ms.

Each set of machines had another processor: Zen 4 with AVX-512, or Zen 3 with AVX2. Their hosts withheld up to 5 of a machine's 8 cores for a whole run, and typically 0.5.
So only runs on the same set compare, and variants of the code took turns by round within one run. A throwaway build recorded each step and each task. Times are ms.

## `peak`, first runs

Commit 43d4bbc2 on Zen 4, with an MTU of 1,500. In 50 or 60 rounds the p99 is the slowest round. No run had a violation.

| Links | Open p50 / max | Receipt p50 / p99 |
|---|---|---|
| One site, three runs | 48 / 124, 49 / 127, 49 / 125 | 26 / 50, 24 / 51, 23 / 53 |
| The same with c8ecc101 | 145 / 484 | 40 / 79 |
| Four regions, 0.1% loss, three runs | 152 / 251, 155 / 441, 151 / 230 | 261 / 336, 295 / 423, 260 / 327, after the first 12 s |

The round of 441 had 3,909 bids and no anchor, so its close was late. It was not traced. The third regional run refused 1,498 bids in its first seconds, before the leadership had moved to the traders' region.

## What holds a large round

Medians of four rounds of 14,000 bids, after the trigger:

| Stage | One site | Four regions | Floor |
|---|---|---|---|
| The client has compared the bids with the signed set | −161 | −13 | Before the trigger |
| 43 keypers have the trigger | 4.8 | 43.9 | One trip: 1 and 40 |
| The first gateway has verified the key | 10 | 87 | Another trip, and 2 for the combination |
| The client has verified it | 12.3 | 92.9 | A trip within the site, and 1.3 |
| The last value | 107 | 214 | 85 and 189, see below |
| The last decryption | 112 | 217 | 1.4 more |
| Delivered | 114 | 218 | 1 more |

**The cores are the limit.** With all eight busy, a value took 150 to 190 µs of CPU time, and the client's check and decryption 22 to 27 µs. The 48 cores of gateways and client need 60 for the round.
Intake, the release signature and the tunnels take about 8 of them, which makes it 72 from the key. In a round of 99, every worker was busy until about 90.
So the goal of 65 needs twice these machines' speed. It was set on Zen 5, where a value took 120.

Across regions, the two near gateways and the client returned 78 values per ms from 90 on, and the three distant ones 105 from 130 on. That ends at 189, and the goal of 160 needs openers.
The remaining 25 were 20% of duplicates, and parts that waited at the client behind the check of the distant answers.

**The tail is the hosts'.** In the slowest round of one run, one gateway's tasks of 2.3 took up to 43, and its 2,200 values moved to the others.
For 30 s of another run, the client's tasks took two to five times as long, and its rounds 210 to 290.
My guess was that the threads then queued at the check's eight mutexes. But its pairings, which take no mutex, had slowed as much.

## Scheduler variants, all dropped

Each variant was on in half of the rounds, independently of the others. The change of the median:

| Variant | 65 rounds of 14,000, Zen 4: 119 | 639 rounds of 2,000, Zen 3, six openers: 51 | 319 without openers: 63 |
|---|---|---|---|
| Parts of at most 256 values | −0.2 | | |
| Parts of at least 64 | −4 | +2.2 | −0.4 |
| A gateway never takes a starved thread out of use | −3.5 | −1.9 | −2.8 |
| The client computes no values | +9 | +2.5 | +2.5 |
| The gateways compute no values | | −2.5 | No effect, as a control: +0.1 |
| A part moves only for a gain of 6 instead of 2 | | +3.2 | 0 |

The first column's noise is about 5. The variants share the workers' speed estimates, which may be why the second run was 6 to 10 slower than runs without them.
The third row would undo [the protection of receipts on shared cores](frequent-rounds.md#a-gateways-threads), and the fifth would make the result depend on the number of openers.

## A gateway that resumes stalled the leader

At 20,000 bids/s, a paused leader cost less than its return. In five of five pauses of 3 s, the two or three rounds after the return had no anchor, and the first took 178 to 412.

An execution trace of the new leader showed its Raft loop in about 17,000 reads of the log, for 190. The resumed node answers every heartbeat of its absence, 60 a second.
For each answer Raft builds a probe of 1 MiB, from entries that have left the cache. The copies were already trimmed before they were sent, but only after they had been read.

| Option | Result |
|---|---|
| Cut such a probe to 4 KiB or one entry | It then passes the filter for large repetitions. On slow links the copies filled the link, and `TestLaggingFollowerCatchesUpUnderLoad` failed |
| **Keep the last full append, and return it for the same request** | No message changes. Test: `TestHeartbeatResponsesOfAResumedFollowerCauseOneRead` |

## The closing round

502,000 bids took 7,382 on Zen 3 with six openers. The last value arrived at 2,847, and the client's eight cores then checked for another 4.5 s.
It had begun to fetch and decode the round only 3.2 s ahead, instead of 6.4: a stream widened its window on a timer of 100 ms, and only while the oldest round had no key.
At a period of 100 ms that timer keeps its phase, so in about a third of the streams it never did. The window is now also refilled after each round.
