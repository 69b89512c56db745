# A replaced gateway was retired while it still voted

**Found by** a model that tested roster changes, with no fault.

**How it showed.** A successor's backfill took longer than two epochs. At the erasure every node disconnected the removed gateway, which was still a
Raft voter and, in some runs, held the only copy of the history. The market had no leader, and that node told its operator to stop it and delete its keys.
The runbook's other condition for stopping it, `history_complete` at the successor, held about a second before its vote was removed.

**Cause.** Retirement followed only the keypers' erasure. The Raft leader keeps a removed voter until a majority of the others holds every round. Nothing connected the two.

**Fix.** Once a second, each gateway tells its peers which removed gateways may still vote (`registrysync/voters.go`). Every node keeps those as peers, and
stores the list. A removed gateway is retired only after a gateway of the latest roster that is caught up and has a leader omits it. One that the mesh already
refuses asks the public listeners. A successor's `history_complete` also waits until its predecessor has no vote.

A recovery made the same mistake: it counted a removed voter's copies as surviving, and then dropped that voter from the group. It now keeps it as a learner, and
a removed learner also stays until a majority of the voters holds the history.

A removed leader also kept leading for the whole backfill, although the registry anchors only the offers of the roster's voters. It now hands over as soon as one of those can lead.

**Designs that were rejected** (on paper).

- Delaying the erasure: a long backfill would stop the DKGs.
- Taking the voters from the registry's generation record: a removed gateway can write that record, so a stolen key could keep itself connected for good.
  Keypers do not read it either, and a removed gateway that leads needs them.

**Cost.** A stolen gateway key can connect for as long as it votes, not only until the erasure. `admin declare-lost` now accepts a removed gateway that runs, and ends that once every gateway of the roster has been told.
A market that has ever removed a gateway sends one small message a second from each gateway to each peer.

**Tests.** `TestRemovedGatewayServesUntilItsSuccessorHoldsTheHistory`, `TestRemovedVoterIsDeclaredLostWhileItRuns`,
`TestRebuildKeepsARemovedVoterThatMayHoldTheOnlyHistory`.

## Retired while its market was down

**How it showed.** A removed gateway without a vote was retired at the erasure although every member was down. If those then lost their disks, the recovery ignored the only copy.

**Cause.** Retirement was the default, and a running member had to object. A wiped member could not even do that: it could not tell this gateway from one that was retired long ago,
so it guessed from the erasure and from the lack of a report.

**Fix.** Retirement needs a fact. A member that has seen the erasure takes a read index, waits for a later entry, and reports the oldest roster version that it had seen. Every node stores the result.
A node without that record keeps the gateway. A leaderless gateway asks the registry nodes, and takes a gateway for retired once a majority does.
That deleted `MayBeRetired`, `IsAwaitingRecovery` and the survey's exception for them.

| Option | Verdict |
|---|---|
| Retire on a report of a leader | A leader that has lost its followers reports itself for an election timeout |
| A read index alone | Shows a majority that answers, not one that can write |
| A log command that names the gateway | Needs a new group format, and is lost with the disks, when it is needed |
| Expect only the removed gateways that are connected | Takes silence for absence, which is this bug |
| Without the registry's record | Every wiped market that has ever replaced a gateway would need `--ignore-unreachable` |

**Cost.** A retirement takes about four seconds longer. Gateways of the previous version report no such entry, so upgraded nodes keep a removed gateway until one member is upgraded.
Until a registry majority is upgraded, a recovery at wiped or restored gateways needs `--ignore-unreachable` for a retired one.

**Tests.** `gateway.TestRemovedGatewayIsNotRetiredWhileEveryMemberIsDown` failed before the fix, and now also recovers the bid. `TestRecoveryDoesNotExpectARetiredGateway`
runs whole nodes in place of `replication.TestSurveyOmitsARetiredMember`, which set the deleted field.
