# A repeated salvage declared later, intact rounds lost

Found by a model that tested the fixes of recoveries.

**How it showed.** In a market without bids, the end of the archive was damaged at every gateway. After the salvage, every round opened. Then the registry was down for four seconds, so some
empty rounds got no anchor. Within 30 seconds, every gateway reported those rounds as lost. `round stream` and `GetProofs` stopped at them until `--discard-lost-rounds` marked them for good.

**Cause.** An empty round has no settlement, so a gap without a later settlement may concern every round that has settled since, and each repetition of the salvage examines them all.
`measureRounds` skipped a round with an empty anchor without reporting it as empty, because readers check the anchors themselves. But a substitute holds one range, from the first undecided round
to the last. Two anchored empty rounds thus made every unanchored round between them unknown, although the ID index had shown it to be empty.

**Fix.** `measureRounds` reports those rounds as empty. This is the tester's own patch.

- It calls no further round empty on weaker evidence. Readers already took the anchored ones for empty, and each unanchored one still needs the ID index or an earlier salvage, and no file.
- A round with bids is unaffected. Its intact settlement ends the gap's range; a lost one is measured from the files, or the round stays unknown.
- The search for lost anchors uses the substitutes' sizes and positions, not their range.

**Cost.** None in format or speed. A gateway with the earlier code still writes the wider range when it salvages. Rounds that an operator has already discarded stay marked.
An unanchored empty round between two that are really unknown [stays missing with them](salvage-loses-empty-rounds.md#limits).

**Test.** `backfill.TestSalvageKeepsUnanchoredEmptyRoundsBetweenAnchoredOnes`, in which the damaged round is empty, has bids, or has lost them. All three cases failed before the fix.
