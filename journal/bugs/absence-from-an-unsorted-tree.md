# An anchored, unsorted tree proved a present bid absent

Found by a model in the [second security review](../second-security-review.md). Registry nodes countersign a root without seeing its leaves. If a lying
gateway does not sort them, two neighbours "prove" the absence of a bid that is elsewhere in the tree, and `verify --require-anchor` accepted that.

Two leaves cannot show that the others are sorted, so the verifier needs all of them:

- A finding now says whether an absence `assumes_sorted_leaves`, and the text says that only a gateway vouches for it.
- `--require-anchor` refuses such an absence, unless an export or another proof of the round has all leaves.
- Under that flag, `bid check` and `bid inclusion` fetch the round's hashes with the new call `GetBidHashes`, and save them once per round.

It costs 67 bytes per bid in that file, and a gateway of this version. An earlier proof of absence still verifies, but needs the export to pass
`--require-anchor`. The TypeScript SDK verifies saved hashes but does not fetch them.

## The default was still unsound

Without the flag, `verify` exited with 0 for that file, and so did every Go and TypeScript verifier. A caller had to know to read a field.

**Fix.** `Inclusion.Verify` itself fails with `ErrUnprovenAbsence`, and every verifier is built on it. A set of files passes if any of them has the round's leaves. That deleted the flag's own tracking.
Both SDKs fetch the hashes with every absence, and keep those of the last round, because a recovery can make thousands of receipts absent from one round.

| Option | Verdict |
|---|---|
| Refuse only in an anchored round | The anchor can be in another file |
| Accept an absence beside its receipt, as the gateway has lied either way | It would still say that the round lacks a bid that it holds |
| A tree whose nodes commit to their key ranges | Proofs stay logarithmic, but it changes every root and anchor. Not built |
| All hashes in each line of `bid check` | 0.9 MB for each absent bid of a round of 14,000. They are printed once per round |

**Cost.** An absence takes 32 bytes of transfer for each bid of its round. One that was saved earlier needs the export, or `--assume-sorted-leaves`.
A submission's own check for a late bid still takes two neighbours: its result is a refusal, for which the gateway is trusted anyway.

Tests: `cli.TestAnchorOfAnUnsortedTreeProvesNoAbsence`, `TestBidInclusionSavesTheHashesThatProveAnAbsence`, `proof.TestAbsenceNeedsAllLeavesInSomeFile`,
and `sdk/typescript/test/absence.test.js`.
