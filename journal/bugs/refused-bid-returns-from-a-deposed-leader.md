# A refused bid was in its round after a recovery from a deposed leader

**Found by** a model that checked a record of clients' requests. A leader that was cut off logged a bid. The others closed the round without it, refused it
as too late, and then lost their disks. After a recovery at the former leader the round had the bid. A trader that had sealed the order again had bid twice.

**Cause.** A rebuild committed the survivor's whole log, because it cannot know which entries were acknowledged.

**Fix.** Each confirmation and each announced close tells the registry the first index of the current term. A rebuild drops the survivor's entries of earlier terms from
that index on. Dropping everything after the survivor's commit index would lose acknowledged bids that it holds. The registry's last position alone is too
late a bound, because the replaced entries have lower indexes.

The first version left the starts out of what a registry relearns from the keypers. A model that tested it also wiped the registry, and the bid returned.
A start that 22 keypers hold is now relearned, and a gateway's copy at the keypers has its newest start.

The second version kept only the starts of the last 12 terms. The same model changed the leader 13 times while the deposed one was down, and the bid returned.
A rebuild needs just the first start after the survivor's last term. So the record now also keeps the first starts after the last entry that each voter is known to have synced.
The absent voters share ten, because a log can be some terms ahead of its last report. Keeping every start that a voter has missed would grow without a bound.

The third version had no position of a non-voting or removed gateway. The leader now reports those too, for every gateway that is still a peer, and a removed
voter keeps its last position. They share ten further starts. They are not listed among the voters, whose positions also prove rollbacks and name the members.

A model that read the third version found a shorter way. A gateway reported only its last start, and only with a confirmation or a close. If the registry heard nothing of the term
that replaced the bid, the next start was too late a bound, and two elections sufficed. A gateway now reports its last 12 starts, finds them in its log after a restart,
and as leader also sends them with every periodic report.

**What remains,** by reading. The record is bounded, so it lacks the start if the absent voters, or the other absent gateways, together need more than ten.
It also lacks one for a survivor that was itself restored from a backup, or after 12 elections of which the registry heard nothing. The round is marked in each case.
`witness.TestRecordKeepsTheStartsOfMoreThanTenAbsentGateways` is an expected failure that shows the missing start in the first case.

By reading, a recovery from a disk of an earlier generation brings back that generation's bids, in marked rounds.

**Cost.** Up to 32 small entries in the registry's record, or 44 during a recovery, and one for each gateway without a vote.

**Test.** `recoverytest.TestRecoveryFromADeposedLeaderStoresNoRefusedBid`, `witness.TestRecordKeepsTheStartOfADeposedLeadersSuccessor` and `witness.TestKeypersReturnTheTermStartsThatEnoughOfThemHold` failed before their fixes.
So did `recoverytest.TestRecoveryFromANonVotingGatewayAfterManyElectionsStoresNoRefusedBid`, `TestRecoveryFromARemovedGatewayAfterManyElectionsStoresNoRefusedBid` and `TestRecoveryAfterAnUnreportedTermStoresNoRefusedBid`.
`witness.TestRecordKeepsTheStartThatANonVotingGatewayNeeds` and `replication.TestAppliedTermStartsAreTheLastOnesOfTheGeneration` test the parts.
