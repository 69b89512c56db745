# Retention ran while a round could not be opened

Found by models that tested bids and keys on real processes.

## How it showed

With a `bid_retention` of 20 s, a round whose close waited 30 s for a majority of the gateways was "past its retention" seconds after their return,
unopened and unmarked. Full disks on a majority did that to every round of the outage. A gap in the releases, and a restart of the gateways, did it to rounds that had no release yet.

## Cause

- A close named the last released round, and so started the retention at its proposal, although it might commit much later.
- That round could lie beyond a gap in the releases.
- The clock was the closed round, which jumps after an outage. A round that opened a second before a long outage expired at its end.
- Found by reading: a gateway with a full disk deleted what any peer had expired, also a peer of an earlier generation.

## Fix

A close starts the retention only of rounds whose close the proposer has applied, and whose releases it serves without a gap.
The rounds of an outage then open together under one key of the state. `RetentionClock` counts such a key as one round, and
the leader expires a round only if both that clock and the closed round allow it. The second is still needed, because many rounds open per second in a backlog.
Commands are applied as before, so there is no new format. A leader of the previous version still expires by the old rule.

A peer's expiry now carries its fork ID, and that of an earlier generation is ignored. Sending the ID in the request was dropped, because the previous version limits that request to 0 bytes.

A later tester found one more trigger: the gateways took the registry's erasure of an epoch for the opening of its rounds, also while they reached no keyper.
Each erased epoch counted as one round, so it needed a short retention. An erasure now counts only once the gateway holds the release that follows it.

## Cost

Every outage lengthens the retention of all stored bids by its duration. That includes an outage of the keypers, during which older rounds are readable: the state does not tell the two apart.
A new leader scans the opening keys once, which is one per retained round with a long cutoff margin.

## Tests

`TestOutageDoesNotCountTowardTheRetention`, `TestRoundsExpireAfterTheirRetentionInServiceUnderRandomOutages`, `TestServedRoundsEndAtTheFirstGap`,
`TestBidsDoNotExpireWhileTheGatewaysReachNoKeyper` and `TestGatewayWithAFullDiskIgnoresTheExpiryOfAnEarlierGeneration`.
