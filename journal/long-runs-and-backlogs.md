# Long runs, long backlogs and many auctions

Packs, backlogs, auctions and the archive had been built for targets at which nobody had measured them. Each figure is one run unless it says otherwise.
"Idle" is a machine with 32 virtual cores and AVX2. "Shared" is three cores with AVX-512 of a machine whose host withheld up to half of their time.

## Exports of small rounds

`round stream --export-dir` fetched a proof and made three syncs for each round, one round after another. Idle, with 8 cores for the command, `--cursor`, and 30 bids a round, each with its own pairing:

| 600 rounds, alternating | Seconds | CPU, s |
|---|---|---|
| One export at a time | 14.9, 15.2 | 15.6, 15.5 |
| Up to 32 ahead of the output, each synced before it takes the directory's lock | 2.7, 2.6 | 14.9, 14.8 |
| The same without `--cursor` | 2.1 | 13.7 |

The two changes were not timed singly. The second row also signs one token a second instead of one for each request, which had been 4 to 6% of two profiles.

The output and the cursor still take three syncs for each round. A group commit would remove them, but a power loss could then repeat more than the one round that the guide allows.
Without exports they limited a replay to 285 rounds a second. `--consumer` needs only the output's sync.

An export verifies its round's release a second time, as a part of the proof. That is about half of the 7 ms that it adds, and was not changed.

## 6,000 missed rounds

| Idle | Seconds | Limit |
|---|---|---|
| Release: 43 of 64 keypers, no bids, no saved key shares | 12.4, and 13.3 for the proofs | The machine. Each keyper needs 7.7 CPU-seconds, so all of them 10.3 s of its cores |
| Opening: `round stream` on 8 cores, 180,173 bids | 12.5 | The client's 96 CPU-seconds |

Of a round's 16 ms, its 30 pairings take at least 7.5. A profile on the shared cores, with one pairing in a round, gave these other costs:

| Cost | ms | Why it stays |
|---|---|---|
| The release | 1.5 | The window advances one round at a time, so batches are small. Waiting for larger ones would gain about 6%, for another timer |
| The reference pairing | 1.0 | It confirms the kernel's results |
| The round key's lines | 0.8 | |
| Ed25519 signatures | About 1 | |

The gateways cannot take the pairings, because checking their values costs as much as 32 of them. So 10 s need 10 such cores.

Both steps ran together only once: four keypers, a period of 20 ms, an outage of 120 s, and all processes on 12 cores while another benchmark filled the other 20.
The last release took 13.3 s and the last opening 27.9 s. The checker reported 37,204 violations, with over a thousand each of `late_release`, `late_opening` and `late_opened_at`. The other kinds, if any, were not recorded.
That run was short of CPU, with five times the live rounds, and says little about the product. `venue-backlog` itself has not run.

### The check of promise 3

The checker allowed a backlog of any length 3 s, although the promise lets it take time in proportion to its length. `venue-backlog` could therefore not pass while it met its own target of 10 s.
A round now has 3 s, or 1 s for each 600 rounds up to it, whichever is longer. Nothing changes for up to 1,800 rounds, or without an outage.
A second reader accepted that on the condition that the promise states the rate. The 12.4 s above fail the old check and the new one.

## An hour's soak

Shared: 4 keypers, 3 registry nodes and 3 gateways, a period of 100 ms, a key change every minute, a `bid_retention` of 4 minutes and 400 bids/s from `bid stream`.
`round stream --consumer` read 36,001 rounds and 941,658 bids. 114 auctions of up to 100 bids opened, and 51 were cancelled.
Other work starved the machine in minutes 1 to 10 and most of 24 to 48. The network then refused 498,000 bids as too late or beyond its rate, and 166 had an unknown outcome. The last ten minutes had neither.

Medians over a role's processes and ten minutes. The heap is sampled after a forced collection.

