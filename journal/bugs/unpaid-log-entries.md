# Three more kinds of bid entered the log without paying

The first two were left by [an earlier fix](overtaken-bids-were-free.md). The third was found by reading the limiter. Each let one trader make every gateway write far more than its byte rate.

| Bid | Cause | In the test, before | Fix |
|---|---|---|---|
| For a full round | Only the log knew that the round was full, and the bid was refunded | Logged at each of 10 repetitions | The gateway reads the round's size and the trader's reserved bids from its state, and refuses after a catch-up |
| Behind a bid that loses an ID conflict in the log | The successors got `PREDECESSOR_MISSING` and a refund. Two small bids with one ID carried a whole burst | 1,000 logged at a burst of 100 | The payment stays, and covers three repetitions |
| Many copies of one new bid | Copies in flight share a payment, and each was proposed | 60 of 60 logged | Four copies at a time. Further ones wait, and the state then decides them |

**Options.** Charging every `PREDECESSOR_MISSING` would refuse a trader within its rate after an election, when the SDK repeats its bids. Free repetitions without a bound would leave the same bids free for good.
Charging for a full round or for a copy would let whoever holds a bid drain its trader's budget. A further copy gets no `RATE_LIMITED`, because an earlier one may have an unknown outcome.

**Cost.** Two reads of the state for each round of a batch. A trader can still log up to seven times its bytes. A request with over four copies of a bid that the log refuses fails once.

**Tests.** `admission.TestBidsForAFullRoundDoNotEnterTheLog`, `admission.TestSuccessorsOfAConflictingBidPayForTheirEntries` and `admission.TestCopiesOfOneBidEnterTheLogABoundedNumberOfTimes`, each of which failed before.
