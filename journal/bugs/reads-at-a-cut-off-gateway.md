# A cut-off gateway served revoked credentials and unmarked rounds

SECURITY.md listed both as limits, and a model that injected faults under load saw the first just after a paused gateway resumed.
Two others saw it without a fault, at a gateway that had been replaced and so got no more log entries.

**Cause.** A gateway refused credentials only when it knew that it lagged. Without a leader it never did. Likewise, it stopped serving an
obsolete generation only once the registry had told it.

**Fix.** Four times a second a gateway asks for a read index and probes a registry majority (`internal/gateway/consistency/freshness.go`). Each response
about a round needs a probe that started at most a second before the check, and one for a delegated credential needs such a read index too. The
registry answers no probe of an obsolete generation. The age counts from the start of the check, so slow round trips delay a read but cannot starve it.

A round trip before every response would be exact, but would add to each message of a live round.

**Cost.** Without a registry majority a gateway serves no round, root or inclusion proof, and without a leader none to a delegated credential.
Such a call waits up to 5 s and then fails with `unavailable`.

**Test.** `gateway.TestIsolatedGatewayServesNoRound` failed before the fix.
