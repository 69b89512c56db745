# Nothing else delays a live round

## Problem

Four things did: readers of old rounds, waiting calls, a backlog, and a round too large for the client's memory.

## Readers and waiters

The gateways' pool was one FIFO, so 12 readers of old rounds raised the live median from 27 ms to 2.5 s. It now runs the
newest live round first, then requests of at most one batch, then the rest in order. Tasks are 8 or 16 pairings, so a live round
has every thread within about 2 ms. At most two reads of old rounds run at once. A replay does not use the client's own cores.

Each waiting stream polled the log every 20 ms, which is why they were limited to 128, and the 129th was refused. Now all
requests for a round share one follower, which starts a minute before the close, and there is no limit of opening's own. The SDK
sends nothing until 30 s before the trigger. It takes that time from the earlier of its clock and the network's trigger.

Rounds of 5,000 bids, five 8-core gateways and 4 keypers on separate machines; 15 rounds each, in this order:

| Beside the live client | p50 | Maximum |
|---|---|---|
| Nothing | 42.8 ms | 48.5 ms |
| 12 readers of old rounds, 39 rounds a second | 45.3 ms | 54.5 ms |
| 10,000 waiting `OpenRound` calls (140 MiB, 0.08 cores) | 42.2 ms | 58.7 ms |
| Nothing | 37.9 ms | 49.0 ms |

The readers cost 6% against the first calm run and 20% against the second, so 10% is not shown. They cycled over 20 rounds,
so most of their keys came from the gateways' shared ones; readers of distinct rounds would load the cores more.
On one shared and busy machine the median went from 11 to 19 ms, since priorities inside one process do not reach the others.

## Backlog

`WaitKey` yielded to an advancing backlog for every round, also for one that was released long before. A one-bid round so took
17 s. Now only the backlog's own rounds yield.

## Memory

The SDK held each sealed bid and its padded plaintext, and the CLI then built the round's JSON in several copies.

- A range of bids arrives as one `bytes` field. One allocation per bid would round 16,591 bytes up to 18,432.
- The plaintext overwrites the ciphertext. GCM clears its output on a wrong tag, so it goes through a pooled buffer.
  `GetSealedBid` encrypts again, which needs 32 bytes of key per bid instead of a second copy.
- A payload up to 256 bytes is copied out, so that a kept price does not pin a 256 KiB buffer.
- The CLI prints bid by bid and collects at 10% growth.

| Peak resident set | The round | a70d850 | Now |
|---|---|---|---|
| SDK, 10,000 × 16 KiB | 158 MiB | 329 MiB | 207 MiB; 233 MiB live |
| `round stream`, the same | 158 MiB | 985 MiB | 216 MiB, of which 27 are the idle process |
| SDK, 94,000 × 16 KiB | 1,487 MiB | | 1,715 and 1,755 MiB |
| `round stream`, the same | 1,487 MiB | | 1,674 MiB |

The bookkeeping is about 400 bytes per bid (computed), so a round of the smallest bids, 463 bytes each, takes twice its size and not 1.3 times.
