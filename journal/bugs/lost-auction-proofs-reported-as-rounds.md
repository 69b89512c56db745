# Lost proofs of auctions were reported as lost rounds

Found by a model-run tester, which deleted the archive segment with the auctions' proofs at every gateway.

**How it showed.** `status` named "1024 rounds between 2305843009213693953 and 2305843009213694976", and `admin recover` asked to give up their bids. Those keys have no bids, and the proofs are collected again.

**Cause.** The archive stores a lock's attestations under 2⁶¹ plus its number. The messages took every key that is no auction's bid set for a round.

**Fix.** They name those keys as the proofs of auctions, by lock number. If nothing else is lost, `admin recover` says that no bid is given up.

**Test.** `rebuild.TestLostProofsOfAuctionsAreNotDescribedAsRounds`, which failed before.
