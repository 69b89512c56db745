# `proof submit-anchors` could not submit the anchor of an auction

Found by a model-run tester.

- **How it showed.** It failed with "invalid signature of registry-0" for valid evidence, and submitted no later anchor either.
- **Cause.** The request did not name the auction, so the gateway verified the anchor as a round's. The command also skipped repeats by the round's number alone.
- **Fix.** The command finds the name by the identity, and calls `SubmitAuctionAnchor`.
- **Options.** An inclusion proof alone has neither the name nor the number, so the name comes from the list of auctions. The gateway verifies the anchor against that auction.
- **Cost.** One listing of the market's auctions.
- **Test.** `internal/cli/testdata/tender.txtar`.
