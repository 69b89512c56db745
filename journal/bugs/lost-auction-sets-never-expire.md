# Lost and discarded sets of auctions never expired

**Found by** two model-run testers, on real processes.

**How it showed.** The files of a discarded auction outlasted the retention. An opened auction whose file every gateway had lost never expired, and kept `history_complete` false.

**Cause.** Only auctions with an extent were candidates for expiry, and a discard removes the extent. The expiry also read every bid hash, to keep the set's root.

**Fix.** An auction with a marked set is a candidate too. The root comes from the set's anchor, unless the set is marked.

**Cost.** A marked auction without bids now expires like one with bids.

**Still open.** A lost set that is marked or has no anchor expires only after `admin recover --discard-lost-rounds`, which `status` advises.
Its root is unknown, and an automatic discard would replace a signed root without an operator. Committing each root at the close would need a new command.

**Tests.** `retention.TestAuctionWhoseOnlySetWasDiscardedExpires` and `TestLostSetOfAnAuctionExpiresWithTheRootOfItsAnchor`. `TestLostSetOfAnAuctionExpiresWithoutAnAnchor` is an expected failure.
