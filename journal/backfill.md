# Small snapshots and the backfill

## Problem

A wiped gateway copied the whole retention before it voted: 174 s for 7 GB, so most of a day for a week of peak load. With bids in segments,
the state was 2 to 4 MB in the runs below. The targets were a vote within 10 s at peak load, and then a backfill at 80% of the link that
adds at most 10% to the open p99.

## What a snapshot may omit

The receiver fetches the required rounds before Raft sees the snapshot. Gating only a learner's promotion would have been simpler, but a
lagging voter needs no promotion: its acknowledgement of the snapshot already counts.
That stalled closes, so a lagging voter now [keeps its own copies and fetches nothing](bugs/snapshot-waited-for-open-rounds.md).

One exception was added for rebuilt groups. If every voter answers that it has no copy of a record, the receiver joins without it, because
otherwise no gateway could ever join again. The round stays missing and fails to read.

`replication.TestHistoryUnderRandomFaults` runs Raft, the bid log, the store and the backfill with power losses, wipes, partitions, damage and
replaced members. Its checks search power-loss images of the disks for each acknowledged bid. 200 seeds pass. All 11 planted bugs were found
within the first 34 seeds; the two that weaken the majority rule took longest.

## The budget

Five gateways with 8 cores, 3 registry nodes and 4 keypers, each on its own machine in one site. The load is 40 s of `peak`, and the history
4.7 to 5.3 GB. One gateway is killed and wiped as the load starts, and started 3 s later. Links are capped at 1 Gbit/s, or 125 MB/s. With
50 rounds a run, the p99 is the slowest round. One run each:

| In flight | Pause around the trigger | MB/s | Open p50 / p99, ms | Rounds of about 4,000 bids, p90 |
|---|---|---|---|---|
| No backfill | | | 41 / 97 | 53 |
| 8 × 2 MiB | None | 114 | 55 / 114 | 86 |
| 8 × 256 KiB | 30 ms before to 100 ms after | 83 | 45 / 98 | 64 |
| 4 × 128 KiB | None | Not recorded | 44 / 111 | 56 |
| 8 × 2 MiB, no cap on the links | None | 279 | 37 / 113 | 51 |

16 MiB in flight are a queue of 130 ms at that speed. A rate limit would need the operator to know the link, and would not shorten a
queue that forms anyway. Small chunks keep the queue short, but probably leave the link idle while a worker writes and verifies. The choice is
between the second and third rows: 8 × 512 KiB, larger for a far source, with a pause from 4% of the period before the trigger to 8% after it.

That setting is an interpolation and has not been measured, in one site or between regions. No measured row meets both targets: the
second has 91% of the link at 18% on the p99, and the third 66% at 1%.

The wiped gateway voted 0.8, 0.7 and 1.1 s after its start, in the three runs that timed it. Its snapshots had 1.9 to 4.3 MB.

## Range repair

A repair first asks for 64 KiB at the first bad record, and for whole chunks only if the next record is bad too. The real-process test
found that a reader and the background task each fetched the range; they now share one repair.

## Deleted

The change log, incremental and resumable transfers, the reordering of chunks, three extra connections with their own congestion control,
and the longer log for absent followers all served a state of gigabytes. The wire format of a chunk is unchanged, and the extra connections are
still accepted, so either version can send to the other (`damagetest.TestSnapshotsDuringARollingUpgrade`).

The cost is during an upgrade, while old bids are still in the state: a gateway that falls behind the leader's log copies all of them,
and starts again if either side restarts.

## Resuming without a change log

With the change log went the resumption of a transfer, and two tests were loosened to match. A registry's state and a gateway's during the
migration can still be large, so both are restored to their first form: `TestTransferSurvivesFaults` (at most 2.5 times the state's
bytes, with a fault after every 10 to 25%) and `TestLogOutlastsASnapshot` (32 times the log).

The receiver keeps its staging database and answers each chunk with digests of the keys that follow. The sender skips those that match. That
costs nothing while applying entries, and needs no common index or leader. The four cases of the first test saw 6 to 9 faults and received
1.3 to 1.7 times the state. The log that is kept for a transfer grows with the state again.
