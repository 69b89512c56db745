# With a slow clock, `bid check` waited for a close that had passed

Found by a model-run tester.

- **How it showed.** With a clock 4 minutes slow, the check of an auction's receipt timed out.
- **Cause.** The command waited for the close by the local clock alone. So did `Auction.CheckInclusion` in a client that had not asked for a trigger yet.
- **Fix.** Both ask for the network's trigger first. The wait is now `Auction.WaitClose`.
- **Options.** None other was tried.
- **Cost.** One status query.
- **Test.** `client.TestSlowClockDoesNotDelayTheCheckOfAClosedAuction`.
