# Refusals from before a round's turn ended `OpenRounds`

**How it showed.** `client.TestRoundThatWasRefusedAheadOfItsTurnIsRequestedAgain` failed once in CI, and in none of 40 repeats. The sequence ended with `unauthenticated`, although the gateways had recovered.

**Cause.** An error was final if the round was the oldest when its attempt *ended*. That attempt could have collected its refusals earlier, while the caller handled the previous round.

**Fix.** An error is final only if the attempt also *began* in the round's turn. A true refusal costs one more attempt.

**Test.** `client.TestRefusalThatArrivesInTheRoundsTurnDoesNotEndTheSequence` delays the refusals, and failed in 5 of 5 runs before the fix.
