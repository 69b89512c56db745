# The pairing kernel for AVX2

## Problem

Without AVX-512 a bid opened in 700 µs with gnark-crypto, twice kyber's speed, and the open p99 of `peak`
was no better than that of `baseline`. A lowering of the 55-bit form to AVX2 had been slower than
gnark-crypto ([pairing-limbs.md](pairing-limbs.md#avx2)).

All timings are from a 32-core Zen 3 virtual machine at 3.2 GHz, unless they name another.

## Limits

Zen 3 dispatches six instructions per cycle to four 256-bit pipes. Two do FMA, two do float additions,
two multiply integers and all four add them. Go 1.26 has 15 vector registers, folds no load into an AVX2
instruction, and emits only the FMA that overwrites a factor. So copies and loads count as much as
arithmetic.

A throwaway assembly loop timed each form's instruction mix. Cycles are the best of three runs.

| Form | Instructions per limb product | Cycles | Limb products | Cycles per product |
|---|---|---|---|---|
| 14 limbs of 28 bits, `VPMULDQ` | multiplication, addition | 0.62 | 196 | 122 |
| 16 limbs of 24 bits, exact in one FMA | load, FMA | 0.50 | 256 | 128 |
| 8 limbs of 49 bits, both halves added as integers | 2 copies, 2 FMA, 3 additions | 1.76 | 64 | 113 |
| **8 limbs of 49 bits, high halves chained in the FMA** | 2 copies, 2 FMA, 2 additions | 1.01 | 64 | **65** |

Karatsuba helps the narrow forms more, but not by a factor of two, and their sums of products have twice
as many limbs to add. I built only the last form. The third row's loop had one serial integer addition,
so its limit by instruction count, 80 cycles, is the fairer figure.

Counted on paper and not built:

| Option | Why not |
|---|---|
| 10 limbs of 39 bits, with an FMA for the high part and `VPMULLD` for the low 32 bits | 200 operations, no fewer than Karatsuba on 49 bits, plus conversions between lane widths. |
| 8 limbs of 48 bits | Two more bits for sums, but the quotient of a Toom sum reaches about 2^54 and no longer fits a float. |
| A residue number system | Equal in the Miller loop and worse in the cyclotomic squaring. |
| Products in float limbs | Three bits for lazy sums, where the tower needs about ten. |

## Design

- Elements are floats, so a product converts nothing. Products are integers, which have room for lazy sums.
- The bit pattern of a float near 1.5·2^52 is the integer plus a constant. The generator tracks that
  offset for every value, modulo 2^64, and emits one addition where a result needs a certain offset. The
  same offset makes a logical shift serve as an arithmetic one.
- A chain of FMAs is exact up to 16 products of balanced limbs. Karatsuba on limbs inside Karatsuba on Fp2
  reaches exactly that with one product, so limbs must be exactly balanced. The generator starts a new
  chain when the bound requires it, for one more operation.
- The reduction has no Montgomery step. R is 2^343, the seven limbs below it are multiplied by constants,
  and the nearest multiple of p is estimated from the same limbs. One row of products then both shortens
  and centers the result, which stays within 7/8 of p.
- That is a product with a constant matrix, so Winograd's inner product applies: 36 limb products for 64.

The tower formulas and their proof are shared. The Miller loop, final exponentiation and decoding became
generic over the element type, with one interface call per tower operation. That cost the AVX-512 kernel
nothing measurable: the median ratio of 130 alternating samples was 1.002 on Zen 5.

## Each change's own gain

Each row differs from the landed kernel in one way. Times are µs per pairing. "Alone" is the median of
three minima of 24 short samples, and "all cores" lists the medians of the three runs.

| Variant | Instructions: product, reduction | Alone | All cores | Kept |
|---|---|---|---|---|
| Landed | 405, 546 | 235 | 361, 388, 400 | |
| Without Karatsuba on limbs | 444, 546 | 261 | 397, 420, 446 | |
| Without Winograd's inner product | 405, 599 | 243 | 385, 398, 427 | |
| Carry added last, for a shorter dependency chain | same | 236 | 371, 378, 410 | no |
| That, and the quotient in two chains | 405, 554 | 236 | 388, 392, 413 | no |
| Cyclotomic squaring with one shared reduction, for less code | same | 237 | 362, 383, 405 | no |
| Cyclotomic squaring from 12 products for 14 | same | 231 | 372, 372, 412 | no |
| Both of those | same | 229 | 342, 365, 396 | no |
| gnark-crypto | | 622 | 987, 1,044, 1,106 | |

Those samples had 20 batches each. In samples of 150 ms or more, like that of gnark-crypto, the landed
kernel takes 219 µs at best.
Interleaving the columns of a product was tried in those, and took 229 to 237 µs.

Twelve products gain 2 to 3% here. With AVX-512 they were equal on a busy Zen 5 host and 3% slower on a
quiet one, and 5% slower with the shared reduction. I did not keep a second formula for that.

Products could keep their offsets if every call of the reduction passed its own table of constants. A
build that simply omitted the corrections, with wrong results, was 4% faster. By instruction count the
tables would leave under 2%, so I did not build them.

Wrong guesses:

- The earlier estimate for a float form was 1.4 times gnark-crypto. It is 2.8 times.
- I expected the reduction to wait on its carry and quotient chains, and the squaring to overflow the
  4,096-entry operation cache. Changing either gained nothing.

## What the disassembly showed

- An unsigned `ShiftAllRight` by a constant has no immediate form in Go 1.26. The count went through an SSE
  move, which Intel CPUs penalize after AVX. `ShiftRight` by a vector of counts avoids it.
- The compiler merges equal loads between two stores and may schedule the result late. The reduction had
  64 stack accesses in 597 instructions. One deliberate store, and constants held in variables, left none
  in 546. The gain was not timed by itself.
- `archsimd` offers AVX-512 instructions on 256-bit types, and a machine with AVX-512 would run them
  without a sign. A test now lists the methods that the AVX2 file may call.

With the limit of a chain doubled on purpose, `FuzzArithmetic` fails on its first seed.

## Result

A batch of four has 9.1 million instructions, of which 5.2 million are arithmetic. Dispatch limits a
pairing to 119 µs and the pipes to 101 µs, against 219 µs measured.

Three alternating runs each. The second commit also has five changes outside the pairing, to snapshots,
caches, logging and client failover.

| | 18f1e5e | 4c506aa |
|---|---|---|
| `make bench-open`, µs per bid | 703, 705, 695 | 263, 264, 261 |
| Speedup over kyber | 2.0 | 5.4 to 5.5 |
| `peak`, open p99 in ms | 1,000, 884, 1,174 | 320, 367, 352 |
| `peak`, open p50 in ms | 333, 303, 427 | 132, 145, 134 |
| `peak`, acknowledgement p99 in ms | 160, 130, 188 | 72, 66, 60 |
| CPU-seconds that the run waited for its host | 54, 58, 176 | 8, 42, 18 |

No run broke a promise. The package compiles in 1.3 to 1.7 s on two Zen 5 cores, up from 0.6 to 0.8 s.
No Intel CPU was measured.

## Batching without SIMD

gnark-crypto already uses normalized lines and compressed squaring. Its inversions are 6% of a pairing's
profile, which bounds the gain from sharing them across bids. That would need a second final
exponentiation, and would now serve only CPUs without AVX2, so I did not build it.
