# The cost of a wrongly sealed bid

## Problem

No worker is trusted for `invalid`, so the client checks every bid that its key does not decrypt. It did so with one
reference pairing per bid, about six times the kernel's cost. One trader's 40,000 bids with a single encapsulation were one
pairing if valid and 40,000 if not: 20 s against 0.09 s, for their round and the next.

## Options

| Option | Client's cost per distinct (trader, U) | Verdict |
|---|---|---|
| Reference pairing, once per encapsulation | 870 µs, and 90 to decode | Fixes the shared case only |
| Accept the key if two workers agree | None | Trusts two workers for `invalid` |
| The worker returns its pairing value, and the client checks a random combination | Estimated 40 µs, and a subgroup check in GT that costs about a kernel pairing | No gain; not built |
| The kernel | 124 µs, and 18 to decode | A kernel bug would invalidate a correct bid, since worker and client run the same code |
| **The kernel, checked per batch** | The same, and one reference pairing per 128 | Chosen |

By bilinearity the product of a batch's pairings is the pairing of the sum of its points. gnark-crypto computes that one.
If they differ, it recomputes the whole batch. The check has no random weights, because it guards against a bug and not an adversary.

## Result

Rounds of 40,000 bids on a devnet with three gateways, on one 32-core machine with other load. Single runs, from the trigger.

| | Valid | Wrongly sealed |
|---|---|---|
| One encapsulation | 41 ms | 104 ms |
| One each | 533 ms | 809 ms |

The second pairing is on the client's cores. With many openers it is therefore far more than twice the latency, though
still twice the work: 8 cores check about 40,000 a second (computed). A client built without the kernel is six times slower.

## A bid for two keys

The docs first advised recomputing the winners. A review by a model showed that to be unsound: GCM's tag is affine in the ciphertext,
so a trader can solve for one block and get a bid that is valid under its true key and under one of its choice. A colluding worker
then serves the second key if the trader regrets its price. The bid loses, and is never recomputed.

`RecomputeRound` recomputes all bids instead. It is not the default, because it moves every pairing back to the client's cores, which
is what the workers exist to avoid. A key commitment would need a new bid format, and would still let a worker make an invalid bid valid.
