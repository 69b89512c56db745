# A Node trader's queries for the current round overloaded it in an outage

Found by a model that tested the clients behind nginx. The trader called `findRoundAfter` for each of 50 bids a second.
After all gateways had been paused for 3 s, it got next to no receipt for 9 to 13 s. In a keyper outage of 20 s its receipts stopped in 2 of 5 runs, once with 6,751 descriptors open.

**Cause.** Each call ran its own hedged query. An aborted HTTP/1.1 request closes its connection, so once the hedges started, nearly every request cost a TLS handshake, which caused more hedges.

**Fix.** Calls with similar timeouts share a query (`query-batches.ts`). A call joins only one that has not started, so no answer is older than its call.
That query starts when the preceding one ends, or after 150 ms. The delay doubles with each pending query, up to 1 s or a tenth of the timeout. A query has no timeout, and ends with its last caller.
After the same pause, every bid had its receipt within 2 s.

Joining the pending query is simpler, but its answer can predate the call, and a change of the cutoff margin. When the tester's program did that, 155 bids were too late after the pause.

**Cost.** A call that overlaps another waits for the rest of that query, or for the delay.

Submissions do not collapse in this way, because at most four batches are in flight. The Go SDK uses HTTP/2, and `bid stream` has one query at a time.

Test: `relative-rounds.test.js`. Without the fix, 200 calls made 512 requests to silent nodes in one second, and 1,394 with offset 0.
