# A named market could fail every large request for proofs

The [final fault check](../final-fault-check.md#five-timeouts) suspected it from two slow answers between regions.

**Cause.** A named market's gateway gave each gateway of the default market 2 s for the whole batch. On a link that needs longer, all of them failed, on every retry.

**Fix.** After each failure it asks for an eighth as many proofs, down to one. `GetProofs` may always return fewer than were requested.
A longer timeout would have let one paused gateway delay the live proofs for as long.

**Cost.** After one silent gateway, a response has at most 32 proofs.

**Test.** `archive.TestRemoteReturnsFewerProofsThanALinkCarriesInTime` fails without the fix. Its first form passed, because the mock answered at its deadline.
