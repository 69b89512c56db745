# A TypeScript client with an expired trigger report missed its round

Found by a model that tested the clients. Once a client's report of the trigger was ten minutes old, a burst of 500 to 2,000 bids all ended as too late, on a healthy network.

Each call started its own hedged status query. The calls were meant to wait for a shared one, but its promise was never cleared, and they waited for only a second.
One query now serves all calls, for as long as any of them waits. The fix has no cost. The Go SDK has a semaphore for this.
The fetch of a round's epoch was shared for only a second too. Calls for the same round now wait until it ends.

The same model found that a clock which is fast by under 4 s made `submit` refuse a timely bid in a browser, in the 100 ms before the local trigger time.
The refusal has that lead, but the query that corrects the clock had none. It now has the same, at the cost of one query for such a bid.

Tests: `trigger-queries.test.js`, and "a burst of calls for one round" and "a fast clock refuses no bid" in `failures.test.js`.
