# A gateway that restarted in an outage of the keypers served no proof

**Found by** a model-run tester. The export of a proof that had been exported before the outage timed out.

**Cause.** A proof waits until the keypers have confirmed its attestations. The list of unconfirmed ones was only in memory, so after a start all counted as unconfirmed.

**Fix.** The registry's record has the last entry that the keypers have confirmed. When their calls fail, a restarted gateway rebuilds the list from the later entries of its Raft log.

| Option | Verdict |
|---|---|
| The record has the last round with a confirmed proof | An earlier round can get its proof later, so one number is not enough |
| The record has the first round with unconfirmed attestations, as of an entry | The replica has usually applied a later entry when it stops |
| The replica stores the list | Its state is replicated, and the list differs between replicas |

**Cost.** One field of the record, which older nodes ignore. All proofs still wait if the log no longer has that entry, as after a snapshot or a long outage, or if a recovery has followed it.

**Tests.** `gateway.TestGatewayThatRestartsInAnOutageOfTheKeypersServesTheConfirmedProofs`, `bidlog.TestRelistingLeavesOnlyTheScannedChanges`
