# A gateway that restarted in an outage of the keypers served no proof

**Found by** a model-run tester. The export of a proof that had been exported before the outage timed out.

**Cause.** A proof waits until the keypers have confirmed its attestations. The list of unconfirmed ones was only in memory, so after a start all counted as unconfirmed.

**Fix.** The registry's record has the last entry that the keypers have confirmed. When their calls fail, a restarted gateway rebuilds the list from the later entries of its Raft log.

| Option | Verdict |
|---|---|
| The record has the last round with a confirmed proof | An earlier round can get its proof later, so one number is not enough |
| The record has the first round with unconfirmed attestations, as of an entry | The replica has usually applied a later entry when it stops |
| The replica stores the list | Its state is replicated, and the list differs between replicas |

**Cost.** One field of the record, which older nodes ignore.

**A long outage** compacted that entry away after 50,000 later ones. A replica now keeps its log from there as it does for a lagging follower: up to 800,000 entries, which is days of closes, unless its disk is nearly full.
`replication.TestScanVisitsExactlyTheCommandsAfterAnEntryOfTheLog` had that as an expected failure.

**What remains.** All proofs still wait at a gateway that gets a snapshot in the outage, while its peers serve them, or if the keypers fail before they have confirmed an entry of a recovery.
The store's sequence in the record would release every archive segment that has not changed since, but not the newest. That was not built.
`TestScanAfterASnapshotVisitsTheCommandsThatItHasReplaced` is the expected failure.

**Tests.** `gateway.TestGatewayThatRestartsInAnOutageOfTheKeypersServesTheConfirmedProofs`, `bidlog.TestRelistingLeavesOnlyTheScannedChanges`
