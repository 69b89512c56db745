# An anchored round was denied after a restore of both groups

The node simulation reported `anchor_status_changed`. The keypers were cut off. A round closed and was anchored, and a client got the anchor before the trigger.
The registry and the gateways were then restored to just before that close. No bid was lost and the keypers had heard nothing, so no witness saw the restore.
The gateways closed the round again, after its trigger, and the registry denied it.

**Cause.** An [inquiry](../undecided-rounds.md) took one gateway's late close as proof that the round had never been offered. That holds only for a log that was not rolled back.

## Options

Every disk, the keypers' too, is the same as after a plain outage of both groups. So either such an outage leaves its rounds undecided, or no client may get an anchor that the keypers have not heard of.

| Option | Verdict |
|---|---|
| The keypers testify in the inquiry | By itself unsound: a partitioned keyper and one whose peers are down have heard the same |
| Show no anchor until the keypers have confirmed the close | The registry must withhold its countersignatures too. If it takes the gateways' word, they can hide an anchor after reading the round. So it would need a register of its own at the keypers, which still forgets the last second in a power loss. Not built |
| Also show it once the key is released | The inquiry then needs a lower bound of the release's time, and the keypers keep none |
| Offer a round only while the keypers have confirmed a recent close | Sound and small, but an outage of the keypers would cost anchors, and with them the protection of the bids that wait for its end |
| **A late close counts only from a majority of gateways that have kept their logs** | Chosen. It costs no anchor, changes no message, and touches only the inquiry |

## Fix

A gateway states a late close only if its replica has been running since before the round's cutoff without a truncation of its log. Otherwise it states the margin.
The registry needs that statement from a majority of the voters, which shares a member with any majority that committed an earlier close.

Two smaller versions fail on paper. One running gateway is too little: the others can have closed the round without it. A running majority is too little
without the rule about truncation: its one holder of the first close can have that entry replaced by the restored voters' new leader.

**Cost.** After an outage in which majorities of both groups restart, its rounds stay undecided. They were unanchored before. `TestRoundsOfAnOutageAreDecidedAfterwards` expected that, and now has a case on each side of the rule.
An operator knows whether a disk was restored, so a command could decide those rounds. It was not built.

A gateway of the previous version states every late close, and a registry node of that version accepts a single statement. The fix is complete once both groups are upgraded.

## Tests

`TestRestoreOfBothGroupsDeniesNoRoundWhoseAnchorAClientHas` got `unanchored` before the fix. `TestLateCloseNeedsTheStatementsOfAMajorityOfTheVoters` and
`TestAppendOnlyDurationRestartsAtATruncationAndAtAStart` cover the two parts. No test runs the case of the truncated entry on whole nodes.
