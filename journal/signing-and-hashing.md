# Cheaper hashing and signing in G2

## Problem

In a backlog, the keyper whose return ends the outage hashes, signs and verifies twice for each round, and nothing can finish before it does. That was 2.5 ms a round, or 1.5 s for 600 rounds on
an idle core and about twice that on a busy machine.

| Operation | Before, µs | After, µs | Change |
|---|---|---|---|
| Hash to G2 | 472 | 233 | Our own map to the curve |
| Sign | 489 | 304 | One blinded ladder instead of two multiplications |
| Parse and verify one value in a batch of 32 | 276 | 219 | Weights of 64 bits instead of 128 |

Single runs of `go test ./internal/threshold ./internal/release -run none -bench 'Step|Operations'`. The last two were measured on a slower machine state, in which a hash took 288 µs, and before
the ladder gained one addition.

## Hashing

gnark-crypto follows the constant-time form of RFC 9380, whose square root is a 762-bit power in Fp2. Two of them were 60% of a hash. Its own `E2.Sqrt` needs only two powers in Fp.
Round numbers and releases are public, so the plain form of the map will do: 25 lines, with the library's field, isogeny and cofactor clearing. The checker still hashes with the library, so every
scenario compares the two.

## Signing

The secret share was split into two uniform halves, and each went through the library's four-dimensional multiplication, which branches and indexes on its scalar. Costs are in Fp multiplications.

| Option | Cost | Verdict |
|---|---|---|
| Two multiplications, as before | 8,150 | |
| Both halves in one pass with shared doublings | 4,500 | Rejected: the accumulator then follows the sum of the halves, which is the secret |
| One split for a whole batch, in affine coordinates | 4,300 | Rejected: it repeats each half 64 times for an observer |
| A 64-bit multiplicative mask | 6,050 | Little gain for a weaker mask |
| Adding a random multiple of the group order | 3,900 | Rejected: the order is z⁴ − z² + 1, so a short multiple leaves digits unmasked |
| A random lattice vector added to the four digits, then a regular ladder | 4,600 | Chosen |
| The batch pairing's SIMD lanes | | Excluded: that path sees only public values |

The masks have 32 bits each, because z has zeros in bits 17 to 47 and a shorter mask would leave some of a digit's bits unmasked. The ladder runs the same operations for every secret and reads its whole
table, which the library's multiplication does not. The first version fixed five of the mask bits, and the review found that this let the secret bias three columns.

## Verification

Weights of 64 bits let one forged batch in 2⁶⁴ through. They are drawn after the values have arrived, so there is no offline search, and each failed try costs its sender a back-off.
Sending values uncompressed would save 55 µs more, but old nodes could not read them. Subgroup checks cannot be batched: the cofactor has the factor 13.
