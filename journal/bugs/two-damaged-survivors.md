# Two damaged survivors wait for each other, and block the recovery

**Found by** the node simulation: `no_recovery` in seed 10050, at commit 719aa04f.

**How it shows.** Three of five registry nodes were wiped. The fourth had a truncated table in its state, and the fifth a destroyed log entry. Neither could repair the other.
Both advised starting the other members, which all ran. Those advised waiting for the two. Nothing was lost, but the registry never came back.

**Causes.** A replica gives up a lost log entry after 30 s with all voters up, but one that repairs its files sends no status, and so counts as down.
A damaged state is given up only while a majority runs.

**Partly fixed.** After a minute of failed repairs with all members connected, `status` says so and names [the steps](../../docs/guides/recovery.md#no-intact-replica) that end the wait.

**The lost log entry.** A replica whose repair has failed three times, and none of whose reads fails, now says so in its answer to a request for entries. It already serves all that it has, so the others count it as up.
After 30 s each gives up its log to `replication/superseded-*`, and `admin recover` works. An older replica does not say so, and counts as down.

| Rejected without being built | Why |
|---|---|
| Count every connected voter as up | One that is starting, or whose reads fail for a while, may hold the only copy of the entry |
| Give up a state after a timeout | It may be the newest, and only an operator gives up data that may still exist |

**What remains.** A replica with an intact log and a state that nobody can complete still needs the steps.

**Tests.** `replication.TestTwoDamagedSurvivorsGiveUpAnEntryWithoutACopy` was an expected failure. `TestStalledRepairAsksForAnOperatorOnlyWhileAllMembersRun` used the same damage, which now heals, so it removes
both states instead. `TestOperatorEndsAStalledRepair` follows the steps.
