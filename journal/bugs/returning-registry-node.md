# A registry node that missed a restore of the others took over on its return

**Found by** a model that tested the operator's tools. Four of five registry nodes start from backups and work. The fifth returns on its own disk.

**How it showed.** It depended on the fifth node's term.

| Its term | Effect |
|---|---|
| Higher, and raised soon after the backups | It was elected, and all four gave up their files. Releases stopped at the schedule's end |
| Higher, and raised later | It was elected and could commit nothing. No status named the cause |
| Equal | It became a ready follower with another state, or rejoined endlessly |

**Cause.** The restored nodes used the terms again that they had forgotten. Raft takes the higher term for the newer log, and equal terms for equal entries.
The gateways skip terms above their witness's record, but the registry has no witness. The [check for divergence](divergence-after-a-restore.md) saw only a leader with the higher term.

**Fix.** The first part orders the histories, and the others need no clock.

- A fence without an external witness skips to 1,024 terms per microsecond of the wall clock. The clock is capped at the year 2112, a quarter of the terms.
  If it is behind the terms, its low 16 bits choose the skip, so two histories very likely still differ in their terms.
- A starting replica gives up its files if its log has a later term than a leader that enough witnesses confirm. Only their rollback explains that.
- Statuses carry the applied position. A replica gives up its files if those of a majority contradict its own.
  While a voter is absent, it does not count contradicting peers towards a campaign.
- An append contradicts the applied entries also with a lower term, or with another term than the log has.

The gateways' terms are unchanged. Only the last part applies to them.

**Cost.** The registry's terms have 19 digits, and take 8 more bytes in each message field. Two nodes of each history wait for the fifth, or for `declare-lost`.

**Mixed versions.** The tester saw endless rejoins in mixed runs. A returning node of a8101f2 does that (151 times in 38 s), because it has no check for divergence.
The others keep working, and an upgrade of that node cured it within a second. A returning node of this version joined restored nodes of a8101f2, and of both versions, in four runs of four.
By reading, it cannot if only nodes of a8101f2 were restored and have reached exactly its term, or have no leader.

**After a compaction.** The returning node still won if a wrong clock gave it the higher terms, the others had no leader, and it had compacted its log beyond their applied index.
It could not tell them from restored nodes that have done nothing yet, whose commands it must keep. The applied state now lists the entries before and after each fence,
and snapshots carry that list. The restored nodes' own fence lies in a range of terms that the list shows as skipped, so their applied position contradicts it at any index.

Each listed entry is true by itself, so an older version that drops the list causes no false alarm. Listing every term was rejected, because a burst of elections would displace the fence.
The list is written with every batch, so it keeps 80 fences, or about 2.5 KB.

**Beyond the list.** It first kept only the latest 64, and the returning node won if the fork preceded them all. It now also keeps up to 16 older ones, and drops first those that are no wider than their successor.
While the terms are ahead of the true time, the fast clock's fence is wider than each later one, so it stays. That covers backups from before one jump of a clock.

**Still open.** The returning node wins if it has dropped the fence that skipped the restored nodes' term. That takes a backup from after the clock's jump, a second and larger jump, or a slow clock at the restore.

| Change | Why not |
|---|---|
| Keep the wide fences (built, see above) | A backup from after the wrong clock's fence forks among the narrow ones, and its test still fails. Each skip is random, so an exact answer needs a record of every fence |
| Store every fence under its own key | Replicas of an older version would have another state hash, so it needs a new data format |
| Give up the files whenever a majority precedes the list | That loses the only copy of acknowledged commands if the restored nodes have done nothing yet |

**Tests.** In `replication`: `TestVoterThatMissedARestoreJoinsTheRestoredMajority`, `TestRestoredMajorityDoesNotReuseAForgottenTerm`, `TestVoterGivesUpCommandsOfAHigherTermThanTheLeadersEntries`,
`TestDivergedVoterDoesNotCampaignWhileAVoterIsAbsent`, `TestCompactedLogFromAFastClockDoesNotReplaceTheRestoredMajoritysHistory`,
`TestCompactedLogDoesNotReplaceAHistoryThatForkedBeforeEveryListedFence` and `TestFenceBoundariesAreThoseOfTheLatestFences`.
`TestCompactedLogDoesNotReplaceAHistoryThatForkedAtADroppedFence` is an expected failure.

**Closed by [the witness's term](../registry-witness.md).** Each leader records its term at the keypers, and a fence is above it. If restored nodes elect a leader before they have read the keypers, that leader moves
the group above the term afterwards. The expected failure is now an assertion, with a witness, and `TestRestoredMajorityMovesAboveTheTermOfAWitnessThatItReadsLate` covers the second case.

A term that the keypers never heard of can still win under the old conditions. No client loses anything then, because the new leader imports all that was confirmed.