| Minutes | 11 to 20 | 21 to 30 | 31 to 40 | 41 to 50 | 51 to 60 |
|---|---|---|---|---|---|
| Gateway: RSS / heap, MiB | 368 / 60 | 372 / 65 | 350 / 64 | 379 / 70 | 370 / 59 |
| Registry node | 61 / 10.2 | 62 / 11.2 | 63 / 11.5 | 65 / 12.3 | 65 / 12.2 |
| Keyper | 77 / 32.7 | 77 / 33.1 | 78 / 33.5 | 78 / 33.7 | 77 / 33.5 |
| `round stream`: RSS | 101 | 101 | 101 | 101 | 101 |
| Gateway: goroutines / open files | 544 / 71 | 535 / 72 | 414 / 73 | 506 / 70 | 542 / 70 |
| Gateway: disk, MiB | 319 | 393 | 362 | 374 | 417 |

No process gained goroutines or open files. A registry node's heap grew by 2 MiB. Its sampled profile shows the Raft log's cache, which stops at 8,192 entries,
the names of anchor files, which it keeps for 70 minutes, and the auction log. The samples are too coarse to divide the growth among them, and an hour too short to show its end.

## Bytes written

One gateway had an ext4 file system of its own, on a loop device in memory. It got 80 bids of 64 bytes every 10 ms, and stores 543 bytes for each.

| Shared, in windows of 15 s | Bids/s | Device bytes per stored byte |
|---|---|---|
| The first 75 s | 7,670 to 8,002 | 3.2 to 3.4 |
| The next 105 s | 5,878 to 8,003 | 2.1 to 2.8, and 2.4 in all |

Each bid goes to the Raft log and to its pack. The third copy of the first minute is the zeros that [fill a new log segment](replication-storage.md). The log reuses its segments only once it has its 256 MiB.
Two later windows had one segment's size more, probably another such fill. The device saw 86 to 181 flushes a second. By calculation, each further hundred add up to 0.1.

Afterwards that gateway was killed three times, with 1.4 million bids and a full log. A new bid had its receipt 0.6 to 0.9 s after each start.

## History at two sizes

`BenchmarkHistory` with packs and batches on four idle cores, as in [bid-packs](bid-packs.md). It covers the segment store, with a warm page cache.

| Rounds of 4 bids | 20,000 | 200,000 | A week of 6 million, extrapolated |
|---|---|---|---|
| Files | 72 | 600 | 18,000 |
| Opening the store, ms | 5.5 | 1.4 | Milliseconds |
| Heap after reading every round, MB | 7.1 | 13.7 | Bounded by its caches |
| Lookup of a random bid, ms | 0.19 | 1.9 | 5 |
| Backfill, rounds/s | 14,780 | 13,983 | 7 minutes |
| Expiry of everything, ms | 30 | 380 | 11 s |

The lookup is the one figure that grows. It needs the round's extent from an archive segment of 3.3 MB, and the cache holds 128 segments of all kinds. The extrapolation assumes that a third of the larger run's lookups missed it.

Replacing a gateway under load was not measured again; [backfill](backfill.md) has that for 5 GB. At 20,000 bids/s a week is 6.6 TB, which by calculation takes 15 hours at 1 Gbit/s.
The scrub's 8 MiB/s would need nine days for it, so at that rate some rounds expire without a scrub.

## Auctions

Idle, `BenchmarkAuctions` with 64 keypers: 100 auctions of 10 bids opened after 1,092 ms, all anchored, and had their proofs after 1,214. The round of that trigger opened after 52.
The 10.9 s of [auction-releases](auction-releases.md) were therefore those of its four cores. For each auction a keyper used 2.2 ms of CPU, a registry node 3.7 and a gateway 10.7, with the rounds of those 1.6 s included.
The 64 keypers are two thirds of that, and a backlog costs each 1.3 ms for a round.

Shared, with four keypers, one auction of 100,000 bids opened after 4.9 s, and a round of as many after 6.0.
An idle run with 500,000 had no result: 50 s were too few to seal and submit the round's bids on 20 cores.

## The archive

Shared: `archive run` caught up on 260,440 bids in rounds of about 700, into a directory in memory and without encryption. That took 6.1 s, 35 µs of its CPU and 12 µs of the gateway's for each bid, and 416 MB of memory.
So 20,000 bids/s need 0.7 cores. Those bids shared a pairing in each round. With one for each bid, the archiver needs as many more cores as any other reader.
