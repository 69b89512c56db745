# A trader's journal

After `bid stream` was killed, 40 of 1,000 bids were stored under IDs that only the dead process knew. A session now syncs each sealed bid, under the trader's client ID, before it sends it.

| Question | Choice | Why not the other |
|---|---|---|
| Derive the bid ID from the client ID, and keep no file? | No | Gateways check IDs without a time prefix on their disks. A repeated `next` would also seal one price to two rounds |
| Send the unanswered bids at a restart? | Only when their lines are repeated | The prices may be stale, and nobody would read the answers |
| Save receipts? | No, a repetition looks the bid up | They would double the records. The cost is 5,000 repeated bids/s, against 24,000 for mostly refusals, and no answer after the bids' retention |
| Save failures? | Yes, synced before the answer | A trader that was told "not stored" may have sent a replacement, and a replay must not then store the first |
| Store sealed bids as they are? | No, each commit is encrypted under the trader's key | The round key opens them, and a payload's hash can be searched |
| Bound it by age? | No, by the count of IDs. Older ones [stay used](bugs/old-client-id-made-a-second-bid.md) | A day at 10,000 bids/s is 59 GB of summaries |
| Skip damage, as a node does? | No, refuse to open | A node gets its data back from peers. A forgotten ID makes a second bid |
| Append each bid when it is sealed? | No, in the order of the calls | Bids are sealed in parallel. If a crash lost bid 4 and kept bid 5, the replay would number 4 after 5 |

The logs are `framelog`, which has one fsync per commit and removes whole files. `appendlog` rewrites all records at each rotation.
A record with the smallest bid has 531 bytes, and its summary 68.

## Measurements

Four cores and a disk shared with other load, at a load average of 20 to 90. `BenchmarkJournalDelay` times a record from its append to its sync:

| Records/s | p50, ms | p99, ms |
|---|---|---|
| 100 | 1.2, 1.2 | 3.5, 3.6 |
| 10,000 | 1.3, 3.3 | 13, 16 |
| 50,000 | 2.4, 1.1 | 15, 6.7 |

So two of six runs missed the goal of 2 ms. With a devnet on the same four cores:

| `bid stream` | Without a journal | With one |
|---|---|---|
| p50 at 300 bids/s, ms | 38.1, 36.0, 37.4 | 36.7, 37.3, 36.4 |
| p50 at 10,000 bids/s, one run near saturation, ms | 79 | 191 |
| Its CPU per bid, µs | 129 | 151 |
| A burst of 100,000, bids/s | 14,200, before sessions | 14,300 |

A journal of a million IDs has 68 MB, opens in 0.8 s, and keeps 178 MB on the heap.

Tests: `session.TestCommittedRecordsSurvivePowerLossAndCompaction` and `session.TestSession`.

## A trial with faults

A model that wrote none of this ran two streams of 50 s against five gateway processes, with rounds of 200 ms. It killed the stream at random times and repeated the unanswered lines.
Every few seconds it killed or paused the leader, usually with another gateway. Then it repeated all lines twice, and compared every answer with the opened rounds.

| Trader's rate | Kills | Lines | Receipts | `too_late` | `rate_limited` | `overtaken` |
|---|---|---|---|---|---|---|
| 100,000 | 37 | 24,105 | 22,442 | 1,663 | 0 | 0 |
| 200 | 28 | 23,015 | 15,283 | 1,561 | 6,128 | 43 |

No bid was doubled, lost, falsely refused or out of order, and no final answer changed. The list and eight followers equalled the opened rounds.
