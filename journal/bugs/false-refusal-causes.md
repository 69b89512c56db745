# Refusals named a false cause

Found by a model that tested bids on real processes, and by an [earlier fault check](../independent-fault-check.md).

| How it showed | Cause | Fix |
|---|---|---|
| A trader at 80% of its rate was refused for its rate after the registry paused for 2.5 s | Bids in flight counted against a token bucket that stayed at its cap until they were stored | A bid pays at its arrival time, and is refunded unless it is stored as new |
| A follower refused with a rate that the exchange had already raised | It caught up, read the new rate and gave the old verdict | The call fails, and its repetition gets the new rate |
| An ID conflict in a closed round was refused as `TOO_LATE` | The gateway had applied that close but not the original bid | It catches up before that refusal |

Admitting the bids after the catch-up, instead of failing the call, was rejected: they could enter the log behind later bids of their request.

## Cost

`TOO_LATE` and `EXPIRED` now take a round trip to the leader, which delays no other bid. Without a leader the call fails instead.
Bids that a paused gateway reads from its sockets all at once still count as a burst.

## Tests

`TestTraderBelowItsRateIsNotLimitedByAStall`, `TestOnlyAStoredBidKeepsItsReservation`, `TestLaggingGatewayDoesNotRefuseWithARateThatWasRaised`
and `TestLaggingGatewayNamesAnIDConflictInAClosedRound`.
