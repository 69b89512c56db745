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

## What remains

Assignments that were signed during an outage of the keypers exist only at gateways. If the whole registry is then restored from backups and starts while
all those gateways are down, it signs others. The gateways notice, and stop until their copy is deleted. A bid whose round then has another epoch does not open.
By the planner's rules that is rare: the lost assignments extend the newest epoch, and the restarted registry begins by extending it at least as far.
Waiting for every market would let one dead market stop all releases after a power loss, which looks the same to the registry.
`TestRestoredRegistryKeepsAnAssignmentThatOnlyAStoppedGatewayHolds` is an expected failure.

## Cost

After a majority of the registry has restarted at once, the schedule and the rosters wait for a threshold of keypers. With a node down, a start waits 1 s for it.
Nodes of the previous version send no hashes and confirm no peer.

## Tests

`TestRegistryThatStartsAloneFromABackupSignsNothing`, `TestGatewayWhoseCopyContradictsTheRegistryReportsItAndGetsNoProbeAnswer` and
`TestRebuildFromCommitDropsAnUncommittedEntry` failed before. `TestRegistryExtendsTheScheduleAfterARollingRestartWithoutKeypers` and
`TestRestartedRegistryAcceptsNewAddressesWithoutKeypers` guard what must keep working.
