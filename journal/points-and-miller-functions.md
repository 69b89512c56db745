# The client's work on points, and a worker's Miller loop

## Problem

A replay, or a client that starts after an outage, has no time before the trigger. It then pays in full for each bid's `U`: a square root, a subgroup check and the weighted sums of the
[batch check](batch-check.md). That was 46 to 59 µs on the Intel machine below. And the workers' pairings are the hardware's limit for every opening.

Unless a figure names another machine, it is CPU time on three cores of a shared Emerald Rapids virtual machine, whose speed drifts by 40% within seconds.
So ratios are medians of 300 to 1,000 alternating samples in one process. **P** is a product in Fp and **R** a reduction.

## The client's points

Three alternating runs of a round of 3,072 bids, in µs per bid before the trigger:

| | `avx512-float` | `avx2` |
|---|---|---|
| Before | 46.9, 47.4, 55.4 | 76.9, 80.0, 57.4 |
| Signed sums | 15.1, 14.5, 22.0 | 25.7, 23.3, 25.7 |
| And y coordinates from the gateways | 6.9, 6.7, 7.5 | 9.4, 9.5, 11.0 |

Without y coordinates, a round of 64 bids went from 53–57 to 22–29 µs, and one of 14,000 without any kernel from 129 to 72 (one run).
Checking the sums adds about 1 ms to a round. It runs beside the check's pairing, or ahead of the key in an outage.

What remains is 19.5 additions of 12 P and 9 R for each point. At the speed of those primitives that is 3.4 µs, and the sums take 3.9 at best.

### One mechanism for the sums and the subgroup

The subgroup check was two thirds of the decoding, about 1,000 multiplications. A weight is odd, so each of its 64 bits stands for +1 or −1.
The 64 sums with those signs give the weighted sum by Horner's rule, and [they are a subgroup check too](../docs/design/verified-keys.md#why-a-point-outside-g1-fails).

| Option | Multiplications per point | Verdict |
|---|---|---|
| **64 signed sums, one in each lane, from a table for every four points** | 210 | Built. A lookup is a permutation within a register |
| Checking only the weighted sums | 0 more | Unsound: a component of order 3 passes each for a third of its weights |
| Tate pairings for the primes 3 and 11, and weighted sums for the larger ones | 1,400, or about 60 and a fixed 30,000 if those are batched too | Not built: two more mechanisms |
| Tables of five points | 200 | Not built |
| Affine additions with shared inversions | 125 | Not built. Traders repeat a `U`, so table entries can be the identity, and exceptions would depend on the secret signs |

The complete formula with the curve's 3b = 12 failed the generator's overflow proof. 2/12 is a sixth power, so the sums run on an isomorphic curve with 3b = 2.

A verdict for each task would have been simpler, but it costs 64 subgroup checks, which is as much as a task of 64 points had cost. So there is one verdict for the round,
and an invalid point is found late. Only a faulty gateway admits one.

| 3,072 bids, µs per bid before and after the trigger together | Before | Now |
|---|---|---|
| One point outside G1 | 66, 63, 83 | 75, 72, 90 |
| All outside G1 | 144, 149, 182 | 139, 133, 155 |

I first accepted that, because the totals are about equal. But the part after the trigger rose from 16 to 68 µs, nobody is blamed, and the gateway could repeat it in every round.
So the client checks each point as it decodes it for ten minutes after such a find.

An opener no longer checks the subgroup at all, which takes its decoding from 21.8 to 6.8 µs. The client ignores the value of an invalid point, and the round key is public by then.
`DeriveBidKeys` returns keys that nobody verifies, and keeps its check. A gateway decodes nothing at an opening.

### The square root

It is 460 multiplications, and a better addition chain would save 2% of them. But each gateway has stored the y coordinate since admission, so `GetSealedBids` now sends it.
Checking it takes 0.5 µs. A replay of 120,000 bids through `round stream`, with mock gateways:

