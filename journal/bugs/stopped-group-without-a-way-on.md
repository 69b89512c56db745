# A stopped group had no way on

**Found by** models that tested recoveries and roster changes. In four cases the advice of `status` was circular.

| How it showed | Cause | Fix |
|---|---|---|
| After dead voters were replaced in the roster, `declare-lost` knew neither their names nor their identities | It looked names up in the latest roster, but a group without a leader cannot change its membership | It resolves a name or an identity among the Raft members, through every roster version, and refuses an ambiguous name |
| One flipped bit in the only survivor's log blocked the recovery, and the others advised `--ignore-unreachable` | The survivor took the voters from its peers' statuses, and wiped peers know none | It falls back on its own state and the roster. No recovery starts, whatever its flags, while a connected member has not reported its replica |
| A market never started if an initial gateway was replaced before its founding | The founding waited for every initial member | It waits for the latest roster's members once an initial one is removed. The keypers' record still prevents a second founding |
| After a restore to before a replacement, the empty successor and the removed gateway called each other unreachable | The successor accepted senders only from the newest membership, which was the removed gateway's own and no longer listed it | An empty replica accepts every connected node until it sees a leader |

**Cost.** A member that runs but never finishes its repair must be stopped before a recovery can ignore it.

**Tests.** `TestReplacedVotersOfAStoppedGroupAreDeclaredLost`, `TestSoleSurvivorGivesUpADamagedEntry`, `TestGroupIsFoundedAfterAnInitialMemberWasReplaced`,
`TestEmptySuccessorSurveysTheMemberThatItHasReplaced`.
