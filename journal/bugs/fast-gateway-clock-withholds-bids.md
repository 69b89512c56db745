# A restarted gateway's fast clock made clients withhold timely bids

**How it showed.** In the node simulation, two gateways restarted with clocks 6 s fast. The Go SDK then refused bids for the next two rounds as "already due", before their cutoff.

**Wrong guess.** One of those bids was in its round, so we looked for a copy that the SDK had sent and forgotten. The simulation's own follow-up had submitted it again.

**Cause.** A node's first trigger may be of any age, so the node estimated that from its wall clock, up to a period. Clients take the latest time that any node reports, because an early one could disclose a bid.

| Option | Verdict |
|---|---|
| Clients prefer a node whose trigger is recent | A restarted node with a slow clock looks recent, and would then let a client send a bid after its key |
| Every trigger's age comes from the registry's clocks | Five calls per node and round |
| **An estimate above 250 ms is lowered to the upper bound of the registry's clocks** | Chosen. The bound is never early, and a punctual trigger causes no call |

**Still open.** The estimate is too high for the round trip of that query, and while no registry majority answers; a client keeps what it was told. Seed 18 of the simulation at e0c91455 still shows an age that is 2.2 s too high.
Repeating a failed query made that seed pass, but its trace suggested that the change had only reordered the events, so it was dropped.

**Test.** `recoverytest.TestStartedGatewayWithAFastClockReportsTheTrueAgeOfItsTrigger` failed before, with an age of a whole period.
