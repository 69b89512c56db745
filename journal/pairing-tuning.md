# Tuning the vector pairing

## Measuring

The virtual machine has no performance counters, and two speeds. On a quiet host the kernel runs at
about 0.075 ns per instruction, and on a busy one at about 0.17, probably because another guest has the
core's second thread. Scalar code slows by less, so the ratio to kyber is 11.5 in the first case and
9.0 in the second. Means told me nothing. I took hundreds of samples of one batch, alternating between
versions and over all cores, and read the minimum and the median.

## Each change's own gain

Microseconds per point, in batches of eight. Each row adds one change to the row above.

| Change | Pairing, min | Pairing, median | Decoding, min | Decoding, median |
|---|---|---|---|---|
| First version | 95.6 | 187 | 17.2 | 26.3 |
| Schedule for 15 registers, and a separate table of float constants | 76.7 | 154 | 10.9 | 16.4 |
| Unroll additions by the shape of their sum, in place of loops over limbs | 76.2 | 154 | 10.8 | 14.8 |
| Cyclotomic squaring from 7 products, its additions fused into the reductions | 73.1 | 140 | 10.7 | 14.7 |
| Toom in the Miller loop: 10 Fp2 products for 12 in a squaring, 8 for 10 by a line | 73.4 | 142 | 10.7 | 14.5 |
| Subtract a column's low half from memory | 71.5 | 143 | 10.6 | 14.9 |
| Order the terms to save copies, and keep four low halves in registers | 71.3 | 143 | 10.4 | 14.2 |

The last three rows are within the noise of this table. Timed by itself, Toom took 5% off the squaring
and 10% off the line multiplication, and the last two changes took a product from 301 instructions to 274.

The first version already had shared lines normalized to a coefficient of 1, lazy reduction,
Karabina's compressed squaring, inversions shared by the lanes, and the top bits of the seed as
7·15 (one multiplication fewer per exponentiation). Their gains were not measured separately.

## What the disassembly showed

- Go 1.26 allocates only `Z0` to `Z14`, although its instruction tables list 32 registers. I had
  planned for 31. The reduction had 146 stack accesses, and the stack is aligned to 8 bytes, so most of
  them straddle two cache lines. Now each product saves its low halves in its own aligned output and
  has none; the reduction has two.
- A load followed by `AsFloat64x8` loses its source position, is scheduled at the top of the function
  and is spilled. That was most of the reduction's spills. A table of `float64` fixed it.
- Otherwise the compiler schedules by source line, so the generator controls the order.
- It stops folding loads into their instruction when the other operand's dependency graph exceeds 100
  nodes. That leaves about 25 extra loads in a reduction of 359 instructions. Splitting the basic block
  with an opaque branch might recover 3%; not tried.
- Indexes are constants and arrays have fixed sizes, so the generated functions have no bounds checks.
- Local arrays would be zeroed on every call and misaligned, so temporaries live in a pooled struct that
  is large enough to start on a page.
- The compiler copies arrays with SSE instructions, which Intel CPUs penalize after AVX-512. Copies are
  vector loops, and `VZEROUPPER` precedes scalar code. The effect has not been measured on Intel.

Code size: on a quiet host, a probe loop ran at 1.2 cycles per limb product up to 4,000 instructions,
1.5 at 5,600 and 1.8 at 16,000. So formulas call a few primitives of 50 to 1,100 instructions instead
of being unrolled. The generated file has 9,800 lines and compiles in 0.5 s on two cores.

## Roofline

A batch has 1.65 million multiplications for two pipes: 32 µs per pairing at 3.2 GHz, against 71 µs
measured. Only a third of the instructions multiply. A product runs at 77% of the multiplication limit
and a reduction at 49%. Interleaving two reductions would hide their latency, but needs the other 16
registers.

## Weighed and not built

| Idea | Estimate | Why not |
|---|---|---|
| One polynomial for four Miller steps, evaluated per point | 6% of opening | It adds about 0.3 ms to every round before the first pairing can start, and a core has only about 125 bids of a round, or 11 ms. |
| Inversions shared by 32 points | 4% (the eight inversions per batch are 5% of the profile) | Tasks would be four times longer, and the last one of a round leaves cores idle for more than that. |
| Fused additions in point doubling | 1% | Five more copies of the reduction, for work that is done before the trigger. |
| Toom in the final exponentiation | under 1% | Its factor of 4 does not vanish there. |
| Squaring only the trace | half the cost of a squaring | Recovering the element needs a cube root. |

## Batches

`BatchSize` was 64 before the kernel existed. It is now the eight lanes: in one run 64 points took 92 µs
each and 8 took 85, and short tasks spread a round more evenly. A batch takes 0.6 to 1.4 ms however few
lanes it fills, and gnark-crypto 0.5 to 0.7 ms per point, so a remainder of one point goes to it.

## Building the last two ideas

Merged lines and shared inversions had been estimated at 9% and 4%. I built both. Each gave gnark-crypto's results, and each was timed alternately with the
present code, 600 to 1,000 times on a loaded machine. Times are minimum / median.

| Change | Before | After | Share of a pairing |
|---|---|---|---|
| Merged lines, Miller loop, AVX-512 | 225 / 333 µs | 213 / 307 µs | 1.8% / 2.7% |
| The same, AVX2 | 266 / 408 µs | 237 / 359 µs | 3.9% / 4.0% |
| The same on AVX-512 without broadcasting the constants, as a bound for precomputed vectors | 230 / 329 µs | 213 / 303 µs | 2.5% / 2.4% |
| Inversions shared by 32 points, three series | 2,500, 2,364, 2,334 µs (minimum) | 2,381, 2,320, 2,310 µs | 1.1 to 4.8% / 3.1 to 6.8% |

- **Merged lines** (commit a8604e5). Four steps become one polynomial of 45 monomials, so 17 factors replace 68 lines. Winograd's inner product halves its
  multiplications and Toom takes three Fp2 products off the full multiplication. That is 93 products and 24 reductions for 112 and 64. The estimate counted only those. The sums
  of Winograd's method fail the generator's proof unless one factor is normalized, and those passes take most of the gain. The polynomials cost 1.6 ms per round and process,
  which is repaid after 500 to 1,100 bids. A gateway or opener has 400 to 800 of an ordinary round.
- **Shared inversions.** Four batches ran as coroutines that met at each inversion, with Montgomery's trick on whole vectors. A task is then 2.3 to 3.7 ms
  instead of 0.6 to 1.0. That is how long a live round waits behind a replayed one, and how uneven a round's end is, so it loses more than it gains below about 500 bids per core.

Neither is kept: together they give 3 to 9% of the pairings in rounds of tens of thousands of bids, and make ordinary rounds slower.
