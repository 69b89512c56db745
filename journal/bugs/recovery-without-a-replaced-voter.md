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

**Not changed.** The registry's group has no record. A registry node with data refuses a running removed node that joined after that data, and reports it as down.

**Tests.** `replication.TestRestoredMembersSurveyARemovedMemberWithoutAVote`, `replication.TestSurveyedRemovedMemberReadsOnlyAfterALossAndCannotJoin`,
`replication.TestSurveyOmitsAMemberWhoseRemovalTheSurvivorHasApplied`.
