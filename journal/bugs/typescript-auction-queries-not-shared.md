# Each TypeScript call made its own query for an auction

**Found by** a model-run tester.

**How it showed.** A restarted Node trader submitted 2,000 saved bids of one auction, and all ended with an unknown outcome. Bids that were sealed for a state past its cutoff each made a query too.

**Cause.** Every call ran its own hedged `ListAuctions` and `GetAuction`, and verified the history. The calls delayed each other until they were hedged, which multiplied them.

**Fix.** Calls about one auction share a query, and at most 32 queries about different auctions run at once.

**Options.** Joining a query that is under way is simpler, but its answer may precede the call. It could deny an auction that has just been created, or miss a postponement. A call therefore joins only a query that has not started.

**Cost.** A call may wait for the preceding query: one round trip, or 150 ms to 2 s if that is silent.

**Tests.** "saved bids share the lookup of their auction" (964 requests for 200 bids before) and "bids for a state past its cutoff share the query for the current close".
