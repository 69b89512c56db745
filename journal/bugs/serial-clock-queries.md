# A round got a late opening time from the clock query of the round before

Found by the [node simulation](../node-simulation.md), as a `late_opened_at` of 1.005 s in one of 113 seeds.

## How it showed

One of three registry nodes was down, and another's clock was 2.4 s fast until 0.7 s before round 43. The keypers' query for round 42 got two answers that disagreed,
and waited its 2 s for a third. Queries ran one after another, so that of round 43 began a second after its release, although two correct clocks were reachable.
Promise 6 allows a late time only without such a majority.

The first guess was that the registry's own samples of the wrong clock had not expired. The keypers read raw clocks, so those do not matter.

## Fix

Queries overlap. The existing rate limit and the timeout bound their number. A slow query that ends after a newer one does not replace that one's record of the dated rounds.

Ending the old query at the next release was rejected: with short periods no query would wait long enough to expose a fast clock.

Test: `releasedriver.TestSlowClockQueryDoesNotDelayTheTimeOfTheNextRelease`.

## A second cause

Another seed had a time that was 5 s late. A query failed within 30 ms, because the registry had just committed a roster, and the release was saved without a time.
The next query succeeded 100 ms later, but the gateways were down. A keyper dated such a release with its latest query whenever it was asked, so the time rose until they returned.
The keyper now keeps the first time that covers the release, in memory.

Test: `releasedriver.TestReleaseThatWasSavedWithoutATimeKeepsThatOfTheNextQuery`.
