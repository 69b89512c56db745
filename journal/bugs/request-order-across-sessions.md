# A request's bids were reordered across sessions

**Found by** a model-run tester, through the HTTP API.

**How it showed.** Four bids of one trader and request opened as 2, 4, 1, 3 if the second and fourth had no position, and as 1, 3, 2, 4 with two alternating sessions.

**Cause.** The sequencer returned a batch's unordered bids first, and then the others by session.

**Fix.** It merges them in their order of arrival. A bid moves only if its own session requires that: forward, to precede its successor, or back, while its predecessor is outstanding.

Holding the request's later bids behind such a bid was rejected on paper. Two requests can contradict each other, as A2, B1 and B2, A1 do,
and the Go SDK puts independent sessions into one request, so they would wait for each other until the hold's timeout.

**Test.** `admission.TestBidsOfOneRequestKeepTheirOrderAcrossSessions`.
