# Fault check with auctions, sessions and consumers

A model that wrote none of the product code recorded two runs of ten minutes on f667698c, and checked them against [the promises](../docs/promises.md). Each ran once.

**At one round a second, no promise was broken. At ten, 1,228 of 12,666 openings missed promise 8, and one keyper lagged at the end.** Neither run lost a bid or gave a wrong answer.

## Set-up

64 keypers with threshold 43, five registry nodes, two markets of five gateways and the recorder shared one virtual machine with 32 cores. Epochs lasted 90 s.
Each node had an ext4 image in memory, so each kill was a power loss, but an fsync was fast.

Three workers injected overlapping faults within the tolerated counts: power losses, pauses, partitions, packet loss, rate limits, and empty or old disks.
Each run also had two gateway replacements and six outages: 22 keypers twice, three registry nodes, three gateways of each market, and every node. A killed node counts as up from its spawn.

The recorder used the Go SDK and asked single nodes. A tenth of the bids went through sessions, which were closed with bids pending and then repeated them.
Consumers kept every round beyond a retention of 120 s, and the first round expired once they were removed.
The checker is not in the repository. It reported each of 39 mutations of a record.

| Promise | Check |
|---|---|
| 1, 5 | None, because clients see no shares. Old secret shares were erased |
| 2, 3 | One release per round at every node, never early or denied, in order and within 3 s |
| 4 | Each acknowledged bid opens with its payload and time, and no refused one does. Sessions keep their order, and consumers skip no round |
| 6, 7 | Proofs and anchors verify and never change, and every keyper attests |
| 8 | Each opening within 3 s and 100 µs per bid |
| 9 | Changes hold, no bid follows a halt, no cancelled auction opens, the others open within 6 s, and exports verify |

No node lied, no clock was wrong, no keyper was replaced, and no majority lost its data.

## Results

| Period and offered load | 1 s, 5,000 bids/s | 100 ms, 2,000 bids/s |
|---|---|---|
| Rounds; epochs | 603; 7 | 6,333; 7 |
| Bids of that load that opened | 2,864,142 | 966,260 |
| Outside sessions: too late; rate-limited; dropped by the generator for lack of CPU | 117,429; 0; 61 | 155,271; 16,438; 92,104 |
| Auctions opened; cancelled | 108; 32 | 111; 29 |
| Median from the trigger to the plaintext | 58 ms | 62 ms |
| Slowest release, from its trigger or an outage's end | 1.1 s | 2.2 s |
| Slowest opening, from its release or an outage's end | 2.0 s | **19.6 s** |
| Late openings | 0 | **1,228** |
| Median idle time; steal time, median and maximum | 38%; 4% and 33% | 21%; 0% and 49% |

## The violations at 100 ms

Their cause is not proven.

| Seconds | Circumstances | From the trigger to the plaintext |
|---|---|---|
| 346 to 352 | A registry node and two gateways lose power. 9% steal time | Up to 8.5 s |
| 428 | The backlog after the power loss of every node. No steal time | Up to 11.7 s, of which 7 s are the outage. The first reported rounds took 3.8 s from their release |
| 517 to 535 | Both markets, outside any outage. 17% steal time | Up to 9.2 s |
| 593 to 647 | No fault was left. 30 to 37% steal time, and about 10% idle | Up to 20.9 s |

The host's contention may explain the last two, but not the second. At the end, one keyper that had restarted a minute earlier was not ready for 15 s, with 39 rounds unreleased. It had every release in the final read.

A later reading of the record, in intervals of 4 s, points to the recorder's own lack of CPU. It logged its pauses, and all its streams shared one process:

| Seconds | The recorder's pauses in each 4 s | Its cores | The machine's idle time |
|---|---|---|---|
| 340 and 436, without late rounds | None | 2.7 to 2.9 | 21% |
| 348 to 356 | 1.3 to 1.6 s | 2.2 to 2.8 | 12% |
| 428, while every node started | 1.2 s | 3.5 | 25% |
| 516 to 536 | 0.8 to 3.1 s | 1.4 to 2.2 | 8 to 11% |
| 592 to 636 | 0.8 to 3.3 s | 0.7 to 2.3 | 8 to 12% |

In the last stretch the streams kept delivering, but mostly fewer than ten rounds a second, so their lag added up. They caught up once the recorder had about three cores again.
The client's own low CPU share would explain that without a stall of any node. On separate machines, ten minutes at ten times the load [had no late round](fifth-version-on-separate-machines.md), though with simpler faults.
While every node was down, the recorder used 9 cores. We did not find out how much of that was the SDK's retries.

In rehearsals with 40 to 60% steal time, deadlines were missed even with four keypers. One with four lost majorities lost bids only in marked rounds.
After the two runs, both groups of a small network were restored from copies about 1 s old, and every keyper was killed too. The round that lost 100 acknowledged bids was marked.
