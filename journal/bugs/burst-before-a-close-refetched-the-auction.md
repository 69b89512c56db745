# A burst before an auction's close was too late

Found by a model-run tester.

- **How it showed.** Of 4,000 concurrent calls of `Auction.Seal` and `Submit`, 3 s before the close, 2,192 to 3,243 were `too_late`.
- **Cause.** Each call that found the cached version stale made its own hedged `GetAuction`. So did each parsed bid of an auction that the client did not know yet.
- **Fix.** One query per auction runs at a time. A call takes the result of a query that has started after it, or a cached version that refuses nothing and is fresh.
- **Options.** Joining the query in flight is simpler, but its answer may precede a resumption or a postponement that was acknowledged before the call, and would then refuse a valid bid.
- **Cost.** A call can wait for two queries.
- **Test.** `client.TestConcurrentBidsShareTheirQueriesOfTheAuction`.
