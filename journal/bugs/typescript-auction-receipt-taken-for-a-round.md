# The TypeScript SDK proved an auction's bid absent from the wrong set

**Found by** a model-run tester, from the code. It was then reproduced on a devnet.

**How it showed.** `checkInclusion(parseReceipt(response))` gave `included: false` for a stored bid of an auction, if the response came from the HTTP API. A response for a marked set was refused for its field `incompleteAuctionVerdicts`.

**Cause.** That receipt had no `auctionIdentity`, so the SDK asked about the round with the closing round's number. It never checked the receipt's signature, which binds the auction.

**Fix.** `checkInclusion` verifies a receipt that names no auction: for the round, and then for the auction whose number is the receipt's epoch. If neither fits, it throws a `VerificationError`.
The reader accepts the missing field, and takes an identity that stands beside the receipt, as in a lookup.

**Options.** Letting `verifyReceipt` find the auction too was rejected. It returns nothing, so its caller would take the receipt for that of a round. Its error names the missing field instead.

**Cost.** One Ed25519 verification for each `checkInclusion` of a round's receipt.

**Test.** "a receipt without its auction's identity is never taken for that of a round".
