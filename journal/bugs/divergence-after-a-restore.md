# A gateway kept commands that restored voters had forgotten

**Found by** reasoning about the [confirmation](restore-from-recent-copies.md), and then in a test of five replicas. Three commit commands that nobody
acknowledges. Two of them are restored from backups, and go on with the other two while the third is down. When it returns, its committed log contradicts the leader's.

**How it showed.** The first test passed, which was wrong: the replica rejoined 25 times with the same files, until those membership changes had made the
small test log compact. In production that takes hours. Each time, Raft acknowledged entries that the replica did not have. After the
snapshot, its history claimed rounds whose sequences now belonged to other bids.

**Fix.** A replica gives up its files when a leader's append has a later term at an index that it has applied. It compares with the applied position, not
with the log, which may still hold entries that are being replaced. A snapshot cannot show a contradiction, so any snapshot from beyond a fence makes the
history verify its archive and unsettled rounds. A new generation would have done both, but would have ended all credentials after an ordinary power loss.

A model that tested the confirmation found the same loop after `declare-lost`, also in the registry, and got receipts from two of five gateways through it.
The first fix had looked only beyond a fence, which the registry never has.

**Cost.** That verification, for a gateway that misses a restart of its whole group and then needs a snapshot.

**Tests.** `replication.TestReplicaGivesUpCommandsThatRolledBackVotersHaveForgotten`, `TestLostVotersGiveUpTheirCommandsWhenTheyReturn` and `bidlog.TestDistrustedRecordsAreVerifiedAfterASnapshotOfTheSameGeneration`.
