# An auction that had lost bids opened without a warning

A model that tested the auctions wiped two of three gateways before an auction's close, while the third lacked an acknowledged bid. The recovery marked the closing round.
At the close the registry anchored what was left. `auction open` then printed the other bids, and `auction audit` said `valid` and `anchored`, without `may_be_incomplete`.

Both showed the mark only for a set without an anchor, as if an anchor proved the set complete. It only proves that the set was fixed before the key, and the loss can precede it.
`verify`, `bid check` and the archive showed the mark.

`open`, `export` and `audit` now always warn, and the SDK has `OpenedAuction.ListIncompleteClosingRounds`. Refusing such an auction was rejected:
the exchange could then void it with a recovery, after it has read the bids.
That argument was wrong, and [such an auction is now refused by default](marked-auction-opened-with-status-0.md).

Test: `TestAnchoredAuctionShowsThatARecoveryMayHaveLostBids`.
