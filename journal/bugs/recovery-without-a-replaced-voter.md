# A recovery dropped every bid although a replaced voter held them

**Found by** a model that tested the operator's tools.

**How it showed.** Two gateways of three lost their disks. The third was replaced in the roster, but still voted and held every bid.
In two cases `status` advised `admin recover` at an empty gateway, which needed no flag and started from nothing:

- The replaced gateway was down while the empty ones started.
- It ran, but had been killed during its own recovery, between the claim and the rebuild.

**Cause.** The survey expected answers only from the roster's members and from the voters of a membership that a running replica held.
After a claim, the empty replicas also took the replaced gateway for a peer of an obsolete generation, and sent statuses to such a peer only if
the roster listed it. Without an echo it never counted as running.

**Fix.**

- A peer of any generation gets statuses.
- A survey without a leader expects an answer from each voter in the registry's record. A claim keeps those voters until the new generation reports its own.
- If no reachable replica has data, it expects one from every removed node that is not retired. The registry's group had the same gap and has no such record,
  so there a removed node also counts if it may have joined after the newest reachable membership.
- A replica that has no leader and is behind the record accepts the record's voters. Restored gateways had refused a running voter that joined after their backups.

**Rejected.** The record's voters alone, because a claim cleared them. The list of removed nodes alone, because a gateway that is wiped after the erasure of their epochs does not know it.

**Cost.** A recovery needs `--ignore-unreachable` for a replaced node that is gone for good, until that node has lost its vote or, if no data is left, until it is retired.
A claim's record has the previous voters, with zero positions. No format changes.

**Tests.** `gateway.TestRecoveryWaitsForAReplacedGatewayWithTheOnlyCopy`, `gateway.TestRecoveryOfTheRegistryWaitsForAReplacedNodeWithTheOnlyCopy`,
`replication.TestEmptyMembersSurveyAStoppedVoterOfTheWitness`, `replication.TestEmptyMembersSurveyARemovedVoterOfAnObsoleteGeneration`,
`replication.TestRestoredMembersSurveyAVoterThatTheirMembershipLacks`, `witness.TestClaimKeepsTheVotersAndTermStartsUntilTheFirstReport`.

## A removed gateway without a vote

**Found by** a model that tested the fix above.

**How it showed.** A gateway joined after the survivors' backups, or had never voted. It was then removed, and held the only copy of some bids.
A recovery without a flag, or an automatic one, marked their rounds incomplete and opened none of them, whether that gateway ran or not.

**Cause.** The record no longer listed it as a voter. So a survey with any data did not expect it, and a replica with data refused its statuses.

**Fix.**

- If the newest reachable log is behind the record, the survey also expects each removed node that the roster still listed at the last change of the newest reachable membership.
- A replica that has no leader and is behind the record takes such a node's statuses, as a foreign peer's. They count in a survey, but not in Raft.
- While a majority of the roster's voters runs behind the record without a leader, that node may also read history and log entries, and name the committed ones. A rebuild needs both.
  The replicas follow it only once the registry's record lists it as a voter.

**Rejected.** Accepting it as any other sender. A restarted follower of a working group is also without a leader and behind the record,
and would have adopted a membership or a term from a [removed gateway's key](removed-gateway-stops-its-market.md).

**Cost.** If such a node is gone for good or never ran, a recovery from data that predates its removal needs `--ignore-unreachable`, and is not automatic, until the node is retired.

**Tests.** `replication.TestRestoredMembersSurveyARemovedMemberWithoutAVote`, `replication.TestSurveyedRemovedMemberReadsOnlyAfterALossAndCannotJoin`,
`replication.TestSurveyOmitsAMemberWhoseRemovalTheSurvivorHasApplied`.

## A removed registry node that joined after the survivor's data

**Found by** the model that made the fix above.

**How it showed.** The survivor called the running removed node unreachable and advised `--ignore-unreachable`, which would have dropped that node's newer log.
A recovery at the removed node waited for the survivor without end. Conversely, a node that was added and removed but never ran made every recovery need that flag until it was retired.

**Cause.** The registry's group has no record, so the survey expected the removed node but nothing made the replica accept it.
A membership recorded a roster's version only with a change of its members, so it could not show that a node had never joined.

**Fix.**

- A replica of such a group accepts those nodes once a majority of the roster's voters runs without a leader, and no majority of their newest membership runs under its Raft IDs.
- The survey compares with the memberships of running replicas only. One that was adopted from the removed node would hide that node once it stops.
- The leader commits the roster's version after the removal of a node that never joined.

**Rejected.** Taking its statuses only for the survey, as the gateways do. If the removed node completes a majority of its own membership, the survey would refuse a recovery and Raft would elect nobody.

**Cost.** In that state a removed node's key counts as a member's, as it always has for the empty replicas. A working group still refuses it. One more log entry for a node that never joined.
If no data from after its removal is left, a recovery still needs the flag, because nothing shows that it never ran.

**Tests.** In `replication`: `TestMemberWithOldDataSurveysANodeThatJoinedAndWasRemovedSince`, `TestMemberWithOldDataResumesWithARemovedVoterThatJoinedSince`,
`TestMemberWithOldDataRefusesARemovedNodeUnlessAMajorityIsLost` and `TestSurveyOmitsARemovedNodeThatNeverJoined`.
