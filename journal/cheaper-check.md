# A cheaper check after the trigger

## Problem

With workers on separate machines, the client's CPU bounded both a closing round and a backlog. In a closing round of 502,000 bids the workers
finished after 1.25 s and the client after 1.97 s. It spent 11.5 µs a bid on the [check](batch-check.md), the key and decryption, and about 6 ms on each round.
The aim was 8 µs a bid and 2 ms a round. [The design page](../docs/design/verified-keys.md) has the new check and its proof.

## The limit

On an Emerald Rapids core with AVX-512, a product of eight lanes takes about 48 ns and a reduction 64 ns. One value of a large round needs:

| Step | Count | Limit in µs | In the closing round, on Zen 5 |
|---|---|---|---|
| Buckets | 5 × (30 products and 12 reductions) | 1.4 | 3.2, of which 0.7 load buckets from other caches |
| Decompression | 54 products and 38 reductions | 0.6 | 1.3 |
| Key | 20 blocks of SHA-256, at 60 ns | 1.2 | 1.4 |
| Decryption | 19 blocks of AES and 26 of GHASH | 0.2 | 0.9, with the dropped AES-GCM below |
| All | | 3.4 | 7.4 |

## Result

`BenchmarkVerifiedRound` on idle EPYC cores, as e475ff4a → 392a425f, with the range of three alternating runs. That commit
still had the dropped AES-GCM, six tests at 14,000 bids, and no shards. Switching AVX-512 off changed nothing, so that CPU probably has only AVX2.

| Threads | Bids | CPU µs per bid | Round key to verdict, ms | Last key to verdict, ms |
|---|---|---|---|---|
| 8 | 1,000 | 52–55 → 25–36 | 8.2–8.7 → 4.0–5.3 | 1.0–1.4 → 1.2–1.4 |
| 8 | 14,000 | 19.5–23.4 → 11.0–14.9 | 41–50 → 21–29 | 0.9–1.0 → 3.0–4.5 |
| 8 | 500,000 | 13.9–17.7 → 8.3–10.3 | 975–1,257 → 528–654 | 1.2–1.5 → 9.7–13.4 |
| 32 | 500,000 | 20.3–22.3 → 10.4–11.9 | 717–802 → 642–736 | 1.0–1.3 → 13.8–19.2 |

## Each change

`BenchmarkVerifiedRound` on three cores of a busy Emerald Rapids machine, in µs of CPU time per bid after the trigger. The versions alternated three times,
and the load of the other cores fell meanwhile. So only large differences count.

| Version | 1,000 bids | 14,000 | 500,000 |
|---|---|---|---|
| e475ff4a | 34.9, 38.1, 22.2 | 17.5, 20.0, 11.6 | 15.4, 18.6, 10.4 |
| One pairing and pooled buckets | 27.9, 32.4, 17.6 | 17.3, 20.0, 11.3 | 17.2, 14.8, 11.3 |
| Also 8, 6 and 5 tests | 30.2, 27.3, 20.3 | 17.9, 15.5, 13.1 | 15.2, 10.8, 10.7 |
| Also vector decompression, and the subgroup check of the signed sums | 25.7, 20.9, 18.6 | 12.1, 10.0, 8.4 | 9.7, 7.3, 7.0 |
| Also queues, shards and a key derivation without an allocation | 24.2, 19.3, 17.9 | 12.8, 10.5, 10.4 | 11.4, 9.0, 7.4 |
| That with eight tests for every size | 25.4, 20.5, 19.9 | 14.0, 11.2, 9.9 | 13.1, 9.3, 8.1 |
| That with 8, 6 and 5 tests, if no bid decrypts | 32.0, 24.5, 24.4 | 20.0, 14.1, 13.8 | 16.7, 10.8, 12.1 |

**One pairing.** Only an error outside GT needs eight separate tests, and a membership test finds it for about a tenth of the cost of a pairing.
The 64-bit weights then find an error in GT with one pairing. This saves about 5 ms a round, and adds about 0.4 ms after the last value.

**Fewer tests.** Once only the whole weight meets the sum in G1, its digits can be chosen after the round's size is known. I first took 12 bits for the limit,
since 4513 is the smallest order, and five such digits are four bits short. But the fold yields the product of all buckets, whose weights are the signs.
Testing that too makes 13 bits sound. The wider buckets miss the cache, so five tests save 0.3 to 1.7 µs instead of three eighths of the multiplications.
At 14,000 bids, six tests saved nothing reliably and made the tail 3 to 4 ms longer, so they start at 16,384.

**Vector decompression.** It takes 1.1 to 1.3 µs with AVX-512 and 1.6 to 2.0 with AVX2, including the bytes for the key and the factors for the buckets.
The scalar code takes 3.2 to 4.1 µs without those. It remains as the second opinion, so a wrongly sealed bid costs about 4 µs more than a valid one.

**Queues and shards.** Every batch needed every test's mutex, so one preempted thread stopped the others: the client's eight threads ran for 7.3 of 16 seconds.
A batch now waits in a queue instead. Five mutexes still held 32 threads with AVX2 to 0.64 to 0.74 s for 500,000 bids, no faster than eight threads.
So a test of wide digits has four shards. They save no CPU time, and measured within 0.5 µs of the queues alone. Their gain on 32 threads has not been measured.

## Dropped

| Option | Numbers | Why not |
|---|---|---|
| AES-GCM of our own for short messages, in 392a425f | 0.35 µs and no allocation, for 0.80 µs and 1,280 bytes. In the benchmark it saved 0.6 to 1.7 µs a bid at 500,000 | A second implementation of a standard cipher, for a gain that no longer bounds a closing round |
| SHA-256 in 16 lanes of AVX-512 | 7.1 to 11.4 µs for 16 messages of 640 bytes, for 10.4 to 12.0 | I expected a third of the time. The probable cause is that the cores' other threads were using the vector units too |
| Buckets for each thread | Computed: 14 MB and 12 ms of merging for each thread of a large round | More than the cache misses cost |
| Four tests of 16 bits | Computed: 100 MB of buckets, and 160 ms to fold them | It saves about as much as it adds |
| The eight sums paired by the kernel | Estimated: 0.6 ms, as the membership tests | It would tie the digits to the sums |

## What stands in the way

- A round still costs about 5 ms: eight folds with their membership tests at 0.36 to 0.47 ms each, the pairing, and the subgroup check of the signed sums.
  A fold takes two multiplications for each bucket, and narrower digits only move that cost to the values. A backlog shares one check between its rounds instead.
- The standard library allocates 1,280 bytes for each AES-GCM key.
- The format fixes the 576 bytes that are hashed, and package `archsimd` has no IFMA instructions, which would shorten every product.
