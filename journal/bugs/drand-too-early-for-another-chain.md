# `/drand` told a client to wait for a round of another chain

A model that tested the HTTP interface got 425 for a future round under a chain that can never open it.

**Cause.** The round's time was checked before its chain.

**Fix.** A scheduled round of another chain gets 404 first. A round beyond the schedule has no chain yet, and still gets 425, at the cost of one more probe.

**Test.** `drandapi.TestChainsServeOnlyTheirRounds` has the case.
