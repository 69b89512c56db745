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

At 20,000 bids/s, a paused leader cost less than its return. After each of six pauses of 3 s, the first round took 178 to 412. In the four whose rounds were kept, two or three had no anchor.

An execution trace of the new leader showed its Raft loop in about 17,000 reads of the log, for 190. The resumed node answers every heartbeat of its absence, 60 a second.
For each answer Raft builds a probe of 1 MiB, from entries that have left the cache. The copies were already trimmed before they were sent, but only after they had been read.

| Option | Result |
|---|---|
| Cut such a probe to 4 KiB or one entry | It then passes the filter for large repetitions. On slow links the copies filled the link, and `TestLaggingFollowerCatchesUpUnderLoad` failed |
| **Keep the last full append, and return it for the same request** | No message changes. Test: `TestHeartbeatResponsesOfAResumedFollowerCauseOneRead` |

With the first option, on other Zen 3 machines, the same faults gave a plaintext p99 of 110 and a maximum of 197, where the maximum had been 412. The first rounds after the two returns took 55 and 142.

## The closing round

502,000 bids took 7,382 on Zen 3 with six openers. The last value arrived at 2,847, and the client's eight cores then checked for another 4.5 s.
It had begun to fetch and decode the round only 3.2 s ahead, instead of 6.4: a stream widened its window on a timer of 100 ms, and only while the oldest round had no key.
At a period of 100 ms that timer keeps its phase, so in about a third of the streams it never did. The window is now also refilled after each round.

That gave 5,264 on other Zen 3 machines. The client had decoded 70% of the points by the trigger, at 67 µs each. Its check took about 50 µs a bid, which alone is 3.1 s on eight cores.
The cost: during the 5 s of decoding, the preceding rounds took about 60 instead of 40, and at most 98.
The goal of 1 s needs a client with about 32 cores, and these machines have at most 8.

## The venue on Zen 3

Without openers, 2,000 bids took 62 / 82. The key was verified at 12.7, and a value took 330 µs. Six openers gave 41 / 58. They start at 16, because the client verifies the key before it forwards it,
and end at 29. The last answer is read at about 40: by then the client's threads have run for 190 of their 220.

With one bid per request on 10,000 connections, 87% were acknowledged, and the others were too late. The leader had 29% of the requests, because the busiest traders keep their gateway, and 28,621 of the 51,609 late bids.
It used 5.5 of its 8 cores. It may have limited its checks for lack of idle time, but that was not traced.
A second run with six generators instead of four gave 78%, while the hosts withheld over two cores of three gateways and five of a generator.

A run with bursts on hosts that withheld 1 to 2.5 cores of three gateways had 575 of 605 rounds anchored. Its bid sets reached the client at −9 in the median instead of −22, so a margin of 50 leaves little slack.

## A route that gets longer

`peak` on Zen 5, with all six pairs of sites changed from 2 to 80 ms and 0.1% loss at about second 17. Before [the redial](longer-routes.md), 42% of the bids were acknowledged until a restart.

| Seconds | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | 30 to 35 | 35 to 40 | 40 to 160 |
|---|---|---|---|---|---|---|---|
| Acknowledged | 99.97% | 87% | 91% | 93% | 98.8% | 99.3% | 99.4% |

The gateways dialled again until second 32, without an election. Four of 170 rounds had no anchor: two at the change, and two when their bid sets came 115 and 147 late. The slowest of those took 406, of which 270 were spent asking the registry for its decision.

**The client does not recover.** Its estimate of a round trip is the minimum of its lifetime, so it sent the distant gateways large parts on one connection. In a traced round none of their answers arrived in time.
Its 14 large rounds had a median of 215, and its plain releases took 175 instead of 145. A new network on the same machines had 172 to 241, with a median of 191.
Replacing the estimate every 20 s was not tried: a saturated uplink or a busy client would then make near gateways look distant.

## The venue on Zen 4

These hosts withheld 1 to 4 cores of most gateways. Runs of 20 s at 20,000 bids/s, in this order. Between the two commits, the client's check became a fifth cheaper, and parts move earlier.

| Commit | Openers | Plaintext p50 / p99 / max | Receipt p50 / p99 | Acknowledged | Anchored, of 205 |
|---|---|---|---|---|---|
| ba13ceaf | 0 | 42 / 77 / 96 | 65 / 160 | 99.96% | 189 |
| 43d4bbc2 | 0 | 44 / 58 / 76 | 55 / 155 | 99.92% | 202 |
| ba13ceaf | 6 | 35 / 59 / 93 | 52 / 141 | 99.96% | 200 |
| 43d4bbc2 | 6 | 36 / 56 / 61 | 48 / 113 | 99.99% | 205 |
| ba13ceaf | 3 | 37 / 87 / 140 | 42 / 109 | 99.99% | 202 |
| 43d4bbc2 | 6 | 38 / 72 / 195 | 49 / 267 | 99.57% | 201 |
| ba13ceaf | 6 | 41 / 96 / 168 | 80 / 433 | 98.33% | 187 |

