# A recovery marked hours of rounds that had no bid

**Found by** a model-run tester. With one bid for every 45th round, 260 times, and one five hours later, a recovery marked 17,939 rounds that were over 30 s from any bid.

**Cause.** A set of reservations had at most 256 ranges, and everything beyond the 256th became one. An auction's key is above all rounds, so one pending auction extended that to the end of the schedule.

**Fix.** Rounds and auctions have 2,048 ranges each. Two ranges of rounds start at least 45 s apart, so a schedule of 25 hours never needs more. Beyond the limit the smallest gaps are filled.

| Option | Verdict |
|---|---|
| Only fill the smallest gaps | Repairs the tester's case, but not 1,000 scattered bids |
| Keep the registry's set short, and intersect it with the keypers' | No larger message, but rolled-back keypers could then remove a mark |
| **A higher limit too** | A report may have 96 KiB instead of 16. While a registry node of wire level 5 is connected, reports have 128 ranges of each kind |

The leader's notices carry the first 256 ranges, because they travel with every append. A gateway confirms the bids for later ones by itself.

**Tests.** `witness.TestADayOfDistantBidsAndManyAuctionsReserveNoOtherRound`, `witness.TestTooManyRangesAreJoinedAcrossTheSmallestGaps`
