# `verify` accepted files that contradict each other

Found by a model that tested the evidence with one lying gateway key, and with a recovery that lost a bid. Another model confirmed the case of a reused market name.

| Accepted | Cause | Fix |
|---|---|---|
| A proof of absence with the anchored root and `bid_count: 0` | Only roots were compared, and no leaf was needed to check this one | A round without bids must have the empty root, in both SDKs, and files must agree on the count |
| A receipt beside an export that lacks its bid | Receipts were compared with nothing | Receipts and inclusion proofs are compared with each other and with exports, in any order |
| Proofs that one bid is both in and not in an unsorted tree | The same | The same |
| Files of two markets that have had one name | Each file resolved the name by its own rosters | All files must be of one market ID |

A receipt together with its own proof of absence, as `bid check` saves it, is still valid: it is the evidence of the missing bid.

It costs memory for each receipt, and about 75 bytes per bid for an export that precedes a file of receipts on the command line.

Tests: `TestEmptyRoundHasOnlyTheEmptyRoot`, `TestFilesMustAgreeOnTheBidCount`, `TestReceiptContradictsEvidenceThatLacksItsBid`,
`TestBidIsNotBothPresentAndAbsent`.

**What no verifier can see.** A model that tested the operator's tools saw `verify --market NAME` accept a former market's file alone. That file and the network file
are the same bytes as before the name was reused, when accepting them was right, so no offline check can tell the two cases apart. The market's ID does.

That argument shows only that the file must not resolve the name. So a verifier now fixes the market's ID before it reads a file, and refuses a name that its caller's rosters do not resolve.
That replaced the check that all files are of one market. Demanding an ID or `--rosters` on the command line would have broken every `verify --market NAME`, so without them the command asks the network,
as `credential issue` does. Only a use that is really offline must change. Outdated `--rosters` still mean the market that they list.
`proof.TestNoFileDecidesWhichMarketANameMeans` failed before the fix.
