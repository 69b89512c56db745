# The client in a large round and in a backlog

## Problem

A million bids need 389 ms of pairings on 45 workers, but took over a second. A ten-minute backlog took 16.8 s where the pairings need
about 9. Both had been measured only on separate machines, once, so nobody could try a change.

`internal/testing/openingbench` now runs the real `round stream --early` with `GOMAXPROCS=8` against mock gateways and openers. A mock returns
keys at the speed of 8 cores at 140 µs a pairing, over a shared link of 100 MB/s. The round key comes 15 ms after the trigger. **All figures here are
from those mocks**, on a 32-core AMD EPYC virtual machine. They omit the gateways' own close and disk reads, and any difference between processors.

```sh
go test ./internal/testing/openingbench -bench . -benchtime 1x
```

## A large round

The standard library allocates 1.3 KB per AES-GCM key, so the CLI's `GOGC=10` collected about ten times during a million bids. Each collection
visited three pointers per bid and each small payload. Marking was 42% of the client's CPU time after the key.

Trigger time to the last plaintext, in ms. Old and new ran alternately on a machine that ran nothing else. Its host was busy during the runs marked *.

| Bids, openers | Floor | Before | After |
|---|---|---|---|
| 14,000, 10 (median of 10 rounds) | 31 | 40, 41, 70* | 38, 39, 47* |
| 300,000, 40 | 132 | 308, 250, 880* | 170, 171, 235* |
| 1,000,000, 40 | 404 | 1,120, 874, 1,797* | 430, 424, 456* |

Each change by itself, for a million bids:

| Table of bids | `GOGC=10` | `GOGC=30` (chosen for the CLI) | `GOGC=100` |
|---|---|---|---|
| With pointers | 961, 843, 1,471* | 470, 483, 726* | 1,157, 460, 1,020* |
| Offsets, and small payloads in 4 KiB blocks (chosen) | 595, 1,367*, 830* | 455, 940*, 463* | 423, 742*, 506* |

Either change gives most of the gain. The table helps a Go program too, whose `GOGC` is not ours to set. Its cost is that decryption starts
only when the last bid has been fetched, which matters only if the close is later than the key.

**Printing is not faster.** A million bids are 730 MB of JSON, and the last byte leaves the CLI 0.9 to 1.2 s after the last plaintext. I guessed that
hexadecimal encoding was the limit, and formatted on all cores. That took 810 to 860 ms to a file against 720 to 740 on one core, and 1.3 s to the
benchmark's pipe, so it was dropped. A program that needs such a round sooner uses the SDK.

## A backlog

The client fetched 1 GiB and 512 rounds during an outage, and ten minutes hold 2 GB in 600. Its link then needed longer for the rest than the workers
for all pairings. A profile of a real gateway in a backlog had 83% in key derivation and 4% in reading bids, so there was little to gain there.

| Fetched during the outage | First key to last bid, one run on a busy machine |
|---|---|
| 1 GiB, 512 rounds | 17.3 s |
| 2 GiB, 1,024 rounds (chosen) | 8.8 s, which is the pairings' time on six workers |

To pay for the memory, a round allocates its result only shortly before its turn. Beyond the budget the link is the limit: a replay of 660 MB took
7.5 s where the link needs 6.9. Letting the rounds' fetches see each other's queues changed that by under 2%, and was dropped.

## Which gateway sends the bids

Each request went to the gateway that was predicted to answer first, which is the same one for as long as it keeps up. Before the close, requests
now rotate over all gateways within 40 ms of the best. That excludes other regions, whose links may lose packets.

| Bids per second | Busiest gateway's share, before | After |
|---|---|---|
| 28,000 | 100%, 100%, 39%* | 20% |
| 75,000 | 40%, 41%, 31%* | 21% |
