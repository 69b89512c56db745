# A final anchor status can revert to undecided without a mark

**Found by** the node simulation: seed 190 at ee7805b7, and four of 1,000 seeds at 45df69ae (1039, 1650, 1831 and 1853). This was not repeated with real processes.

**How it showed.** A client saw a round as `unanchored` or, in one seed, as `anchored`. At the end every gateway called it `undecided`, and the round had no mark.

**Cause.** Every copy of the decision was destroyed, and the bid set was not. Either both groups were restored to an instant between the close and the decision,
or a registry majority was wiped while the gateways were cut off. The keypers witness a close, but not a decision, and restarted registry nodes cannot deny an earlier round.
No answer is false, and the client's own anchor or denials still verify.

**Still open.** The status itself cannot be recomputed. Take one run in which the round's offer arrived in time, and one in which it did not. After the restore, every disk is the same in both,
the keypers' too, so any final answer is false in one of them. A fix must therefore mark the round, or store each decision outside both groups before a client gets it.

**Tried: a mark.** `FindLostAnchors` searched the survivor's last 64 s instead of its last 3 s, and marked each round that the registry could not decide. The plan then passed ten seeds. The change was dropped:

- It failed `recoverytest.TestRecoveryKeepsAnAnchorOrLeavesItsRoundUndecided/forgotten`. That round has all its bids, and a client submits its anchor afterwards. It then was anchored, and for good said that it may lack bids.
- A marked round opens only for a caller that accepts the loss of bids. So a true but weak answer became a refusal with a false cause.
- A wiped registry majority causes no recovery of the gateways, and so no mark.

**Not built: decisions at the keypers.** The SDKs assemble an anchor or denials from the registry's own answers, so the registry would have to withhold its signatures until 22 keypers have synced them.
An outage of the keypers would then cost every anchor, which [was rejected before](anchor-denied-after-a-restore-of-both-groups.md#options).

The design states this limit for [anchors](../../docs/design/anchors.md#lost-anchors), but calls `unanchored` final.

**Test.** The plan `restore-before-a-decision` of `runner.TestFixedPlansKeepThePromises` is the expected failure.
