# Final check of the sixth version

A model that wrote none of the product code recorded two runs of ten minutes on 4e0416a1, and checked them against [the promises](../docs/promises.md). Each ran once.

**No release or opening was late, and no acknowledged bid was lost without a mark. At one round a second, four bids got a second `received_at`, which is a known issue.** At ten, no rule was broken.

## Set-up

64 keypers with threshold 43, five registry nodes and one market of five gateways ran on one virtual machine with 32 cores. Epochs and `bid_retention` were 90 s.
`GOMAXPROCS` was 8 for gateways, and 2 for the other nodes. The recorder and checker are a changed copy of the [fault check](fault-check-in-the-repository.md), which is not in the repository.

| Cores of their own | 1 s | 100 ms |
|---|---|---|
| Nodes, archivers and the fault injector | 22 | 27 |
| The recorder, which also generates the load | 5 | 3 |
| A second recorder, which only times releases and the Go SDK's openings | 3 | 2 |

The check of the 100 ms record used the other two cores during the run at 1 s.

**Disks.** Each node had an ext4 image, in a file on the machine's disk, so an fsync ended in a flush of that virtual disk. We do not know what the host did with a flush.
A write and fsync of 4 KiB on such an image took a median of 1.1 to 1.2 ms, and at most 257 ms. A power loss killed the node and shut its file system down without flushing the journal, which discards the writes that are still in its cache.
The archive, the sessions' journals and the record were in memory.

**Load.** Open-loop requests of 1 to 19 small bids, with one encapsulation each, came from 24 traders of uneven activity. 40% were for rounds up to 20 s ahead, and a failed request went to up to three other gateways.
On top came the fault check's own mix: sessions that are closed with bids pending, auctions and their changes, large bids, lookups, lists, credentials, lagging consumers, and an archiver with a standby.

## Faults

| Second | Fault |
|---|---|
| 5 to 198 | A keyper is replaced, and retires |
| 40 | Clocks ahead by 2 s to 1 h on 21 keypers, two registry nodes and two gateways. Half of them also lose power |
| 90 | Power loss of 21 keypers, two registry nodes and two gateways, with both leaders |
| 140; 185; 220 | Power loss of 22 keypers; of three registry nodes; of all gateways |
| 270 | Two gateways are cut off for 1 s, and the other three are then wiped. `admin recover` follows |
| 377 | Power loss of every node |
| 445 | The registry loses its majority in the same way as the gateways |
| 525 | As at 40, with clocks behind by 0.3 s to 10 days |

The times differ by up to 10 s between the runs. Three workers added 248 and 258 overlapping faults within the tolerated counts: power losses, restarts, pauses, CPU starvation, wrong clocks, partitions, packet loss,
and wiped, old, damaged, full, frozen or failing disks. Archivers were killed, stopped or paused 27 and 25 times.

## Checks

| Promise | Check |
|---|---|
| 1, 5 | None, because clients see no shares. Old secret shares were erased |
| 2, 3 | One release per round at every keyper and gateway, never early or denied, in order and within 3 s |
| 4 | Each acknowledged bid opens with its payload and `received_at`, or a recovery has marked its round. Refusals are true, and marks are near the loss. Sessions keep their order, and no round expires before a consumer has passed it |
| 6 | Proofs verify, have 43 distinct signers and do not change without a mark. Every keyper attests, and `opened_at` lies between the trigger and the read |
| 7 | Anchors verify and match the opened set. No round is both anchored and unanchored, or loses its status without a mark |
| 8 | Each opening within 3 s and 100 µs per bid |
| 9 | Terms and changes hold, no bid follows a halt, no cancelled auction opens, the others open within their terms, and exports verify |
| The archive | It verifies, and each trader's query has exactly the opened bids. Its final gaps are only the marked rounds and auctions |

The copy adds 22 rules, and reported a mutation of a record for each. A killed node counts as up from its spawn, and one that has lost data 6 s later.
Rehearsals and an earlier test showed five false reports, whose rules were corrected before the runs:

