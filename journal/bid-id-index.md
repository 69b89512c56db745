# Checking bid IDs against billions of retained ones

## Problem

A (trader, bid ID) is stored once among all retained bids, which are 3 billion after a week at 5,000 bids/s. With 153 million IDs in Pebble,
one lookup read 347 KB of Bloom filters in 177 µs. Apply must also give equal verdicts on a replica that has no history yet.

## Who checks

| Option | Verdict |
|---|---|
| Scope IDs to a round | Changes the meaning of `ID_CONFLICT`, and was not needed |
| The command says "absent through round c"; the state holds the IDs of later rounds | Bids sealed an hour ahead put 18 million IDs into the state |
| The command says "absent up to record s"; the state holds the IDs of the last records | Chosen. At most 262,144, whatever the rounds |

The window holds 8 bytes an ID and never decides a conflict. On a match it tells the gateway to check again, so a collision costs a retry
and no wrong verdict. A hedged copy of a bid pays one more round trip.

## The index

Filters for 3 billion IDs are 3.75 GB, so the index has none. It is sorted runs of 24-byte entries, each a static B-tree, merged eight at a time.
The key starts with the ID's first six bytes, where the SDKs now put the time. No ID is classified: new time-ordered IDs simply fall into
the same gap of every old run, even of one full of random IDs.

`BenchmarkFind` with 1 billion synthetic entries in 20 runs, which is 24 GB and all in the page cache. Lookups of new IDs in µs,
as ranges of three runs on a machine with other load:

| History | New IDs | Page cache only | Gap kept when its page was cached | Gap kept when two searches end at one page |
|---|---|---|---|---|
| Empty | Either | 0.15 to 0.23 | 0.16 to 0.18 | |
| Time-ordered | Time-ordered | | 4.9 to 5.5 | 0.17 to 0.19 |
| Time-ordered | Random | | 5.4 to 5.7 | 0.29 to 0.33 |
| Random | Time-ordered | 12.7 to 13.5 | 0.17 to 0.23 | 0.17 to 0.19 |
| Random | Random | 143 to 167 | 119 to 134 | 114 to 138 |

The guess that a cached path is free was wrong. The first gap rule then failed on the easiest case, most likely because two roots shared a
cache slot and so were never cached. The heap was 4.8 MiB in every row, and opening the index took 0.7 to 6.7 ms.

Random IDs on a history of random IDs still grow with the number of runs, at the admitting gateway only, and cost real reads once the index
exceeds the page cache. A filter block in each run would help those traders; it was not built, because both SDKs now avoid the case.

## A whole replica

`BenchmarkStoreRound` on directories with real-format bids, three runs each. The fill was meant to reach 50 million and ran out of time.

| Retained bids | CPU, µs / bid | Start-up, ms | Heap, MiB |
|---|---|---|---|
| None | 20.5, 19.3, 14.6 | 47, 40, 36 | 166, 166, 166 |
| 1 to 3 million | 10.0, 11.2, 16.4 | 338, 216, 277 | 158, 158, 165 |
| 23 to 25 million | 12.4, 19.4, 13.9 | 216, 225, 322 | 180, 164, 159 |

The CPU times vary more between runs than between rows, so they show no growth but cannot bound it to 10%. The state database of the last
row took 6 MB. Start-up grows only until the Raft log, which it reads, has its full size.

## Random IDs on a long history

A trader without our SDKs may well use random IDs. To measure that, a real gateway process, alone in its group, got 604,800 rounds of one
bid each, and its index was padded to 50 million random entries; 50 million real bids would take 27 GB. It then took 5,000 bids a second
with random IDs for 15 s and opened them. All files were in the page cache, and the machine had other load. The gateway's CPU, in µs a bid:

| | Whole run | Its second half | Peak memory, MB |
|---|---|---|---|
| Empty | 376, 416, 404 | 309, 359, 337 | 574 to 592 |
| A week, no filters | 509, 466, 494 | 456, 396, 409 | 634 to 642 |
| Filters, built key by key | 607, 580 | 580, 563 | 729 to 733 |
| Filters, built in batches | 448, 450, 447 | 364, 360, 345 | 737 to 749 |

The first filters made it worse. Building them took 9.9 s, nearly all in cache misses that came one at a time; setting 1,024 keys' bits
in one loop takes 2.5 s. The whole run includes that. `BenchmarkFind` now takes 1.3 µs for a random ID in 17 runs, and 0.17 for a time-ordered one.

| Option | Verdict |
|---|---|
| A filter block in each run's file | Not built. A new format, and every gateway pays for it |
| Fewer, larger runs | Not built. Still one read each, for more writes |
| Filters in memory, built once a run is searched often | Chosen. Time-ordered IDs never cause one |

Runs of over 33 million entries get none, which bounds the memory. At 3 billion random IDs there are up to 13 such runs, and each costs a read.

The first bid was stored 0.4 to 0.7 s after the start of that devnet, and 0.4 and 0.6 s after a SIGKILL of its gateway. Reading the
code found a worse case: the index was flushed only every 131,072 entries, so with one bid a round a crash left as many files to read before
the first bid. It is now also flushed every 2,048 rounds.
