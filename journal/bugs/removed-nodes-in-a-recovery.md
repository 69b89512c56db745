# Recoveries lost the data of removed nodes, or waited for them without end

**Found by** two models that tested the fixes of [a recovery without a replaced voter](recovery-without-a-replaced-voter.md). Those fixes caused the rows marked with *.

The common cause: separate conditions decided which removed nodes a survey expects, hears, writes to, and keeps from retirement.

| How it showed | Cause | Fix |
|---|---|---|
| The removed gateway with the only copy was retired while its market was stopped. A recovery without a flag then started from nothing | Only a vote delayed a retirement | A gateway that has seen a lost majority reports every unretired removed gateway as needed, until it joins a working group |
| `--discard-lost-rounds` was advised for rounds that a running removed gateway held | Repairs asked only members | A recovery also reads from removed gateways, and repeats earlier salvages with them |
| A removed registry node with a stale log was elected, and overwrote the intact member that started later* | It was admitted to Raft while a voter of the roster was down | Until then it counts only in a survey, unless it has rebuilt the group |
| The same, if a restored node's membership still listed the removed node | All voters of that membership had answered or were wiped | They also [wait for the roster's voter](removed-voter-and-restored-disk.md) that the membership lacks |
| A recovery failed after its claim* | The claim put the record ahead of every log, so the survey expected more nodes | The check after a claim expects only the removed nodes that answered before it |
| Empty gateways advised a recovery without a flag after the removed source had stopped | The membership that they had adopted from it hid it | Only the memberships of running replicas count |
| A retired gateway blocked the automatic recovery* | A restored gateway keeps every removed one as a peer until a leader reports | One whose last epoch is erased is expected only if the record or a report lists it |
| The advice was circular, or said to start a running removed gateway (partly *) | The survey expected nodes whose statuses it refused, or to which it sent none | A replica without a leader exchanges statuses with the record's voters and, if it is behind the record, with every removed gateway |
| The advice was circular after two replacements in the registry | A node that had applied its own removal counted as an intact voter | It does not count |
| A registry with an uncommitted promotion elected nobody and refused a recovery | The survey counted only the applied membership | It counts a pending one that lacks an intact majority. The first fix counted only wiped voters, and still refused `--ignore-unreachable` if one was down |

**Failed attempts.** Reading from the removed gateways alone still lost the rounds on real processes: an automatic salvage had already given up their settlements.
Refusing a removed registry node altogether while a voter is down would have ended the recovery at that node.
Hearing more gateways at first made a recovery demand the upgrade of a removed one. The version check now omits those that take no part in Raft.

**Cost.** A removed gateway's key can connect for as long as its market awaits a recovery. A recovery that would give up rounds needs `--ignore-unreachable` if a removed,
unretired gateway is down. A registry that restarts during a replacement, with a wiped voter, may wait until the successor runs or is declared lost. No format changes.

The fixes of the first and the seventh row were later [replaced by one rule](removed-gateway-retired-early.md#retired-while-its-market-was-down).

**Tests.** `internal/replication/removed_survey_test.go`, `internal/replication/pending_promotion_test.go` and `internal/gateway/removed_source_test.go`.

## A removed gateway whose read fails

**Found by** a model that tested these fixes. The bug predates them.

**How it shows.** A gateway is replaced while it still runs the previous release. Then two gateways lose their disks, and the third loses its history.
The recovery advises `--discard-lost-rounds` for rounds that the running removed gateway holds. With that flag their bids are lost, in marked rounds.
If the removed gateway is upgraded before that, the recovery copies them.

**Cause.** An automatic salvage has given up the settlements. `AddExtraSources` repeats it with raw reads, which the previous release refuses, and only logs that failure.
Without their settlements, the rounds then count as having no copy.

Any transient failure of a current gateway had the same effect.

**Fix.** `FindLost` itself repeats the salvages, and fails with the gateway's name if it cannot.

**Test.** `backfill.TestRecoveryReportsNoLossAfterATransientFailureOfARemovedGateway`.

## Rounds of a superseded generation

**Found by** a model that tested these fixes. Reading from removed gateways caused it.

**How it shows.** A market is recovered with `--ignore-unreachable` while a removed gateway with newer data is down. That gateway returns.
Then two gateways lose their disks, and the third loses an archive file. After a second recovery with `--discard-lost-rounds`, marked rounds that were already served
have the bid sets from before the first recovery. They stay marked. Without the removed gateway they become empty.

**Cause.** A salvage omits the copies of another generation, but a repair asks every source. `fillSegment` writes the removed gateway's archive records into the hole
before the running hash can refute them, and they stay when the repair fails. The forced salvage then trusts them as its own disk's, and its hash mask makes them verify.

**Fix.** A repair writes no archive record before the running hash has matched. See [verified repair](../verified-repair.md).

**Test.** `backfill.TestSecondRecoveryCopiesNoRoundOfASupersededGeneration`.
A version with whole nodes was dropped: on overloaded cores, its second recovery twice did not return within three minutes. In shorter runs it was waiting in `repairSegment`
behind other repairs of the same archive segment. That delay is not explained further.
