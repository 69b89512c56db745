# Verifiers refused true evidence

Found by models that tested the evidence, roster changes and the clients.

| Refused | Cause | Fix |
|---|---|---|
| Proof files of a created market | The writer stopped at the roster of the round's epoch, which can be older than the market | It writes the rosters up to the market's creation. An earlier version's file verifies with `--rosters` |
| A `SubmitBids` response for a marked round | No verifier knew `incomplete_rounds` | It is accepted, and named as unsigned |
| `round audit --receipt` with a receipt signed after the export's rosters | The receipt was verified a second time without its own file's rosters | It is verified once, with the rosters of all receipt files |
| Every receipt after a torn line of `bid stream` | The next run continued that line, and the reader stopped at it | The stream ends the line. The reader checks the later lines, and then fails for the torn one |
| A valid receipt at a live page whose gateway had missed a roster change | An unknown roster counted as the viewer's mistake | The answer is 503, which the page retries |
| At the live page, a receipt with a kept bid of 5,000 bytes | The page read at most 16 KiB | It reads 256 KiB |
| TypeScript's `lookupBid` as the first call in a created market | It signed before the market's name was resolved | It signs afterwards |

TypeScript's `verifyReceipt` also reported a changed roster version as a timeout, and other changes as `RangeError` or `TypeError`. Each is now a
`VerificationError`. For a roster version, that takes one node more than the market has gateways.

`verify` also refused a raw `GetProofs` or `GetRound` response, which lacked the epoch's public key and endorsements. In JSON, both now carry those records and the
first 16 roster changes. Protobuf responses, which the SDKs read on the live path, are unchanged. A response of an earlier version, and a release as the CLI or an SDK
prints it, verifies together with the `GetAssignment` response of its round. The cost is a larger JSON response, unless the request sets `omit_schedule`.
The TypeScript SDK and the live page verify only receipts and what was saved with them, so neither reads these responses.

Tests: `TestVerifyReadsRawResponsesAboutRounds`, `TestGetProofsResponseVerifies`, `TestFalseResponseAboutARoundIsRefused`,
`TestProofFileOfACreatedMarketVerifies`, `TestResponseForAMarkedRoundVerifies`, `TestAuditAcceptsAReceiptWithItsOwnRosters`, `TestReceiptsAfterATornLineAreVerified`,
`TestUnknownRosterIsRetryableOnlyWhileTheScheduleCannotSync`, `TestLargeEvidenceOfOneBidIsRead`, and the TypeScript SDK's `evidence.test.js` and `markets.test.js`.
