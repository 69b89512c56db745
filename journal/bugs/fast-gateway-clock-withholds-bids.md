# A restarted gateway's fast clock made clients withhold timely bids

**How it showed.** In the node simulation, two gateways restarted with clocks 6 s fast. The Go SDK then refused bids for the next two rounds as "already due", before their cutoff.

**Wrong guess.** One of those bids was in its round, so we looked for a copy that the SDK had sent and forgotten. The simulation's own follow-up had submitted it again.

**Cause.** A node's first trigger may be of any age, so the node estimated that from its wall clock, up to a period. Clients take the latest time that any node reports, because an early one could disclose a bid.

| Option | Verdict |
|---|---|
| Clients prefer a node whose trigger is recent | A restarted node with a slow clock looks recent, and would then let a client send a bid after its key |
| Every trigger's age comes from the registry's clocks | Five calls per node and round |
| An estimate above 250 ms is lowered to the upper bound of the registry's clocks | The first fix. The estimate stayed too high for the round trip of that query, and for good if no registry majority answered. Seed 18 of the simulation at e0c91455 showed an age that was 2.2 s too high |
| Repeat a failed query | That seed passed, but only because its events were reordered |
| Omit `trigger_age_ms` until the query has ended | Clients then correct a slow clock only to the period, and could send a bid that much after its key |
| A client drops one answer that two other nodes and its own clock contradict | It needs both SDKs, does not help released clients, and trusts more of the nodes that understate an age |
| **The status keeps the previous trigger until the query has lowered the estimate, and a failed query is repeated** | Chosen. The bound is never early, and a punctual trigger causes no call |

Meanwhile the status equals that of a node whose trigger is still in transit, which clients already had to handle: they skip a node without a trigger, and compare a stale one with others.
So no new way to send a bid after its key arises. The node itself acts on the trigger at once.

**Cost.** A node whose first trigger is late is not ready until a registry majority has answered it, or the next trigger is punctual.

**Test.** `recoverytest.TestStartedGatewayWithAFastClockNeverOverstatesTheAgeOfItsTrigger` gives the gateway a relayed trigger while the registry is down. It failed with the first fix, with an age of a whole period.

**The wait was counted twice.** A model that tested that fix on real processes paused the registry for 9 s of a 20 s period, and restarted gateways with fast clocks meanwhile.
They then reported an age of 19.0 s at a true 10.4 s, and both the new and the released CLI withheld bids that had 7 s left. The bound held for the time of the query, but was stored as the delay at the trigger's arrival.
The time between the two is now subtracted. That alone leaves up to the query's timeout of 2 s, if the registry returns during it, so a query of over 250 ms is repeated once.
The test had allowed an error of half a period. It now also bounds the error after an outage of 3 s, where it saw 3.1 s before this fix.
