# TypeScript's `checkAuctionBid` needed the default market

**Found by** a model-run tester, in `bid check` and by the code here.

**How it showed.** With the default market's gateways down, another market's auction opened, but the check of its bid timed out.

**Cause.** The SDK took the key from the attested proof, which the default market collects. It uses only the key, which verifies by itself.

**Fix.** It sets `only_release`. An earlier gateway ignores that field, and answers with the whole proof.

**Test.** "an auction's bid is checked while the default market is down".
