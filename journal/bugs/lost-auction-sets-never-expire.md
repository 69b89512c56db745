# Lost and discarded sets of auctions never expired

**Found by** two model-run testers, on real processes.

**How it showed.** The files of a discarded auction outlasted the retention. An opened auction whose file every gateway had lost never expired, and kept `history_complete` false.

**Cause.** Only auctions with an extent were candidates for expiry, and a discard removes the extent. The expiry also read every bid hash, to keep the set's root.

**Fix.** An auction with a marked set is a candidate too. The root comes from the set's anchor, unless the set is marked.

**Cost.** A marked auction without bids now expires like one with bids.

**A second fix.** A lost set that is marked or has no anchor has no known root, and at first still needed `admin recover --discard-lost-rounds`.
The leader now discards it when its retention ends, if every gateway has said that it has no copy and none has a read error. Until then an operator can restore the file.
The gateways then sign a marked, empty root, as after an operator's discard. Committing each root at the close was rejected: it needs a new command, and does not cover a set that is lost while it is open.

**Tests.** `retention.TestAuctionWhoseOnlySetWasDiscardedExpires`, `TestLostSetOfAnAuctionExpiresWithTheRootOfItsAnchor`, `TestLostSetOfAnAuctionExpiresWithoutAnAnchor` and `gateway.TestSetThatEveryGatewayHasLostExpiresWithItsAuction`.
`repair.TestSetIsNotLostWhileAGatewayIsSilent` and `TestSetIsNotLostWhileItsOnlyCopyHasAReadError` each fail without their guard.
