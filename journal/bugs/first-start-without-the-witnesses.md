# A first stream skipped the rounds that the gateways held back for a witness

Found by a model-run tester. The gateways were cut off from the registry, and round 7 with an acknowledged bid could not be opened. A first `round stream` that started in this outage began with round 15.

The gateways still got triggers and releases through the keypers. So the log recorded each round as opened, while the barrier refused to serve it. The same held for a close that the keypers had not confirmed.

A close now records only the openings that its proposer's barrier would have served (`consistency.ReadableRounds`): the registry and the keypers have the round's close, and the registry's state was recent after its release.

| Option | Result |
|---|---|
| Each gateway remembers when its barrier stalled | Lost at a restart, which is a common end of an outage |
| Bound the opening by the witnesses' confirmations alone | Misses a round that closed before the cut, with a long margin, and was released after it |
| Record no opening while the registry's state is stale | On a link with a round trip near 1 s it is always stale, and no round would expire |
| Both confirmations, and an answer of the registry after the release | Chosen. No new format or message |

The retention starts with the recorded opening, so it no longer runs for a round that nobody can read.

Cost: the leader proposes the closes. While it alone reaches no registry majority, or reaches no keypers and no gateway has a reader, the retention of new rounds does not start, and a first stream begins with the first of them.

Test: `gateway.TestRoundThatAWitnessHasNotConfirmedCountsAsUnopened`, which failed before for both witnesses.
