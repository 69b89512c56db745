# A live round was served without its anchor

Found by a model that checked a record of HTTP requests under faults. The SDKs ask the registry for a missing anchor, so they never showed it.

For up to 1 s after its trigger, `OpenRound` and `WatchOpening` called a round unanchored, even at a gateway that had served its anchor in an inclusion proof.
`FindAnchor` looked only in memory during that second. A gateway that has missed a countersignature has the anchor only in the log.

It now reads the log then too. So that a damaged archive still delays no live round, that read waits at most 10 ms for a repair, and its failure gives no anchor.
That costs one archive lookup for each live round without an anchor in memory.
A gateway that has neither the countersignatures nor the commit still knows of no anchor, although another gateway may have one.

Test: `TestLiveRoundHasTheAnchorThatOnlyTheLogHolds`.

## The second fix

That last case showed nine times in one record. [A third state](../undecided-rounds.md) ends it: such a gateway says undecided, and asks the registry.
Test: `TestGatewayThatLacksAnAnchorCallsItsRoundUndecidedUntilAClientSubmitsIt`.
