# A verifier took a reused name for the founding market

**Found by** a tester, on real processes, without a fault.

**Symptom.** A network was founded with a market `bonds`, which was then removed and created again. With `--market bonds`, `verify`, `proof verify` and
`round audit` accepted the removed market's files and refused the current one's. `auction audit` and the archive's readers share that code.

**Cause.** They skipped the lookup whenever the network file already gave an ID. That was meant for the default market and for an ID, but holds for every
name of the genesis too. `credential issue` had the right test.

**Fix.** Both use `isMarketFixed`. The Go SDK's `SelectMarket` is relative to the caller's chain, and now says so.

**Test.** `TestVerifierDoesNotResolveAMarketsNameByTheNetworkFile`, seen to fail.

**Cost.** Offline, a founding market needs its ID or `--rosters`, as the guide already said of every named market.
