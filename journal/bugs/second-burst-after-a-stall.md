# A trader exceeded its rate after a stall

A model that checked a record of clients' requests found 15 bids in 0.7 s at a limit of 8 a second.

**Cause.** A bid pays at its arrival, and was refunded in full unless it was stored. If it had waited, the bucket had refilled and the trader had spent that again, so the refund was a second burst.
Reading the limiter showed two more ways to exceed the rate. A proposal with an unknown outcome was refunded, although the log may store it. And the budget of an idle trader was dropped
once it was full, although a queued bid pays at an earlier time.

**Fix.** A refund leaves the buckets as if the bid had never arrived: each later payment records how far the bucket was below its burst, which bounds what is carried past it.
A bid with an unknown outcome stays paid, and a retry at the same gateway within 20 s does not pay again. A budget is dropped once it has been full for 20 s.

Refunding only the part that the bucket has not earned back is simpler. It was rejected on paper, because it would refuse the retries of a trader that has stayed within its rate.

**Cost.** One allocation of 40 bytes for each bid, and one pass over a trader's bids in flight for each batch with a refund. A bid with an unknown outcome counts against the rate even if it was not stored.
It still does not count against the trader's share of the round.

**Tests.** `admission.TestRefundAfterAStallGivesNoSecondBurst`, `TestLimiterDecidesAsIfRefundedBidsHadNeverArrived`, `TestPruningGivesQueuedBidsNoSecondBurst`,
`TestBidWithAnUnknownOutcomePaysOnce` and `TestRetryAfterAnUnknownOutcomeDoesNotPayAgain` failed before the fix.
On separate processes, with the registry paused for 3.5 s across a cutoff, three runs exceeded the limit by 7 or 8 bids before the fix, and none of three after it.
