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

**Still open.** The returning node wins if a wrong clock gave it the higher terms, the others have no leader, and it has compacted its log beyond their applied index.
It then cannot tell them from restored nodes that have done nothing yet, whose commands it must keep. The three parts that need no clock were the attempt, and pass when any one of
those conditions is missing. Not tried: a list of each term's first index in the replicated state, which would outlast compaction.

**Tests.** In `replication`: `TestVoterThatMissedARestoreJoinsTheRestoredMajority`, `TestRestoredMajorityDoesNotReuseAForgottenTerm`, `TestVoterGivesUpCommandsOfAHigherTermThanTheLeadersEntries`
and `TestDivergedVoterDoesNotCampaignWhileAVoterIsAbsent`. `TestCompactedLogFromAFastClockDoesNotReplaceTheRestoredMajoritysHistory` is an expected failure.
