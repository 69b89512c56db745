# A restored or recovered registry forked the schedule or the rosters

Found by a model that tested recoveries on real processes.

## How it showed

- Five registry nodes were restored from backups and ran for 8 s before the other nodes. They signed second assignments for published indexes.
  No later round was released, and after a restart the gateways acknowledged bids that never opened.
- `admin recover` needed no flag although a named market's gateways, which held the only copy of some assignments, were down.
- A recovery from a deposed leader committed a roster that its successor had replaced. No key change or roster change worked again.

## Cause

The survey after a start gave up after 2 s, and the planner then went on. Only the planner waited for it. Copies were compared by their
length, so no fork was noticed. The survey listed only the default market's gateways. A rebuild commits the survivor's whole log.

## Fix

A registry node plans, signs and accepts approvals only once it is confirmed: a threshold of the newest epoch's keypers has answered, or
so many confirmed registry nodes that they share one with every majority. One confirmed node would not do, because it may have been cut off while the others published more.
The second way keeps the schedule growing through a rolling restart in an outage of the keypers.
A change of addresses alone is exempt: without it, a restarted registry could never reach keypers that have all moved.

Heads carry the hashes of the newest roster and assignment. A peer that contradicts a node supplies no data, counts in no survey, and its probe answers
are ignored, which stops a forked gateway's admission. Stopping on any validly signed conflict was rejected: a failed proposal of the exchange is such a
roster, and one lying keyper could show it to everybody.

The registry's rebuild drops the entries that the survivor does not know to be committed. Published ones are imported again.

## Extensions that only gateways held

The first fix left this open. Assignments that are signed during an outage of the keypers exist only at gateways. A registry that was then restored, and started while
all those gateways were down, signed others. Waiting for every market would let one dead market stop all releases after a power loss, which looks the same to the registry.

Those assignments are extensions. An extension used to end at a round that depended on the clock; it now adds a fixed step to its predecessor. A leader first signs every extension that
was due when it began, and only then a new epoch. Time only advances, so those include all that a lost log can have held, and they are equal in every field.

Always using fixed steps was rejected without being built: a devnet with short epochs would need one commit per step of a night's outage. One long extension is still
allowed once every node has answered, while a threshold of keypers is connected to store it. It covers the same rounds with the same epoch as the steps would.
At first it ended up to a step later, and a restored registry gave those rounds to the next epoch. Reading found that, and `TestPlannerGivesTheRoundsOfALostLongExtensionTheSameEpoch` showed it.

A new epoch's first assignment cannot be derived again. It is missing from the keypers only if they fail between their endorsement and its arrival, but they have then saved their shares.
So a keyper's answer names its highest saved epoch. If 22 name one that neither the log nor the schedule has, the registry's disks are certainly old, and it waits for every gateway.
The same holds if the log has that DKG only in its dealing or complaint phase, because no share exists before the endorsements.
The first version missed this: a registry that was restored to the dealings gave the same epoch and rounds another key.
No power loss looks like that. A recovery with `--ignore-unreachable` ends the wait.

## The same extension under another roster

If the roster changed during an outage of the keypers, a restored registry signed the same extensions under the older roster version. The returning gateways saw a conflict and stopped.

That version only identifies the signers. Nodes now compare assignments as if they named the roster that last added or removed a registry node. The gateways go on, and the registry imports the lost roster from them.
Two nodes can then serve copies of one assignment that differ in the roster version and the signatures. Both verify, and have the same rounds and key.
That still breaks the promise that an assignment never changes, so it is listed below.

A second reader proposed extensions that keep the old version. That changes the registry's state machine, so it needs a new data format, and would end downgrades of the registry.
The leader cannot choose the version within the present format: each node fills it in when it applies the command, and again at each roster change.

That was built later, and not kept. The registry activated format 4, after which an extension kept its predecessor's version unless the list of registry nodes had changed.
The expected failure disappeared, and the registry's other tests passed. The format then did harm in a network with the released binary, on separate processes with three registry nodes:

| Case | Without the format | With it |
|---|---|---|
| One node is upgraded, and the other two are wiped | `admin recover` works | It refuses until they are upgraded |
| All are upgraded, and two are restored with their old binary | They catch up from the third | No leader after 30 s. They advise to start the running third or to declare it lost, although only it has the newer log |

The second is [an open bug of the gateways](old-version-misses-an-upgraded-survivor.md), which the format extends to the registry. Advice that loses commands is worse than two valid copies with the same rounds and key.
The change is worth repeating once that bug is fixed and the registry needs a new format anyway.

It would make the signed fields equal, but not always the signatures. No fix can do that while any majority may sign: a restored registry
cannot reproduce the signature of a node that is now down.

## A long extension

A restored registry signed steps in place of a lost long extension, so the gateways that held it stopped. With epochs of 10 minutes or more, including the default hour, the planner now always uses steps.
That costs ten assignments for each epoch duration of an outage, as it already did while any node was silent. Only the leader's choice changes, so no format does.
On separate processes with 10-minute epochs, a devnet that had been stopped for 23 minutes released the due round within about 2 s of its start.
`TestPlannerSignsTheLostExtensionsOfAnOutageAgainWithLongEpochs` failed before. Shorter epochs keep the long extension: at 10 s, a night's outage would need about 30,000 assignments.

