# Opening with verified workers

## The problem

Since [a bid can have two outcomes](bugs/two-outcomes-of-a-bid.md), the client computed every pairing while the gateways' cores waited.
With [verifiable values](../docs/design/verified-keys.md) they can work again. This page is about the client's side.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Decrypt before or after the check? | Before, in place | Only 0.7 to 2 ms of checking then follow the last decryption. A wrong key that decrypted a crafted bid is undone by encrypting again. Bids that share a key source wait for the check |
| When is the client a worker? | Always, behind its checks | No refusal or silence of the others can then end an opening. That deleted the duplicates of key requests, and the rules for leaving the client out |
| Small rounds | Local, up to 32 pairings and 16 per thread, at most 128 | The check has about 6 ms of fixed CPU time. The limit is computed, not tuned |
| How long is a liar dropped? | For the life of the `Exchange` | With the earlier minute, it would cost a recomputation every minute |
| Traffic | A gateway's speed is bounded by its measured rate of sealed bids, at 192 bytes a value | The client's first estimate of its own speed also subtracts the check. Neither was measured alone |
| Distant gateways | 32 connections of 64 values, instead of 16 of 256 keys | Six times the bytes have to fit the initial congestion windows. Computed, since the mocks have no such windows. Only a round that needs workers opens them |
| Audits | A check for each batch, at the opener with the fewest batches | The export streams through bounded memory |

A test of a lying opener found that its endpoint had no identity. The client took it for itself, and did not drop it.

## One machine

`peak` with 64 keypers on 32 virtual cores with the AVX2 kernel, alternating, in ms. No run had a violation. The new version includes other changes since c8ecc101.

| | Open p50 | Open p99 | Release p99 | Acknowledgement p99 |
|---|---|---|---|---|
| c8ecc101 | 197, 206, 175 | 517, 640, 630 | 43, 59, 41 | 76, 74, 69 |
| Verified workers | 146, 156, 155 | 477, 429, 506 | 91, 101, 127 | 125, 117, 118 |

The goal was half of the old p99, and the result is three quarters. An earlier pair on a contended host gave 917 and 489.
Releases and acknowledgements have longer tails. The probable cause is that five gateways now start 32 threads each on the same cores; it was not traced.

A trace of six rounds of 14,000 bids, as medians in ms after the trigger:

| Stage | Ends at | Its floor |
|---|---|---|
| Bids fetched and compared with the bid set | About −170 | Before the trigger |
| Round key received | 9 | |
| Round key verified | 12 | About 1 |
| Last value | 378 | 166 on idle cores, at 380 µs a pairing with all cores busy. About 260 beside the nodes, which take 11 to 12 cores |
| Last decryption | 381 | 1, for one batch |
| Check passed, round delivered | 383 | 0.3 |

So pairings take 96% of the time, and the machine has no idle core for the gateways to add.

The client sent 157 requests for 72 parts, so my guess was that duplicated work was the largest gap. One run rotated four policies by round:

| Policy | 4,000 bids, median of 23 or 24 | 14,000 bids, median of 6 | Its requests |
|---|---|---|---|
| A part moves if that gains 2 ms | 152 | 383 | 157 |
| It must also gain the lateness that most workers have shown in this round | 145 | 364 | 134 |
| No part moves, as a bound | 139 | 349 | 72 |
| The client works alone | 141 | 373 | 72 |

Duplicates cost at most 9%. The second policy's gain is within the noise, so it was not kept. The last row shows that the gateways gain nothing on one machine.
The gain over c8ecc101 there comes from the client's own path, which now decodes the points before the trigger.

## The client's CPU

`openingbench` with 15 mock workers, 14,000 bids and AVX-512, on four busy cores that it shared with the mocks: 15.7 to 24.4 µs of process time per bid after the round key, in ten rounds.
That includes reading the answers and up to 448 of the client's own pairings. The round that took none of those had 15.9 µs. The goal was 15.

With three of five mock gateways 80 ms away and the key at 86 ms, the plaintexts took 193 ms at the median and at most 239, and with 1% loss 188 and 211.
Separate machines have not been measured.

## Each interface

Four keypers, five gateways and the client on the 32 AVX2 cores, one run each, in seconds, as c8ecc101 → verified workers.
The Go calls count from the trigger of a live round, and the commands from their start on a released one.

| | 10 bids | 5,000 | 500,000 |
|---|---|---|---|
| `OpenRoundsEarly`, and its `WaitRelease` as in `OpenRounds` | 0.012 → 0.010 | 0.34 → 0.16 | 7.4 → 6.5 |
| `round open` | 0.05 → 0.03 | 0.23 → 0.16 | 8.0 → 7.3 |
| `round stream` with exports | 0.07 → 0.05 | 0.35 → 0.19 | 8.6 → 7.3 |
| `round audit` | 0.04 → 0.02 | 0.47 → 0.37 | 7.3 → 8.6 |
| `round audit` with two openers | 0.02 | 0.22 | 8.8 |

The floor for 500,000 bids is 5.9 s. With openers, the audit's own CPU time was 71 s instead of 228. Why the large audit was slower than before is not known.

The worst gap was the audit of 5,000 bids, whose five batches used five cores. With a batch for each core it takes 0.17 s, in three runs.
