# An anchored, unsorted tree proved a present bid absent

Found by a model in the [second security review](../second-security-review.md). Registry nodes countersign a root without seeing its leaves. If a lying
gateway does not sort them, two neighbours "prove" the absence of a bid that is elsewhere in the tree, and `verify --require-anchor` accepted that.

Two leaves cannot show that the others are sorted, so the verifier needs all of them:

- A finding now says whether an absence `assumes_sorted_leaves`, and the text says that only a gateway vouches for it.
- `--require-anchor` refuses such an absence, unless an export or another proof of the round has all leaves.
- Under that flag, `bid check` and `bid inclusion` fetch the round's hashes with the new call `GetBidHashes`, and save them once per round.

It costs 67 bytes per bid in that file, and a gateway of this version. An earlier proof of absence still verifies, but needs the export to pass
`--require-anchor`. The TypeScript SDK verifies saved hashes but does not fetch them.

Tests: `TestAnchorOfAnUnsortedTreeProvesNoAbsence`, `TestRequireAnchorSavesTheHashesThatProveAnAbsence`.
