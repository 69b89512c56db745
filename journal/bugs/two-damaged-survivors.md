# Two damaged survivors wait for each other, and block the recovery

**Found by** the node simulation: `no_recovery` in seed 10050, at commit 719aa04f.

**How it shows.** Three of five registry nodes were wiped. The fourth had a truncated table in its state, and the fifth a destroyed log entry. Neither could repair the other.
Both advised starting the other members, which all ran. Those advised waiting for the two. Nothing was lost, but the registry never came back.

**Causes.** A replica gives up a lost log entry after 30 s with all voters up, but one that repairs its files sends no status, and so counts as down.
A damaged state is given up only while a majority runs.

**Partly fixed.** After a minute of failed repairs with all members connected, `status` says so and names [the steps](../../docs/guides/recovery.md#no-intact-replica) that end the wait.

**What remains.** The group needs those steps before `admin recover`. The simulation's operator does not know them, so such seeds still fail. Two ideas were rejected without being built:

| Idea | Why not |
|---|---|
| Count every connected voter as up | One that is starting, or whose reads fail for a while, may hold the only copy of the entry |
| Give up a state after a timeout | It may be the newest, and only an operator gives up data that may still exist |

A fix needs a status that a repairing replica sends, and a flag of `admin recover` that gives up a state.

**Tests.** `replication.TestStalledRepairAsksForAnOperatorOnlyWhileAllMembersRun` failed before the new advice, and follows the steps.
`TestTwoDamagedSurvivorsGiveUpAnEntryWithoutACopy` is an expected failure.