## What remained

[Confirmation](#confirmation) has since fixed these. All of them needed the whole registry to be restored, and to start while every holder is down:

- The roster changed during an outage of the keypers, and two nodes serve an extension with different roster versions. The first assertion of
  `TestGatewayWithTheOnlyCopyOfARosterFollowsTheRestoredRegistry` is an expected failure. For a while that test ignored the version, which a second reader found.
- A registry node was added or removed during an outage of the keypers. The restored registry's extensions have other signers, but the same epoch: the returning gateways stop until their copy is deleted, and their bids open.
  Accepting those signers would let retired registry nodes sign again. `TestGatewayWithTheOnlyCopyOfARegistryChangeFollowsTheRestoredRegistry` is an expected failure.
- A long extension, if epochs are shorter than 10 minutes and the keypers fail just as it is signed. The effect is the same, and the last assertion of its test is an expected failure.
- A new epoch's assignment, if the keypers fail at the end of its DKG and the backups were taken between the start of its endorsements and that assignment. Such a log looks like that of a power loss.
  It has the epoch's key, but if the DKG is then aborted, the next epoch gets the same rounds, and the bids for them do not open. By reading, an extension that has become due has that effect too.
  `TestRegistryThatIsRestoredToTheEndorsementsOfAPublishedEpochKeepsItsAssignment` is an expected failure.

### Attempts at the last

Two rules exclude a fix: a late or failed DKG extends the newest epoch, and releases need no gateway.

Whatever the protocol, some last message from a keyper lets the registry assign the new epoch. Back the registry up just before it arrives, and crash the keypers just after it is sent.
If it arrives, the gateways get the new epoch. If it is lost, the first rule gives them an extension for the same rounds. Now restore the registry, and start it with the keypers alone.
Their disks are the same in both cases, and the same as after a power loss at that moment. By the second rule the registry must assign those rounds, and either choice is wrong in one case.

So syncing the assignment at a threshold of keypers first, as the second reader proposed, only makes their acknowledgement that last message. It would only shorten the window.
Waiting for the gateways whenever the keypers have saved an unscheduled epoch was built. A plain restart during the endorsements, with one gateway down, then stopped the schedule:
`TestRegistryThatRestartsDuringTheEndorsementsWaitsForNoGateway` failed. Waiting only for a majority of each market would do the same while a market is down.

Commit d3943fb2 gave up the first rule instead. The registry committed a new epoch's assignment unsigned, and signed it once a threshold of the last scheduled committee had synced
the epoch's number. A log without the assignment was then certainly old. The expected failure passed, and so did the other tests and 300 seeds of the simulation.
We guessed that the wait was free, because nothing is released without those keypers. A model that tested the change on separate processes stopped the schedule in three ways, and it was reverted:

- With a round trip above 1 s to a needed keyper, every attempt timed out. A longer timeout would fix this one.
- With a keyper being replaced, the new committee's DKG can end while the old one lacks its threshold. The schedule then did not grow for that whole outage.
- A needed keyper that gets its triggers only from other keypers releases keys, but the registry cannot reach it. All rounds stopped.

Each needs only ordinary faults, while the bug needs a restore of the whole registry to a window of one DKG phase, with a market down.

## Confirmation

The proof above shows that the registry may have to sign those rounds again. It does not show that a client must have seen the first assignment. Nodes now serve an assignment, and admit its bids,
only once the keypers have synced it, and they discard an unconfirmed one that the registry has replaced. [The keypers witness the registry](../registry-witness.md) has the design and the tests.

That replaced the fixed steps, the wait for the gateways and the comparison without roster versions, with their tests and expected failures. This page names those tests as they were.

## Cost

After a majority of the registry has restarted at once, the schedule and the rosters wait for a threshold of keypers. With a node down, a start waits 1 s for it.
While any node is silent after a start, the schedule catches up by one assignment per tenth of an epoch.
Nodes of the previous version send no hashes and confirm no peer.

## Tests

`TestRegistryThatStartsAloneFromABackupSignsNothing`, `TestGatewayWhoseCopyContradictsTheRegistryReportsItAndGetsNoProbeAnswer` and
`TestRebuildFromCommitDropsAnUncommittedEntry` failed before, and so did `TestRestoredRegistryKeepsAnAssignmentThatOnlyAStoppedGatewayHolds`
and `TestRestoredRegistryWaitsForTheGatewaysIfKeypersHoldAnEpochThatItLacks`,
and `TestRegistryThatIsRestoredToTheDealingsOfAPublishedEpochWaitsForTheGateways`.
`TestPlannerSignsLostExtensionsAgainBeforeANewEpoch` tests the planner's rule alone. `TestRegistryExtendsTheScheduleAfterARollingRestartWithoutKeypers` and
`TestRestartedRegistryAcceptsNewAddressesWithoutKeypers` guard what must keep working.
`TestGatewayWithTheOnlyCopyOfARosterFollowsTheRestoredRegistry` failed before the comparison changed, and `TestOlderRosterSignsALaterEntryOnlyWithTheSameRegistryNodes` guards its limit.
