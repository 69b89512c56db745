# `archive verify` accepted an archive without one of its auctions

The archive's author named it. Rounds are consecutive, but an auction was there only if the archiver had put it there.

| Option | Verdict |
|---|---|
| Consecutive auction numbers | They follow the creation, so a gap can be an auction that is still pending |
| **Consecutive lock numbers** | Chosen. They follow the opening rounds, and each export already proves its own |
| Archive the whole auction log | Would prove every case, but no call serves the records of other markets, and it is a new part of the format |

All markets share the lock numbers, so the check needs a network that has never had a second market. It cannot show an omission before the first or after the last auction that it sees, nor that of a cancelled one, which has no readable bids.
Those remain the word of a gateway and the archiver.

Test: `archive.TestVerifyFindsAnOmittedOrRepeatedAuction`, in which the omission verified before.

## What an offline verifier cannot show

**An omission after the last auction that it sees.** Take two histories that differ only in whether one more auction was created and opened. The records before that creation are the same in both.
No round's evidence mentions the auction log, and nobody signs that the log has no further record. So a valid archive of the first history is, byte for byte, one of the second without that auction.
The same holds for an auction that stays listed as pending, against a history in which it was postponed. Only a signed statement of the log's head at a round, which the keypers do not make, or a question to the network can tell them apart.

Three partial fixes were designed, and not built:

| Option | Why not |
|---|---|
| Store each pending auction's signed terms, and fail after its latest round | With one market, the next archived lock already shows the omission. With several, the archiver can leave the auction unlisted instead |
| Fail if an auction stays pending for over 90 days, the limit of its terms | An archiver that is behind lists auctions that were created long after its files' rounds. Only a later auction's history bounds the creation, and with one market a later lock already shows the omission |
| Store the other markets' locks as proof of each gap | Needs a call for those records. An archiver could still write the files of an earlier version, which have none, unless `verify` refused every existing archive of such a network |

`archive.TestVerifyFindsAnAuctionThatLeavesTheCursorUnarchived` has the expected failure.
