# `bid check` of an auction's kept bid needed the default market

Found by a model-run tester.

- **How it showed.** While the default market was down, a named market's auction opened, but the check timed out.
- **Cause.** The only public source of an auction's key was its attested proof, which the default market archives.
- **Fix.** `GetAuctionProof` takes `only_release`. If no proof follows the release within 3 s, the evidence has the release beside the auction's history.
- **Options.** Always omitting the proof would lose the opening time, and make all such evidence unreadable for earlier verifiers.
- **Cost.** One request field. Earlier verifiers refuse the evidence that has no proof.
- **Test.** `markettest.TestKeptBidOfAnAuctionIsCheckedWhileTheDefaultMarketIsDown` and `proof.TestKeptBidOpensWithTheReleaseOfItsAuctionAlone`.
