# Many rounds in one file

## Problem

Each round with bids had its own file. At ten rounds a second, a week is 6 million files. Each costs an inode, an fsync, half a block of slack and an unlink.
A backfill made one call for each, at about 500 rounds a second.

Three facts constrain any other layout. Bids arrive up to 12 hours ahead, so a round's size is unknown at its first write. A backfill and a repair write rounds in any order.
And gateways of c8ecc101 address a peer's bytes by round and offset, and can be downgraded until format 5 is activated.

## Options

Only the last was built. The others were rejected on these estimates.

| Option | Objection |
|---|---|
| One log in commit order | One early bid pins a file for 12 hours more, a gateway's holes are no longer ranges of one round, and the ID index and all repair change |
| A file for each round, packed after its settlement | Every byte is written a third time, after the Raft log and the file, and each round still creates a file |
| Rounds in memory until they settle, spilled at a sync | Two layouts for good, and the share that spills grows with the load |
| A sparse file with a fixed slot for each round | A slot must be 2 GiB, which breaks copying tools and the file systems of the tests |
| **Packs of chunks, below the segments** | It needs a map from rounds to positions, which can be damaged too |

Segments, extents, running hashes, inventories, the ID index and the old calls are unchanged. A pack is private to one disk, so no replicated command moves data.

## Decisions inside the pack

- **Writes to a known range are in place.** The first design only appended. But a repair writes every verified record again, in case an earlier fsync has failed, so a lost inventory would have doubled the disk usage.
- **The map exists twice,** as headers and as an index file. With only an index, one bad block at each gateway would lose 1,024 rounds. With only headers, a cold read would take thousands of seeks.
  The first index held only the visible parts of the chunks. It now copies the headers exactly, so that the scrub can rewrite a damaged one and `store verify` can report it.
- **Headers start with a random salt.** After a torn header, the search for the next one reads sealed bids. A trader could otherwise plant a header that deletes another round at every gateway.
- **A sync pads to a block.** ext4 cannot extend a file whose partial last block is unreadable, and erasing that block could destroy the only copy of a record.
- **The round count follows the period.** With a fixed 1,024, hourly rounds would stay 42 days past their retention.
- **A write waits for space outside the pack's lock.** Otherwise expiry could not delete the one pack that would free the disk.
- **Old files are not converted.** They expire within one retention, and a conversion would write terabytes and add states that a power loss can leave.
  The switch is the data directory's format, which is also what stops a downgrade. A gateway that joins by a snapshot now marks its directory before it prefetches.

## Batches

A request lists rounds and sizes, and the answer is their bytes. Each round is checked against its running hash in memory before it is written.
Whatever no peer has whole goes to the old repair of one round. A peer below wire level 5 gets only the old calls.

## Measurements

`go test ./internal/gateway/repair -run XXX -bench History -benchtime 1x`, on four cores and a disk that other tests were loading, with a warm page cache.
Each round has 3.2 kB of attestations, a sync follows every 100 rounds, and each call takes 2 ms on a link without a bandwidth limit.
Both columns are the new code, so "a file for each round" with one call per round only approximates c8ecc101. Two values are two runs; the disk was busier in the second.

| 10,000 rounds of 4 bids | A file for each round | Packs |
|---|---|---|
| Files and directories | 10,021 | 42 |
| fsyncs | 10,523 | 851 |
| Bytes written per stored byte, without the Raft log | 1.46 | 1.08 |
| Bytes allocated per stored byte | 1.40 | 1.04 |
| Opening the store | 7 and 9 ms | 3 and 6 ms |
| Heap after reading every round | 4.2 MB | 5.6 MB |
| Lookup of a random bid | 107 and 119 µs | 119 and 171 µs |
| Reading one round | 30 and 57 µs | 40 and 67 µs |
| Backfill, one call per round | 2,074 and 511 rounds/s | 2,455 and 2,019 rounds/s |
| Backfill in batches | 8,699 and 794 rounds/s | 13,267 and 10,692 rounds/s (72 and 58 MB/s) |
| Expiry of everything | 2.1 and 18 s | 32 and 57 ms |

| 300 rounds of 2,000 bids, one run | A file for each round | Packs |
|---|---|---|
| Bytes written per stored byte | 1.05 | 1.05 |
| Reading one round | 329 µs | 283 µs |
| Backfill | 266 MB/s | 300 MB/s |

A read costs about 10 µs more, for the failed open of the round's own file and the check of the pack's size. Large rounds do not show it.
Small rounds still backfill below 1 Gbit/s. With 100,000 rounds, the layout with a file for each round did not finish the benchmark in 240 s.

## What it costs

- Expired bids stay on the disk for up to 128 s of further rounds. A disk that holds a single pack cannot free any of it early.
- Setting a round aside after a recovery copies it instead of renaming it. Its unreadable blocks become zeros in the copy, and stay in the pack only until that expires.
- `store verify` does not notice damage to padding.

## Tests that changed

Tests that deleted or damaged a round's file now use package `segmenttest`. The full-disk test left one inode, because its batch needed three files. It now needs one, so the test leaves none.
The node simulation at first let only a minority damage any file in `history/bids/`. A second reader found that weaker than the earlier limit per round.
It now maps the damaged bytes of a pack to their rounds, so a majority can again damage different rounds.
The test of the backfill's order had been reduced to the order of the spans. With the order of the calls checked again, it failed: all batches of a span came
before its newest large round. Eight spans also shared the workers equally. Now only the archive segments are fetched ahead, and rounds start newest first.
In three alternating runs of `BenchmarkHistory` on busy cores, batches gave 13,707, 14,620 and 12,157 rounds/s before that change, and 19,724, 13,762 and 13,309 after it.
The test of a power loss during the migration from format 1 missed its window once, on overloaded cores: the copying had ended before the kill. It passed twice when run alone.

## Receipt times

A bid's record may have 8 bytes of time between the coordinate and the sealed bid. Their first bit is set, which that of a sealed bid's version is not, so old and new records mix in one round.
The running hash covers the time. Bid hashes, roots and bid sets do not.

Released clients refuse a round whose size exceeds its count times the largest bid, and an extent does not say how many records have a time. `ReadRoundSize` therefore caps its result.

[receipt-times](receipt-times.md) describes what sets the time.

## The split of the store

`Store` had 123 methods, and has about 95. `Index`, `fileSet`, `appendBuffers`, `quarantine`, `remover` and `filler` now own their state, and the salvage is a package.
The handling of forks stayed in `segment`, because applying the log calls it and `repair` imports the log. The verified reads and the inventory are the next parts to take out.
Package `migrate` has the keys and steps of format 1. The commands and watermarks that drive them are still in `bidlog`.
