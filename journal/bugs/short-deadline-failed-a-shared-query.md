# One reader's short deadline delayed everyone's auction bids

**Found by** two model-run testers, independently, with gateways 80 ms from the registry.

**How it showed.** An anonymous client polled `GetAuction` with a timeout of 50 to 70 ms. Other clients' auction bids then took up to 8 s, while those for rounds took 0.3 s.

**Cause.** All callers share one query of the registry, which ran under the context of whichever caller had started it. That caller's deadline failed every waiter.

**Fix.** The query runs under its own timeout.

**Test.** `auctionlog.TestReadOutlastsTheCallerThatStartedItsQuery`.
