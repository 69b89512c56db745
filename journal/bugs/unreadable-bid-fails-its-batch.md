# One unreadable bid failed the ID lookup of its whole batch

Found by reading, in the [review of the bid path](../bid-path-review.md), and reproduced in a unit test.

A resubmission makes the lookup read the stored record. If no gateway had an intact copy, the lookup of all names failed, and with it the requests of other traders in that batch.

The store now reports such a name alone. Only the request that has it fails, after its other bids were stored, because neither a receipt nor any refusal would be true for it.

A gateway that looks IDs up at a peer, because its own index is incomplete, at first still failed the batch, after 3 s.
The peer's response now ends with the indexes of its unreadable names. The asking gateway uses such a response only if no other gateway has a complete one,
so a paused peer delays that batch by the call's 500 ms. A gateway of the fifth version refuses the response by its length, and fails the batch as before.

Tests: `TestUnreadableRecordHoldsUpNoOtherBid` and `peerlookup.TestUnreadableRecordAtAPeerHoldsUpNoOtherBid`.
