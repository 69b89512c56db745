# The Go SDK repeats an unanswered bid after its key

Open. A model that tested the clients found it in the TypeScript SDK, and a test confirmed it in Go.

A bid counts as sent once it is written to a connection (`addCopies` in `client/batch.go`). If that connection was dropped silently and the round becomes due,
the retry is the first copy that a gateway receives. The gateway refuses it as late, but can open it.

Test: `TestUnansweredBidIsNotRepeatedAfterItsKey`, an expected failure.
