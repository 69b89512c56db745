# Bids in segment files

## Problem

At a70d850 a gateway wrote 10.9 bytes for each byte of bid, Pebble took 38% of its CPU at 20,000 bids/s, and a snapshot was as
large as the retention. A sealed bid never changes, so compaction gains it nothing.

## Method

`BenchmarkStoreRound` in `internal/gateway/bidlog` runs a real Raft group of one replica, closed-loop, with the default size mix
(662 bytes a bid) in batches of 64. Its CPU time includes generating the bids, about 2 µs each.

The first figure for the new design was 15.8 bytes a byte, from the process's `write_bytes`. The device's own counter gave 2.5.
The likely cause is that the kernel charges a whole large folio for each small overwrite of the Raft log. All figures here are the device's.

## Small changes first

3 million bids with half of them retained, on a loop device of its own, on a machine with other load. One run each, so
the CPU times are rough. "Format 1" is the current code without the activation, so it no longer has the change log.

| | Written / bid byte | CPU, µs / bid | Heap, MiB |
|---|---|---|---|
| Format 1, random IDs | 9.39 | 84 | 259 |
| With value separation alone | 7.44 | 87 | 261 |
| With a 64 MiB memtable alone | 8.20 | 79 | 520 |
| Without Bloom filters alone | 9.68 | 98 | 239 |
| With time-ordered IDs alone | 8.92 | 84 | 262 |
| Segments, time-ordered IDs | 2.48 | 18 | 178 |
| Segments, random IDs | 2.47 | 36 | 178 |

No small change comes near 2.5, and none shrinks a snapshot, so none was kept.

## Options for the files

These were reasoned, not built.

| Option | Verdict |
|---|---|
| Keep the Raft log's own segments | One write, but a round is scattered over an hour of log, and a backfilled round needs a second format |
| Hold open rounds in memory and write each at its close | Every flush of the state must first spill them, and bids sealed an hour ahead are 12 GB |
| Keep open rounds in Pebble | Every bid still passes through it, and a round of a million bids is in every snapshot |
| One file for each round, appended to as bids arrive | Chosen. A round is contiguous, and expiry is an unlink. Bids spread over many future rounds cost one fsync a round every 10 s |

The file's bytes are a function of the log, so the state needs only a count, a size and a running hash. That gave three things
for free: apply appends behind a hole, a repair is a byte range from any peer, and the inventory is one sequence number plus the gaps.

**Proofs.** The first plan kept a round's attestations in the state until its proof was complete. But later attestations arrive
for weeks, and one proof that never completes would pin the state. Instead, apply appends every attestation to an archive segment without
looking, and readers keep each keyper's first.

**Roots.** A Merkle root needs every bid hash, which apply must not read. The close fixes the count and the running hash, and the
leader commits the root about a second later.

**Bytes.** With a70d850's 132 bytes of hash and decoded point beside each bid, two copies alone are 2.40. Both copies now carry only the
point's y coordinate, which makes 2.16. The rest is the ID index, partly filled pages and the file system's journal. Once the Raft log
reuses its files, five of six runs on an otherwise idle machine gave 2.38 to 2.44, and one 2.74. Five gateways on separate machines at
75,000 bids/s each wrote 128 MB/s for 50 to 52 MB/s of bids, which is 2.5 to 2.6. Small Raft entries pad more pages; lower rates were not measured.

## Apply and reads

CPU time in `Machine.Apply`, from profiles of three alternating runs, in µs a bid:

| | Runs |
|---|---|
| Both changes below | 4.2, 4.3, 3.7 |
| The ID window as a Go map, instead of a scan of the latest bids | 5.3, 5.7, 5.6 |
| The index's memtable as a Go map, instead of a fixed array of buckets | 4.8, 5.1, 4.9 |

About 1 µs of each was the write to the page cache. The guess that this was too little to move off the apply goroutine was wrong:
on separate machines at 75,000 bids/s, moving it cut the acknowledgement p99 from 530 to 110 ms.

Reading a round of 20,480 bids in pieces of 400, in ns a bid on one core, three runs:

| | Headers | Sealed bids |
|---|---|---|
| Format 1 | 609, 492, 443 | 1,054, 779, 736 |
| Segments | 455, 402, 383 | 567, 556, 470 |
| Segments, without an allocation in `bid.Parse` | 356, 300, 221 | 551, 467, 439 |

That is 1.2 to 1.5 GB/s for the bids. The kernel's copy, the checksum and the copy into the caller's buffer remain.

## What the tests found

A reference model checks every read while a replica suffers restarts, power losses, snapshots in both directions, wipes and flipped bits,
across the activation. A second test cuts the power at every write of a migration. Thirteen planted bugs are found.

- `store verify` reported expired segments as lost when the flushed state was older than their expiry. The inventory now records the expiry.
- The random faults missed the planted bug that forgets a damaged index run, which now has a test of its own.
- Found by reading: after a rebuild, a replica that had been ahead of the survivor took the new group's sequence numbers for its own, so its
  ID index claimed bids that it had never seen. The state now records the point of each rebuild.

## The migration

Leaving old bids until they expire would keep snapshots huge for a week, and attestations for good. Replicated commands move 256 bids each,
so a power loss needs no recovery code. The first version allowed 64 in flight, which a cold disk would have put in front of live bids; it is now 4.
Expiry does not wait for the copy, or else a disk that is too full to migrate could never free space.

A devnet of a70d850 with 200,000 bids was restarted with the new binaries under 5,000 bids/s. The old CLI got the same plaintexts for the
two rounds compared, the proofs of ten rounds were the same, and the checker found no violation. The machine was overloaded by other work,
so the run says nothing about the migration's cost in latency.

## A full disk

Each store could have had a read-only mode. Instead the gateway's file system repeats a write that fails with `ENOSPC`, so the Raft log, Pebble and
the segments all see a slow disk, which they already survive. A failed fsync still stops the node.
