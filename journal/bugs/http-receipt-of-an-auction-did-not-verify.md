# The HTTP API's receipt of an auction's bid did not verify offline

Found by a model-run tester.

- **How it showed.** `verify` reported an invalid signature, and `auction audit --receipt` found no receipt. After a recovery, `bid check --auction` refused the response too.
- **Cause.** The signature covers the auction's identity, which the response lacked. The reader of saved responses did not know `incomplete_auction_verdicts`.
- **Fix.** A receipt has the field `auction_identity`, and the reader accepts the other field as unsigned.
- **Options.** The verifiers could take the identity from another file, but a receipt alone would then still look forged. A response that was saved earlier needs `bid check --auction`, whose output verifies offline.
- **Cost.** 35 bytes in each receipt of an auction.
- **Test.** `gateway.TestRecoveryFromABackupMarksTheAuctionsThatMayHaveLostBids`.
