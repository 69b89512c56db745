# A recovery could change a proof that a survivor held

**Found by** a model that reviewed the exceptions in the promises.

**How it showed.** A former leader had served a proof from its last log entries, and crashed. The newest survivor had lost that record of its archive, and had compacted the former leader's term.
Nobody knew those entries to be committed, so the proof could get other signers, with a mark. [The earlier page](proofs-after-a-recovery.md) argued that no fix exists.

**Cause.** That argument took the disks as given. The newest survivor had applied the very entries in question, and had only forgotten their terms: a compaction or a snapshot drops them with the log.

**Fix.** From format 6 on, the applied state keeps the last index of each of its last 64 terms, and a snapshot carries them. The recovery sends them to the other survivors with the terms of its log.
Each then applies exactly its committed entries, and the salvage takes their records like any others.

**Options.**

| Option | Why not |
|---|---|
| A running hash of the served proofs in the witness record | It can tell that a proof has changed, but not which of many candidates was served, and it is lost with the witnesses |
| The term starts that the witnesses already keep | The list can lack a term. The next known start then also covers replaced entries, which would be applied |

**Cost.** Up to 1 KiB more in each applied batch. The applied state has a new field, which the previous version ignores.

**What remains.** If the survivor's last term ended before the activation of format 6, or over 64 terms ago, the earlier rules apply, with their mark.

**Test.** `replication.TestFormerLeaderAppliesItsLastCommitAfterTheNewestSurvivorHasCompactedItsTerm`
