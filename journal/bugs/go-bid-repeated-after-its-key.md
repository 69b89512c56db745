# The Go SDK repeated an unanswered bid after its key

A model that tested the clients found it in the TypeScript SDK, and a test confirmed it in Go.

A bid counted as sent once it was written to a connection. If that connection had been dropped silently and the round became due,
the retry was the first copy that a gateway received. The gateway refused it as late, but could open it.

A bid now counts as sent only once a gateway has answered with a verdict. At first an error counted too, [which was wrong](proxy-errors.md). After the trigger, an inclusion proof
settles an unanswered bid, and the bid is sent for its receipt only if the round holds it.

That costs one query for each such bid. To keep them rare in an election, a request whose bids are all due first waits up to 2 s for its pending copies.
`smoke-faults` and `smoke-recovery` passed once each, without an unknown outcome. It was not measured at peak load.

Tests: `TestUnansweredBidIsNotRepeatedAfterItsKey` and `TestUnansweredBidThatItsRoundHoldsHasItsReceipt`.
