# A group stopped if one member restarted while two were down

**Found by** a model that compared the promises with each other: promise 8 needs only a majority, and the runbook said that this majority waits.

**Cause.** The restarted voter R cannot tell its disk from an old copy. It may have committed entries with the absent X and Y, of which the running S and T know nothing.

## Options

| Option | Verdict |
|---|---|
| Detect a restore locally, by inode numbers or a boot ID | A snapshot of the volume or of the machine restores those too. Not built |
| While X and Y are down, R promises S and T to ignore Y | Sound for every entry. But if the partition then flips, R needs S, T or an outsider to release it, and two restarts at once still wait. Not built |
| **Let the registry's record stand in for X and Y** | Chosen for the gateways |

## The fix for the gateways

R records its fence at the registry as before, but now needs only the peers that complete a majority. Nobody is elected unless a log reaches the recorded entry.
That is safe only if nothing that a client has seen can be missing from the record. Receipts already waited for it, but
[bid sets, anchors and proofs did not](round-served-before-the-registry-knew.md), which was a bug of its own and was fixed first.

Three conditions keep the former rule of four voters:

- The group has not activated format 4. An absent member could then be of a version that answers without the registry. The format changes no data.
- The registry majority does not return the fence, because it is of that version.
- The roster replaces R, S or T, or adds two voters. Two changes then give a majority that shares no node with R, S and T, and R may have forgotten both.

At first any difference from the roster kept that rule, also the usual one: the dead X is being replaced by N. But X, Y and N are a majority of no membership on the way to that roster.
R now computes the worst such membership, and resumes if the running voters are at least half of it. The other replacements need a leader that has each membership
recorded at the registry before the next change, which it does from format 5 on. If R, S or T knows the recorded version, they have forgotten at most one change.
`TestWitnessedGroupResumesWhileARunningVoterIsBeingReplaced` was an expected failure until then.

The first version waited for the keypers too. Two tests then hung, which replaced a gateway during their outage, and a wiped gateway would not have regained its vote. So for a while a membership needed only the registry, like a fence.

By reading, that could lose a bid within the fault model. The keypers miss two changes, the registry and R are restored, and both sides elect a leader before either reports. R's side confirms a receipt,
and the other side's longer log then wins, without a mark. We did not reproduce that run, only its first step: `recoverytest.TestGatewaysChangeNoMembershipThatTheKeypersLack`.
A membership needs the keypers again, and they sync it. The two tests lift the minimum by now. A wiped gateway waits for 22 keypers, without which the market takes no bids anyway.
Exempting a membership that lacks one of the roster's voters, as during a wiped gateway's return, is unsound: the replacement of a dead voter passes through the same one.

A model that tested this found that a reachable fourth voter made it worse: with a hung disk, or with links to R alone, its uncommitted tail set a floor that no
candidate could reach. Under the same conditions R now gives up its floor after a second, because the record covers every entry that matters.

`TestReplacedVotersOfAStoppedGroupAreDeclaredLost` then failed once in CI: its group resumed by itself if the roster change took over a second. It now changes the roster before the restart.

**Cost.** A gateway waits a second for a fourth voter. Once format 4 is active, a gateway cannot be downgraded.

## Why the registry waited

Take two histories. In the first, R restarts with its disk. In the second, R is cut off from S and T, commits with X and Y, and is then restored from a
backup while X and Y stop. R, S and T see the same in both, so they must wait in both, or lose that commit, or R must refuse to commit with X and Y, which
stops a connected majority too. Only a witness outside the group can tell the histories apart. The keypers could be one, but every commit of the registry would
then wait for them, and the schedule must grow during their outage. Triggers need no leader, so rounds go on until the schedule ends.

**Tests.** `replication.TestWitnessedGroupResumesWhileTwoVotersAreDown`, `TestBareMajorityThatLacksAWitnessedCommandElectsNobody`,
`TestWitnessedGroupResumesWhileOneOfTwoAbsentVotersIsBeingReplaced`, `TestForgottenReplacementElectsNoSecondLeader`, `gateway.TestStoppedGroupResumesAfterTheReplacementOfItsDeadVoter`,
`replication.TestBareMajorityWaitsUnlessEveryAnswerIsWitnessed`, `TestBareMajorityDoesNotWaitForALogThatCannotLead` and `recoverytest.TestMarketResumesAfterARestartDuringTheOutageOfARegion`.
`replication.TestGroupResumesAfterARestartWhileTwoVotersAreDown` is the expected failure of a group without a witness.

**A second reader,** a model that wrote none of this, checked the argument on paper. The proof concerns only the election. The schedule could still grow without a leader, because its extensions are fixed steps, or a commit could need four nodes, or three and the keypers. Neither was built.

## The fix for the registry

Not every commit has to wait for the keypers, only [what a client sees](../registry-witness.md). R reads 43 keypers, and then needs only S and T. It may lose the commit of the second history, which nobody has seen.

An absent node could be of the previous version, which answers without the keypers. A new format would rule that out, but would end downgrades. So the leader records at the keypers when it has seen
every registry node upgraded, and withdraws that when it sees an older one.

`TestGroupResumesAfterARestartWhileTwoVotersAreDown` is now an assertion. `TestGroupNeedsFourVotersWithoutItsOptionalWitness` and `registry.TestThreeRegistryNodesResumeOnceTheyHaveReadTheKeypers` are new.

## A running registry node that is being replaced

Three nodes still waited while one of them was being replaced, which lasts until its successor has caught up. They may have forgotten two changes, after which the absent nodes and the successor are a majority.
Having each membership confirmed would let no wiped node rejoin during an outage of the keypers. Accepting two leaders would let both sign, and the keypers release under whichever assignment they get first.

Neither is needed. Only a forgotten *removal* can shrink the three's share of a membership. So the leader records at the keypers the membership from which it is about to remove a voter,
and three nodes that know a later one count a leaving voter as present. R reads the keypers after its start, so it finds each removal that it has acknowledged, and S or T has any other. No fence is needed.
The old Raft ID of a wiped node is exempt, as it always was in the computation of the worst membership. A leader that the roster has removed cannot write to the keypers, and hands over first.

The rule needs format 6, because an absent leader of the fifth version records nothing.

**Cost.** The removal of a replaced or lost registry node waits for 22 keypers, as its roster change did. Three nodes still wait if they stop between that record and the removal's arrival, or if both absent nodes are being replaced.

**Tests.** `TestGroupWithAnOptionalWitnessResumesWhileARunningVoterIsBeingReplaced` was the expected failure. `TestOnlyTheRemovalOfAVoterWaitsForAnOptionalWitness` is new, as is
`registry.TestThreeRegistryNodesResumeWhileOneOfThemIsBeingReplaced`, which hangs without the rule.
