# One unreadable bid failed the ID lookup of its whole batch

Found by reading, in the [review of the bid path](../bid-path-review.md), and reproduced in a unit test.

A resubmission makes the lookup read the stored record. If no gateway had an intact copy, the lookup of all names failed, and with it the requests of other traders in that batch.

The store now reports such a name alone. Only the request that has it fails, after its other bids were stored, because neither a receipt nor any refusal would be true for it.
A gateway that looks IDs up at a peer, because its own index is incomplete, still fails the batch.

Test: `TestUnreadableRecordHoldsUpNoOtherBid`.
