# Checking bid IDs against billions of retained ones

## Problem

A (trader, bid ID) is stored once among all retained bids, which are 3 billion at the customer's peak. With 153 million IDs in Pebble,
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