- A consumer counted as moved if the end of the load cancelled its call, because the recorder gives `context.Canceled` the code `unknown`.
- A query during an outage had the documented gap `undecided_auction`, and a resent bid that had already expired was refused as `RATE_LIMITED`. The repository's checker got these three corrections afterwards.
- Two new conditions were too narrow. A session's repeated answer can have a `received_at` from an earlier wrong clock, and a recovery also marks up to 30 s beyond the round of a bid that was only sent during the outage.

## Results

| Period and batched load | 1 s, 5,000 bids/s | 100 ms, 2,000 bids/s |
|---|---|---|
| Rounds; epochs | 602; 7 | 6,008; 7 |
| Batched bids: offered; acknowledged | 2,987,356; 2,838,529 | 1,201,149; 1,134,093 |
| The rest: too late; for a closed, marked round; rate-limited; failed calls | 64,037; 35,823; 7,245; 41,722 | 39,020; 11,648; 86; 16,302 |
| Other acknowledged bids; of those, through sessions | 128,479; 39,633 | 79,340; 21,017 |
| Auctions opened; cancelled | 121; 44 | 108; 35 |
| Bids in the archive | 2,954,748 | 1,211,266 |
| Rounds that the recovery marked | 42 | 437 |
| Acknowledged bids lost in marked rounds; in marked auctions; elsewhere | 3,377; 23; 0 | 0; 0; 0 |
| Rounds anchored; unanchored; undecided | 502; 91; 9 | 4,931; 1,013; 64 |
| Median from the trigger to the plaintext | 47 ms | 19 ms |
| Slowest release, from its trigger or an outage's end | 0.7 s | 1.1 s |
| Slowest opening, from its release or an outage's end | 1.0 s | 1.0 s |
| Median idle time of the cores: nodes; recorder; second recorder | 62%; 63%; 86% | 50%; 57%; 74% |
| Steal time in the worst second | 12% | 1% |
| Longest pause: recorder; second recorder | 85 ms; under 60 ms | 291 ms; 164 ms |
| Checks; rules | 6.9 million; 127 | 6.5 million; 122 |
| Violations | **4 bids** | 0 |

The checker moves a deadline unless the same nodes stay up for its whole length, which these dense faults prevented for about a quarter of the rounds, and for all but two auctions of each run. So we also read the raw times:

- Only rounds of the five outages from second 140 to 377 took over 3 s from the trigger to the plaintext.
- Every auction that a client awaited opened within 1 s of its trigger, except three in those outages, which took 3.2 to 6.8 s. Six whose creation had an unknown outcome were opened only at the end.

Every lost bid was acknowledged in the second in which the two survivors were cut off. At 100 ms the survivors had that second too, probably from the killed processes' socket buffers, so that run lost nothing.
All unanchored rounds were near faults of two or more registry nodes (1,061) or of a gateway (43). The undecided ones were at the outages of the registry and at the gateways' recovery, as the [known issues](../README.md#known-issues) and [lost anchors](../docs/design/anchors.md#lost-anchors) describe.

The [previous check](fault-check-with-auctions.md) had 1,228 late openings at 100 ms, and this one none. That does not prove their cause: it also had a second market, other code and far more steal time.

## The violation

| Kind | Circumstances | Known issue |
|---|---|---|
| Promise 4: `received_at` differs, for four bids in 44 answers | At 1 s. They were acknowledged in the second before the gateways' majority was wiped, lost, and sent again after the recovery. The times are 5 to 16 s apart. Three were of sessions, and each one's round or auction is marked | [Yes](bugs/second-receipt-time-after-a-recovery.md) |

## Not covered

- Lying nodes, a second market, a restore of whole groups, upgrades, proof version 2, and the replacement of a gateway or a registry node.
- Separate machines, network delay, slow fsyncs, torn writes, a disk's lost write cache, and a ten-minute outage.
- A wrong clock at a client, or at a registry majority.
- The TypeScript SDK, `bid stream`, `round stream`, an archive in S3, and a power loss of the archive or of a session's journal.
- An encapsulation for each bid, which costs the opener more pairings.
- Whether every keyper signs an auction's key. An export shows only a threshold.
