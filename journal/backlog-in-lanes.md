# A backlog in vector lanes

## Problem

An hour's outage took 24 s to release, and ten minutes up to 3.4 s with one core per keyper, against the 3 s of promise 3. [release-backlog.md](release-backlog.md) ends
with what was left: every keyper hashes twice, signs once and verifies twice for each round.

## The operations

µs per point in a batch of 64, on a loaded Zen 5, one run each.

| | Without a kernel | AVX2 | AVX-512 |
|---|---|---|---|
| Sign | 248 | 121 | 60 |
| Hash | 169 | 111 | 58 |
| Hash without clearing the cofactor | 72 | 54 | 28 |
| Combine 43 shares, in a batch of 8 | 1,719 | Not measured | 539 |

Clearing the cofactor is linear, so a batch verification clears only its weighted sum. That halves a verifier's hashing, and we did not store the rounds' hashes beside the key shares,
as a prototype had. The lanes of a sum share their scalars. A verification therefore sums eight stripes with one set of weights, and the eight results with another.
An exceptional addition leaves Z = 0, and that lane is computed again by the code for one point.

## The secret in the kernel

A model that had not written the code reviewed it before it landed. It read both ladders, and disassembled the point operations, the blend and their 22 callees for both instruction sets under Go 1.26.
The only branches are stack checks and loops of fixed length, no vector moves to an integer register, and only loop counters index memory. Two steps take variable time, both on blinded values:
the test for Z = 0, and gnark-crypto's inversion of Z, as before. The Go 1.27 code was not read, and no timing was measured.

## Results

`internal/testing/backlogbench`: 43 keypers, 5 registry nodes and 5 gateways share one idle machine with 32 virtual cores and **AVX2 only**, so a keyper has about 0.6 of a core.
No bids. Three alternating runs, in ms from the start of the 43rd keyper. Separate machines were not measured here.

| | 40a1105 | 4653c58 |
|---|---|---|
| 600 rounds | 1,881, 1,657, 1,632 | 1,135, 1,053, 1,160 |
| 600 rounds, 20 s epochs | 1,782, 1,861, 2,124 | 1,398, 1,354, 1,468 |
| 3,600 rounds | 14,580, 14,641, 17,668 | 5,412, 5,309, 5,346 |
| Their proofs | 16,162, 15,984, 18,108 | 7,622, 7,125, 7,102 |
| The median keyper's CPU until their release | 8,310, 8,410, 9,570 | 3,310, 3,320, 3,370 |
| The leading gateway's CPU until their proofs | 28,890, 26,610, 29,590 | 11,800, 10,500, 9,940 |
| A live release, p50 of `release-only` | 26.7, 27.5, 30.1 | 24.7, 26.3, 25.6 |

On a busy machine with AVX-512, single runs took 914, 874 and 3,137 ms. With 20 s epochs the returning keyper has no key shares saved: computing them is a fifth of its CPU time, and the 300 schedule entries a twentieth.

## Each change by itself

The same kind of AVX2 machine, with one change taken out at a time and almost no key shares saved ahead. The host was contended during each first run.

| Without | Rounds | ms | Verdict |
|---|---|---|---|
| Nothing | 3,600 | 7,187, 6,815, 7,112 | |
| Signing and sums in lanes | 3,600 | 10,214, 8,726, 9,296 | Kept |
| The window of 4,096 rounds, instead of 1,024 | 3,600 | 15,947, 10,590, 10,509 | Kept |
| Combining in batches | 3,600 | 10,471, 7,640, 7,100 | Near the noise with four lanes. Kept for the threefold gain of that operation with eight |
| Passes spaced by the backlog's size (e2470bb) | 3,600 | 7,214, 7,214, 6,979 | Removed |
| Nothing | 600 | 2,351, 1,328, 1,288 | |
| Values sent at once, and verified within 25 ms instead of 100 | 600 | 2,754, 1,408, 1,366 | Kept; it deletes a mechanism |
| Scattered requests in one job, spread evenly, and less dial pacing | 600 | 3,439, 1,385, 1,326 | Small here. Kept because it saves hundreds of messages, which cost more between machines |

Not timed alone: key shares an hour ahead, which were 29% of a keyper's profile, and the batches of the SDK and of the archive, which the gateway's row above includes.

We had expected `Flush`, which visits every unfinished round, to need a list of changed rounds. Larger jobs made it rare instead: it is 11% of a keyper's profile, and spacing it further gained nothing.

A trace found what no profile showed. A keyper that does not combine a round asks one member for it: the first live one from a random index. The member after the 21 absent keypers got a third of all those requests.

Batches of 256 would have made one lying value cost 256 pairing checks. A failed batch is now split by sender first.
The archive verified attestations with the cofactorless equation, which [cannot be batched](signature-rule.md), only for the first version's verifiers. It now uses the common rule.
