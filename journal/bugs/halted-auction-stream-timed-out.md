# The stream of a halted auction timed out instead of refusing

Found by a model-run tester.

- **How it showed.** With a round trip of 20 ms, more than half of 1,000 lines got `not_sent` after 10 s instead of `auction_halted`. It was a regression of [the fix for stale state](stale-auction-state-refused-bids.md).
- **Cause.** A session places its bids in turn, and each made its own query of the halted auction.
- **Fix.** A bid takes the result of a call that has started after the bid was queued.
- **Options.** [The client's shared query](burst-before-a-close-refetched-the-auction.md) does not help, because these calls are not concurrent. A cache by age would again refuse bids after an acknowledged resumption.
- **Cost.** None.
- **Test.** `client.TestQueuedBidsOfASessionShareTheirQueriesOfAHaltedAuction`.
