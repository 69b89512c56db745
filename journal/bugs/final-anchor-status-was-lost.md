# A final anchor status can revert to undecided without a mark

**Found by** the node simulation: seed 190 at ee7805b7, and four of 1,000 seeds at 45df69ae (1039, 1650, 1831 and 1853). This was not repeated with real processes.

**How it showed.** A client saw a round as `unanchored` or, in one seed, as `anchored`. At the end every gateway called it `undecided`, and the round had no mark.

**Cause.** Every copy of the decision was destroyed, and the bid set was not. Either both groups were restored to an instant between the close and the decision,
or a registry majority was wiped while the gateways were cut off. The keypers witness a close, but not a decision, and restarted registry nodes cannot deny an earlier round.
No answer is false, and the client's own anchor or denials still verify.

**Still open.** No fix was tried. The keypers would have to store each decision before a client gets it, or a recovery would have to mark rounds whose bids are intact.
The design states this limit for [anchors](../../docs/design/anchors.md#lost-anchors), but calls `unanchored` final.

**Test.** The plan `restore-before-a-decision` of `runner.TestFixedPlansKeepThePromises` is the expected failure.
