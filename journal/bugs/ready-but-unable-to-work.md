# Nodes that could not work counted as ready or spare

Found by four models, which tested disks, roster changes, keys and failures from the field on real processes.

## How it showed

- A keyper with a hung disk attested nothing, but was ready and a spare. Stopping another then stopped all proofs, without an alert.
- Two registry followers with hung disks were ready. Stopping a third froze the schedule.
- A wiped registry node was ready 0.1 s before it voted, so a script that went on to the next lost the majority.
- `status` counted a keyper without peers as a spare, and dropped the old committee once the takeover was due, although releases waited for it.

## Cause

No status looked at a write in progress, at a registry node's lag or at its vote. `status` counted every keyper that answered, and took the serving committee from the trigger.

## Fix

A node is not ready while a write of its round log or its countersignatures has taken 3 s. Neither is a registry node that does not vote, or lags by 1 s.
`status` counts ready keypers. If none is ready the cause is shared, and counting those would always give minus the threshold. It then counts the keypers that answer, as far as one of them reaches the others.
The serving committee is that of the first unreleased round. `TuvaloProofsStalled` fires when a round that was due 8 s ago is released but has no proof.

## A registry node that abstained

A model that tested the operator's tools found this later. A started registry node countersigns nothing for 1.375 s, but was ready after 0.2 s. The runbook's rolling restart then
stopped the next one, and 11 of 17 rounds stayed unanchored. The node is now not ready until it countersigns, which adds a second to each step.
In the same run on separate processes, none of 55 rounds was unanchored. `TestRestartedNodeIsNotReadyWhileItAbstainsFromAnchors` failed before.

## Cost

A keyper that is catching up is no spare meanwhile.

## Tests

`TestKeyperWithAHungDiskIsNotReady`, `TestFollowerWithAHungDiskIsNotReady` and `TestWipedNodeIsNotReadyBeforeItVotes` failed before.
`TestSpareKeypersAreThoseThatCanWork` and `TestServingRoundIsTheFirstUnreleasedOne` test the new rules of `status`.
