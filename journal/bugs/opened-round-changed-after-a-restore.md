# An opened round had other bids after a restore of both groups

**Found by** a model-run tester. The gateways lost their links to the keypers, and a round opened through the registry's relay with three bids, one of them unacknowledged.
After a restore of the gateways and the registry it opened with two, without a mark.

**Cause.** A bid set or a proof waited 1 s for the keypers, and was then served as if they had confirmed its position.

**Fix.**

- After 300 ms or a failure, the gateway also gives its signed record to the registry nodes, which write it to the keypers. A keyper checks the signature of such an entry, so a registry node cannot supersede a real one.
- If that fails too, the round is unwitnessed. Its responses wait, unless the caller accepts the label. The gateway refuses, not the SDK, so released clients are safe too.
- A proof waits for the keypers without such an option. Nothing promises it by a time.
- An outage must not hold back what was confirmed before. The leader's notices advance each gateway's state without a reader, and the registry's record has the last confirmed close.

| Option | Verdict |
|---|---|
| The registry writes its own copy of the record | Readers would have to trust a second kind of signer, and released ones would ignore it |
| The relay also confirms receipts | It would have to carry the reservations and term starts. Not needed for this bug |
| The Go client carries the record, as it carries a release | It needs a public write at the keypers. Not built, so a round that closes while only the client reaches them needs the option |
| A label that the signature covers | It would outlast the outage in saved evidence |

The first version computed the label before the response had waited, so a caller without the option could see it on a round that was witnessed by then.

**Cost.** One message kind, of wire level 6, and one field of the record. While neither the gateways nor the registry reach 22 keypers, rounds that close do not open by default.
That breaks promise 8, so it is a known issue, with an expected failure in `client.TestRoundOpensIfOnlyTheClientReachesItsRelease`.
It caused three regressions: [during an upgrade](relay-during-an-upgrade.md), [after a restart](restarted-gateway-served-no-proof.md) and [with slow disks](slow-keyper-disks-stopped-openings.md).

**Tests.** `gateway.TestRestoreOfBothGroupsIsDetectedAfterARoundWasServedWithoutLinksToTheKeypers`, `gateway.TestOutageOfTheKeypersHoldsBackOnlyWhatTheyHaveNotConfirmed`,
`quorum.TestKeyperStoresOnlyAGenuineEntryThatARegistryNodeRelays`
