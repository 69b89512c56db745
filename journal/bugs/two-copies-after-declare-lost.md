# After `declare-lost`, two of five gateways acknowledged bids

**Found by** a model that tested recoveries.

**How it showed.** Two gateways were declared lost, and a third went down. The other two acknowledged a bid, which was lost with their disks, in a marked round.

**Cause.** The leader removed both lost voters, so the quorum was two of three. The new test showed the same after two dead gateways were replaced by nodes that
had not started, and after a recovery with three of five.

**Fix.** No change of the membership lowers the quorum below a majority of the roster's voters. One of two lost voters stays, which leaves three of four; that still lets
each of the three restart. A wiped voter's new Raft ID is promoted before the old one is removed, if the other order would lower the quorum. A rebuilt group that only
three of five have joined gives an absent gateway a vote under a Raft ID that nobody has.

The first version gave that Raft ID no settings, so after a recovery from nothing no bid expired; a model that tested the fix found that. It now has the gateway's last settings, or else the leader's.

**Cost.** With two of five gone, the group stops while a third is down, as the runbook always said. To go on with two of three, remove the lost nodes from the roster.

**Tests.** `TestFewerThanAMajorityOfTheDesiredVotersAcknowledgeNothing`. `TestDeclareLost` expected three voters, which was the bug, and now expects four to stay.
`TestEveryVoterOfAGroupThatIsRebuiltWithoutDataHasSettings`.