The newer commit was worse in the tail of all three pairs. I suspected its early collection at the gateways, but the sampled gateway collected no more often: 16 to 19 times against 19 to 23.
Its first and last run also had the most withheld time at the gateways. So the comparison decides nothing. Three openers gave most of the gain of six in the median.

### Ten minutes with faults

The code of 5f7d292f on the same machines, with six openers: 20,000 bids/s, six bursts of 50,000, ten key changes, and the eight faults of `venue-faults` twice, 30 s apart.
11,821,884 bids were acknowledged and opened, 301,737 too late and 62,302 refused. There was no violation and no unknown outcome. The run's check ended about 50 s after its load.

| Rounds | Count | Plaintext p50 / p99 / max | Anchored |
|---|---|---|---|
| All | 6,005 | 33 / 168 / 360 | 5,352 |
| 66 s without a fault or burst | 660 | 30 / 43 / 73 | 660 |
| While the gateway whose host withheld 3.2 cores on average led | 2,170 | 36 / 222 / 360 | 1,603 |
| While another one led | 3,830 | 31 / 83 / 254 | 3,744 |

The plaintexts met their target. **Receipts and anchors missed theirs:** 97.0% acknowledged against 99, and a p99 of 131 without faults against 100.
That gateway led from the start, and won four of the eight elections after faults. In its worst 30 s a third of the bids were lost.
It was deposed once, when it fell silent. A leader that is merely short of CPU time is not replaced, unlike one with a slow disk or lossy links. That is the next thing to build.

### Four markets

`venue-markets` for 40 s at 5f7d292f, on 38 machines without openers, each market with its own client. Four gateways lost 2.5 to 5.3 cores, and a machine of keypers and registry nodes 2.7.

| Bids/s | Plaintext p50 / p99 | Receipt p50 / p99 | Acknowledged | Anchored, of 405 |
|---|---|---|---|---|
| 20,000 | 103 / 244 | 89 / 311 | 99.3% | 179 |
| 15,000 | 84 / 247 | 89 / 287 | 99.3% | 208 |
| 10,000 | 60 / 275 | 70 / 197 | 99.9% | 275 |
| 5,000 | 64 / 293 | 76 / 228 | 99.7% | 264 |

No market had a violation. The release took 60 / 120 in all four, against 35 / 55 with one market, so a shared part was slow: the four machines of keypers and registry were 60 to 85% busy or withheld.
Half a core for each keyper is probably too little for four markets. That was not traced, and not repeated with more.

### A backlog

At ba13ceaf, 22 keypers were killed for 60 s under 300 bids/s. After two had restarted, the last of the 600 rounds was released at 1,239 and opened at 2,822.
When the other twenty returned, the plaintext p99 was 43, against 35 before. An outage of 6,000 rounds was not run.

## `peak`, final runs

[performance.md](../docs/performance.md#opening-rounds) has every run of f667698c on Zen 5. The rounds of 14,000 bids, as opened:

| Links | f667698c | c8ecc101 |
|---|---|---|
| One site | 110, 76, 66, 65; 87, 72, 69, 68; 85, 156, 83, 72 | 320, 239, 241, 267; 297, 275, 246, 255; 258, 294, 262, 339 |
| Four regions | 192, 179, 175, 176; 201, 204, 226, 193; 193, 201, 188, 220 | 408, 617, 402, 313; 292, 290, 301, 320; 361, 350, 293, 360 |

| Goal | Result | What holds it |
|---|---|---|
| Open p99 65 in one site | 87 to 179 | The best large rounds reach 65, which is the cores' limit. The tail was not traced on these machines |
| 160 in four regions | 208 to 226 | The near cores until 130, when the distant answers begin. The best rounds took 172 to 179 |
| 145 with ten openers | 152, and 146 for the plaintexts | The release's three trips, at 140 / 152 |
| Receipt p50 15 in one site | 22 to 28 | A probe, an append and a confirmation in series, each through tunnels and two with syncs. Not traced |
| 180 in four regions | 258 to 295 | [Three round trips](leader-confirms.md#the-round-trips-between-regions), which are 240 |

**Two things are unexplained.** The first run in one site had seven consecutive ordinary rounds of which six took 102 to 179, with slow releases too. No DKG ran then. A host's contention would fit, but only each run's mean was recorded.
And the slowest release in one site was worse than c8ecc101's in all three pairs, 74 to 102 against 37 to 49, as was its median, 28 to 34 against 24 to 27.
The gateways now compute pairings while they combine the signature, which is the likely cause.