| Three alternating runs | Without | With |
|---|---|---|
| The client's CPU-seconds, on a fast link | 3.9, 3.8, 3.9 | 3.5, 2.7, 2.9 |
| Seconds to the last plaintext at 25 MB/s | 7.7, 7.4, 8.1 | 8.4, 8.0, 7.3 |

The 48 bytes are 6% of a bid and its value, and a replay that its link limits loses that much. The client asks for none if it has summed the points already, or if more than eight bids share each point.

## The Miller loop

[An earlier attempt](pairing-tuning.md#building-the-last-two-ideas) merged four lines into a polynomial of 45 monomials, and gained 2 to 4%. But most of that polynomial is a product of
vertical lines, which the final exponentiation removes. Without them it has 17 monomials.

| Four steps, without their squarings | P | R |
|---|---|---|
| Four lines | 112 | 64 |
| One polynomial, and one full multiplication | 88 | 24 |

Three or five steps at a time cost more by this count. The loop also needs no inversion of y any more.

| µs per pairing, minimum / median | Before | After | Median ratio |
|---|---|---|---|
| `avx512-float` | 138 / 199 | 126 / 181 | 0.91 |
| `avx512` | 166 / 216 | 151 / 189 | 0.91 |
| `avx2` | 219 / 346 | 199 / 312 | 0.91 |

In the openers' profiles of a closing round on Zen 5, the Miller loop fell from 0.65 to 0.48 times the unchanged final exponentiation. That is 10% of a pairing.

The polynomials take 0.61 ms for each round key, against 0.21 ms for the lines. So a worker gains from about 35 values of a round on, and a smaller round opens up to 0.4 ms later.
In a backlog on separate machines they were 3% of an opener's CPU time. Both forms are now computed on first use, so an empty round pays for neither.
Computing the polynomials in the lanes would save a third of that time, by estimate.

## What did not pay

| Attempt | Gain in that operation | In a pairing |
|---|---|---|
| Toom's 45 P for the Miller loop's full multiplications, instead of 54 | 2 to 7% | under 0.5% |
| Miller squaring from 27 P instead of 30, by remainders modulo w⁸ − 1, with 20 normalizations instead of 44 | 0 to 5%, and 75% more code | 1% |
| Cyclotomic squaring of 3z, which removes the factor 3, with six products for each square in Fp4 and no normalization | 4 to 6% | under 1%, after rescaling |

The last formula came from a search over all products of short linear forms: `2ab = (2a₀a₁ − 2b₀b₁ − 2(a₀ + b₁)(a₁ − b₀), 2a₀a₁ + 2b₀b₁ − 2(a₀ − b₀)(a₁ − b₁))`.
The search also found formulas with five products, but their operands have up to four terms and their results large denominators.
I had expected 18% and 8% from the two squarings. Longer sums cost almost what the saved products did.

| Counted and not built | Why not |
|---|---|
| The β-Weil pairing, which has four Miller loops with shared squarings and no hard part. Scaling the round key would give the same value | About 9,100 P and 4,400 R, the same as now. Its two loops over `U` could be precomputed, which saves a third after the trigger, but takes 25 kB per bid |
| Compression in the lanes | Conversion and compression are 3.3% of an opener's profile on Zen 5, and a fifth of that would remain |
| Inversions shared by 32 points | 1.7% of it, for tasks of twice the length |

## What stands in the way

A pairing now has about 10,000 P and 4,400 R in the `avx512` kernel. By [the cycles of those](pairing-kernel-choice.md#roofline), Zen 5's multipliers need 96,000 cycles, or 27 µs.
The final exponentiation is two thirds of the time, and its 320 squarings are the least that its exponent allows. In the disassembly only 36% of a product's instructions multiply, and 30% of a reduction's.
The others load, convert, add and carry, because Go has 15 vector registers and no 52-bit multiplication.
