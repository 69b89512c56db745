# The live page called a lost bid stored

Found by a model that tested the evidence. After a recovery had lost a bid for a later round, the page said that it "is stored", and did
not show the round's mark, while the trader could still have sent it again.

For a round that had not opened, the page checked only the receipt's signature. It now looks the bid up as `LookupBid` does, shows the mark, and
tells the trader to submit a missing bid again. It also no longer calls a round anchored by the anchor of lost bids.

Such an answer now needs the gateways' leader and the registry. Without them the page says that the receipt is valid, and retries.

Test: `TestProofsAndTheLivePageShowWhatARecoveryHasLost`.
