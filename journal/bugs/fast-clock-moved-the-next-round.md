# A clock that was always a little fast moved `next`

**Found by** a model that tested the fixes of clock steps with real processes. a511500d has the bug too.

**How it showed.** With a clock 3.5 s ahead, a `next` line that came 2.5 s after the previous one got a round three or four too late.

**Cause.** The guard against sending a bid after its key forgets a small lead after 2 s, because the nodes may only have been slow. `FindNextRound` kept using that guard for the 5 s of its own observation.

**Fix.** If the guard alone would move the round, and its report is older than 2 s, the client asks again, once per call. Other clients make no further query.

**Test.** `client.TestNextRoundDoesNotFollowASlightlyFastClock`, which failed before the fix.
