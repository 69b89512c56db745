# A kernel for each CPU, and what is left of the roofline

## Problem

Once [workers compute the pairings again](batch-check.md), their speed bounds the opening time. The AVX-512 kernel had been tuned only on Zen 5.

## The float arithmetic on eight lanes

The AVX-512 kernel multiplies with `VPMULLQ`, which is slow on Intel CPUs. The AVX2 arithmetic uses only FMAs, and the generator can emit it for eight lanes.

| µs per pairing on Zen 5, 300 alternating samples | Minimum | Median |
|---|---|---|
| `avx512` | 67.6 | 83.8 |
| `avx512-float` | 82.7 | 111.9 |
| `avx2` | 156.3 | 201.1 |

On an Intel machine, a prototype of the same generated code took 17% less time than `avx512`. I had no Intel CPU, so that one measurement is all that the choice
rests on. The vendor decides. Timing the kernels at each start would take milliseconds, and the noise of a shared host exceeds their difference.

## Roofline

A chain of dependent multiplications gave the clock, about 3.5 GHz. Zen 5 has four vector pipes, of which two multiply.

| Cycles | Limit by the multiplying pipes | By all four | Measured before | After |
|---|---|---|---|---|
| Product of eight lanes | 53 | 54 | 72 | 72 |
| Reduction of eight lanes | 54 | 63 | 103 to 105 | 95 |
| One pairing | 103,000 | | 236,000 to 239,000 | 229,000 to 234,000 |

Products are 48% of the profile, reductions 30%, and most of the rest is the additions and normalizations between them. The reduction had the largest gap.
It estimated one column after another, each a chain of seven dependent FMAs.

| Order of the reduction's FMAs | Cycles | Kept |
|---|---|---|
| By columns | 103 to 105 | |
| In groups of two to four columns | 99 to 107 | no |
| The top column, then the other six by rows | 96 to 101 | no |
| All seven by rows | 94 to 97 | yes |
| That, and the integer halves interleaved too | 94 to 95, but pairings were up to 2.7% slower | no |

Relative to `avx512-float` in the same samples, a pairing's median fell from 0.779–0.788 to 0.763–0.766, or by 2.3%. Go 1.27 compiled the earlier code to the same speed as 1.26.

I found no larger gain on paper. The final exponentiation is 60% of a pairing. Multiplying `U` by a scalar before the trigger would allow any multiple of its exponent,
but that exponent has 20 times the bits of the seed and the Frobenius map splits it four ways, so five powers of the seed remain. What is missing is a 52-bit integer multiplication, which Go does not expose.

## Decoding few points

A gateway decodes each bid's `U`, often one or two at a time. A batch takes the same time however few lanes it fills, and two points took 240 µs on Intel, against 68 µs for one.

| Kernel | One batch | gnark-crypto, per point | Fewest points for the kernel |
|---|---|---|---|
| `avx512` on Zen 5 | 84 µs | 53 µs | 2, as before |
| `avx2` on Zen 5 | 118 µs | 53 µs | 3 |
| `avx512-float` on Intel | about 200 µs, by estimate | 68 µs | 3 |

A reused encapsulation was decoded for each of its bids. Equal points of one call now share their decoding, and a gateway remembers 16,384 valid points. A hit takes 0.2 µs instead of 53.
