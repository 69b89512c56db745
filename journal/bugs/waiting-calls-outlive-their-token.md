# Waiting calls outlived their token and their credential

A model that tested access parked `OpenRound` for a later round with a one-second token of the root key, and got that round's bids after the token
had expired. A revocation left such calls waiting until their round.

**Cause.** `Authenticate` dropped the token's expiry, and the checks ran only before a response.

**Fix.** The expiry is kept and checked. One task checks all open reads four times a second, and cancels those whose authority has ended.

A call that outlives its token ends with `unavailable`, not `unauthenticated`. The released Go SDK waits for far rounds with tokens of 10 minutes,
and takes `unauthenticated` from a majority as final. After `unavailable` it signs a new token.

**Cost.** An HTTP client that waits beyond its token's expiry has to repeat the call.

**Test.** `gateway.TestWaitingCallEndsWithItsAuthority` failed before the fix.
