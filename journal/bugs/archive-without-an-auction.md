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
