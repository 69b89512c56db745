# A gateway's disk space

## Problem

The [second fault check](independent-fault-check.md#second-check-at-0a23b16) ended with 3.7 to 4.8 GB on each gateway for about 1.2 GB of retained bids. With a default retention of seven days,
it matters whether the excess is a constant, a factor or unbounded.

All runs here shared ten cores with other work, so their latencies are poor and some bids came too late. Sizes are in MB.

## First guess: Pebble's garbage

A devnet of 3 keypers and 5 gateways ran the load of `peak.toml` for 400 s with a retention of 90 s, which retains about 500 MB (computed). The Raft log with its spares stayed at 403. The state levelled off between 840 and 1,450.
When all bids had expired it was 273 to 746. One gateway's 582 were:

| Part | Size |
|---|---|
| Change log, all of it live | 277 |
| Deleted bodies in level 6 | 302 |
| Headers, IDs | 0, 0 |

The bodies' 471,000 tombstones were in 38 MB of level 5. By its source, Pebble 2.1.7 charges a tombstone with the average value beneath its table, and compacts a level once that estimate exceeds the level's limit, 256 MiB for the
first one. It also compacts a table that is dense with tombstones, unless it overlaps 40 times its size. So deleted bodies of the order of that limit can stay for good. The directory was no larger than its live tables: nothing was pinned.

To see whether this grows with the state, the state database alone got the bid log's write pattern, with Pebble's memtable, table and level sizes and the change log's minimum divided by 64. Sizes are multiplied back. Each run wrote for three retentions, or six in the first row.

| Payloads | Live | Disk / live, mean and peak | Deleted bodies left when all had expired |
|---|---|---|---|
| Mixed, not scaled | 780 | 1.74, 2.09 | 290 |
| Mixed | 3,000 | 1.39, 1.64 | 640 |
| Mixed | 12,000 | 1.16, 1.27 | 510 |
| 16 KiB | 1,900 | 1.34, 1.40 | 580 |
| 16 KiB | 7,800 | 1.13, 1.22 | 510 |

The ratio falls towards the change log's seventh, and the remainder is a constant. So the guess was wrong: this explains 2.5 GB at most, and is harmless at a real size. The docs had omitted it, and now state 1.3 times plus 4 GB.

| Option for the remainder | Why not |
|---|---|
| `DeleteSized`, range deletions | Change records hold only `Set` and `Delete`, and the gain is a constant |
| `Excise` of the expired range | It removes keys from open snapshots too, so a reader could see part of a round |
| A manual compaction of that range | Another worker and more writes, for a constant |

## The cause: one expiry command per commit

The leader proposed one command, which deletes 256 bids, and waited for it. On one machine that is over 5,000 bids a second, so no scenario showed it. With 80 ms between regions it is at most 3,200, and the backlog grows without bound:
1,800 a second for the check's 20 minutes of load are 2.2 GB (computed). Each round also took a commit of its own, so short rounds fall behind at any load.

The machine had no packet delay, so a delay of 100 ms in each fsync stood in for it. Three gateways got 2,500 bids a second with a retention of 20 s:

| Stored bids | At 40 s | At 80 s | At 120 s |
|---|---|---|---|
| One command in flight | 75,893 | 126,495 | 185,447 |
| Pipelined | 61,919 | 65,842 | 62,237 |

| Option | Verdict |
|---|---|
| More bids in a command | Acknowledgements wait for the whole command, and replicas of two versions would delete different bids |
| All commands of a round at once | They would be applied as one batch, with the same delay |
| The next command when the last has been applied or after 4 ms, 64 at most | Chosen. Nothing changes while commits are fast, and the commands are the old ones |

A command that overtakes an earlier round's expires nothing, because the state machine refuses to skip a round with bids. The next pass repeats it. In `TestExpiryKeepsUpAcrossSlowCommits`, with commits of 200 ms, the old code took 4.2 s for one second's bids.

Latency in ms with three gateways, 2,000 bids a second and a retention of 3 s, in three alternating runs of 22 s each. The pipelined version has both the best run and the worst, so this noisy machine resolves no difference:

| | Open p50 | Open p99 | Acknowledgement p50 | Acknowledgement p99 |
|---|---|---|---|---|
| One command in flight | 45.8, 44.6, 42.4 | 139, 145, 131 | 4.6, 4.3, 4.5 | 35, 32, 32 |
| Pipelined | 42.8, 37.6, 55.6 | 135, 114, 180 | 4.2, 3.9, 6.5 | 31, 29, 46 |

The fix was not run across real regions, so that this caused the check's excess is inferred from the rates.

## Other findings

- **The leader kept up to 4 GiB of Raft log for a slow follower on a nearly full disk**, whose reserve is 1 GiB. This was found by reading. It now keeps the usual log there, and the follower gets an incremental snapshot.
- **A gateway down for 60 s, and another wiped**, at a retention of 60 s and about 3,400 acknowledged bids a second: no state exceeded 600 and no log 455. The first caught up from the log.
- **A full group recovers.** Three gateways with 3 GiB each got bids of 16 KiB with a retention of 130 s. Their disks stopped growing at 110 s, and they stored bids again once expiry had begun.
  One then filled its disk and stopped, as documented: the other two had space, so nothing was refused. Replicas' uncollected bids differ by some hundred MB, which exceeds that disk's reserve of 322. This run was ended before the checker's verdict.

## A disk with nothing left

Removal waited for a sync, the sync waited for space, and admission looked only at the bytes of one file system. With 800 inodes, one
bid in each of 1,200 rounds stopped the group, and no gateway started again. `TestGroupWithFullDisksRestartsAndRecoversByExpiry` uses a
quota, which no `statfs` shows. On the old code its byte case hung, and its inode case failed at the restart.

| Option | Verdict |
|---|---|
| Only count inodes in admission | Done, but not enough: quotas and other programs fill a disk without warning |
| Only delete without waiting for the sync | Done, but not enough: expiry is a log command, and the log needs space too |
| Expire by the local clock while full | No. A wrong clock would delete unopened bids |
| One ballast file, deleted at the first failure | Not built. The waiting segments would take all of it at once |
| 64 preallocated files, given up one at a time and never to segments | Chosen |

A single full gateway cannot store the entry that expires its rounds once its reserve is gone, so it asks its peers for their last expired round.

## What Linux does with a bad block or a failed fsync

These were shown with `faultfs.PageCacheFS`, a model, and not on a failing device.

| Fault | Fix |
|---|---|
| A write that covers part of an unreadable block reads it first, and fails for good. That hit repairs, appends and the round log | Such a block is overwritten whole. A table cannot be padded, so its parity repair truncates it to the block's start |
| After a failed fsync the pages are clean and readable. The next process verified them and claimed the segment | A repair writes again what it found. `fadvise` before the check would save that write, but is only advice |
| A segment was closed between its write and its fsync, so the kernel could evict the inode with its error | Up to 128 files stay open until their fsync |

## A full disk at the leader

The leader took a write that waited for space for a slow one, and stepped down after 3 s. Its gateway then still took requests, which waited
for entries that it could not store. It now steps down at the next tick and refuses those requests. `scenarios/full-leader.toml`, alternating
runs on a shared machine, in ms. The proof's time is from the trigger to `GetProof`'s return, taken with a temporary probe:

| | Acknowledgement p99 | Its maximum | Slowest proof | Bids too late, of 10,110 |
|---|---|---|---|---|
| Before | 2,876, 2,914, 2,870 | 7,533, 6,595, 7,226 | not taken, 2,354, 2,184 | 1,084, 1,096, 1,106 |
| After | 66, 146, 32 | 244, 286, 187 | 883, 1,016, 979 | 3, 1, 1 |

### At full load

One shared machine with a load average of 25 to 245, 5,000 bids/s, each trader on its own connection, and the leader's disk full for 10 or 15 s.
Single runs, in ms. None had a violation.

| Keypers | Load from | Acknowledgement p99 | Worst second's p99 during the fault | Slowest proof |
|---|---|---|---|---|
| 64 | The scenario's own process | 4,122 | 5,270 | not taken |
| 4 | The same, four runs | 760, 3,577, 2,759, 1,685 | 1,239, 2,820, 1,365, 2,254 | not taken, 964, 852, 359 |
| 4 | Four `generate` processes | 280 | 383 | 431 |
| 64 | Four `generate` processes; `peak-connections`, 9,600 traders with a bid | 250 | 354 | 478 |

The slow runs were as slow before the fault. The wrong guess was the admission window. In the one run that was sampled, all gateways together mostly held
under 350 waiting bids while the median bid took 440 ms, so the queue was in the one process that held every connection. No product code changed.
