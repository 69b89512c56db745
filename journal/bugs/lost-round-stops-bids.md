# A round without a whole copy could stop all bids

Known from the [review of the bid path](../bid-path-review.md), and reproduced by deleting a round's file and the ID index at every gateway.

## Cause

Admission checks each bid's ID against all retained ones. If no gateway had a complete ID index, and one retained round had no whole copy, no index could be completed.
No bid was admitted until `admin recover --discard-lost-rounds`.

## Fix

Once every other gateway has answered that it has no copy, a gateway indexes each bid of that round that is intact anywhere. If no peer has a complete index, it then admits bids with its own.
Whatever may concern a bid without a copy still fails as unknown: a submission to the lost round, and a lookup that finds nothing. The round is neither marked nor emptied, so a restored file brings it back.

Marking the round automatically was rejected. The mark is permanent, and would not keep an ID unique either.

## Cost

The ID of a bid of which no gateway has any copy no longer causes `ID_CONFLICT` in another round. That is also so after a discard, but here an operator may still restore the file,
and the trader then has two bids with one ID. Each batch first asks the peers, which costs a round trip. While a gateway is down, bids still wait, because it may have the round.

## Two bids with one ID

A model that checked this cost found a wrong answer in it. After the restore a search stopped at the first bid with the ID, so sending the other again got the final
refusal `ID_CONFLICT`, although that bid opens. A submission now finds the bid of its own round. A lookup names no round, so at first it failed until one of the two expired.

A model that tested the operator's tools found the same refusal before the restore: the search found only the newer bid, and a lost round counted only if it found none.
A bid of a lost round is now unknown unless its own round has a record. The same mistake was in two more places:

- The live page called the lost bid's receipt missing. It now searches by the receipt's round.
- A lookup at a peer named no round, so after the restore a gateway with an incomplete index failed the whole batch. At wire level 4 the request carries the rounds, which costs 8 bytes a bid.

A lookup now returns every bid with the ID: the first as before, and the others as `later_receipts`. Both SDKs and `bid lookup` ask for those. A caller that does not still gets the error, because one receipt would deny the other bid.
A round in the request was rejected, because a trader who has only the ID would still fail. The reuse itself cannot be refused: nobody knows the lost IDs, so that would stop all bids again.
An ID is any 16 bytes, so while the round is lost, every new bid looks the same whether or not that round has its ID. Dropping one of the two after the restore would lose an acknowledged bid,
and ignoring the restored file would lose the round. So no fix both admits bids and keeps each one.

## Tests

`TestLookupReturnsBothBidsOfAnIDThatWasReusedWhileItsRoundWasLost`,
`TestBidOfALostRoundIsNotDeniedAfterItsIDIsUsedAgain`, `TestPeerSelectsTheBidOfTheSubmittedRoundAmongTwoWithOneID`,
`TestBothBidsOfAnIDKeepTheirReceiptsAfterALostRoundIsRestored`, `TestBidsAreAdmittedBesideARoundThatNoGatewayHolds`, `TestIDsOfALostRoundAreKnownAsFarAsAnyGatewayHasItsBids` and `TestGatewaysThatCannotLookUpIDsAreNotReady`.
