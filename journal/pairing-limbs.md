# The limbs of the vector pairing

## Problem

With gnark-crypto alone a bid opens in 0.53 ms, so a round of 5,000 is 2.6 CPU-seconds, and
`make bench-open` shows 2.0x kyber against a target of 8x. The pairings are independent and share the
round key, so one per SIMD lane is the obvious layout. `simd/archsimd` has no 52-bit integer multiply.

## Options

An earlier probe split each limb product exactly into two floats: 8 limbs of 49 bits, with two FMAs
and two additions per limb product. Before building on it I timed instruction mixes in a throwaway
assembly loop on Zen 5. Go emits only `VFMADD213PD`, which overwrites a factor, so each FMA also needs a
register copy.

| Mix, per limb product | Cycles, quiet host | Cycles, busy host | Limb products | Cycles per product |
|---|---|---|---|---|
| 2 copies, 2 FMA, 2 float additions | 1.29 | 2.27 | 64 | 83 / 145 |
| 1 copy, 1 FMA, 1 `VPMULLQ`, 1 integer addition | 1.19 | 1.82 | 49 | 58 / 89 |

The second mix computes a whole column modulo 2^64 in integers, and estimates it in floats. Together
they carry 64 + 53 bits less the rounding errors, which allows 55-bit limbs, so seven are enough. It is
1.4 to 1.6 times faster by this probe, and I built only it.

Wrong guess: I expected `VPMULLQ` and FMA to use partly different pipes. A pair takes 1.08 cycles, so
they share the same two. Shifts, conversions and float additions use the other two, and are nearly free
beside multiplications.

On Intel CPUs `VPMULLQ` is known to be slower. The kernel has not been measured on one.

Counted on paper and not built:

| Option | Why not |
|---|---|
| Hybrid with 8 limbs of 49 bits and Karatsuba on limbs | Its error margin is huge, but the reduction has 64 limb products and additions double. Within 10% of seven limbs, and worse for cyclotomic squaring. |
| 7 limbs of 56 bits | The error of a sum of two operands exceeds 2^63. |
| 14 limbs of 28 bits with `VPMULDQ` | 196 limb products of two instructions. |
| A residue number system | Products are linear in the limbs, but a reduction costs double. Cyclotomic squaring has 8 reductions for 14 products. |

## What 55 bits cost

The error budget of a column is 2^63, which is 256 units of 2^55. A product of balanced limbs uses about
20, and one of two unnormalized sums about 80. So Karatsuba works without carries at one level (Fp2),
and operands are normalized above it. That costs 56 instructions beside the 274 of a product.

2^385 is only 20 times p, so a Montgomery reduction of a sum of more than nine products would grow from
step to step. Every reduction therefore also subtracts the nearest multiple of p, for 18 instructions.
In return there is one invariant for every stored element, and the proof is local to each function.

The reduction multiplies its six low limbs by constants, independently, and takes one Montgomery step
at the end. By instruction latencies, seven sequential steps would have taken about 240 cycles for 66
cycles of work.

The margins are too thin to check by eye, so the generator carries a bound for every integer, and a
bound and a deviation for every float. Random elements never come near those bounds, so the tests put
limbs on them.

## AVX2

AVX2 has no 64-bit multiplication, arithmetic shift or conversion. I lowered those in the same generator
(three `VPMULUDQ` per multiplication, magic constants for the conversions), on four lanes. It passed the
pairing and decoding tests, and took 780 to 803 µs per pairing against gnark-crypto's 655 to 694 µs in
the same run. I dropped it.

The all-float form needs none of those emulations. By instruction count it could be about 1.4 times
faster than gnark-crypto on AVX2, for a second arithmetic and a second proof. It was built later, and is
2.8 times faster: see [pairing-avx2.md](pairing-avx2.md).
