# A lagging registry node dropped a keyper's post

A model that tested roster changes suspected it from reading. A test then confirmed the node's answer; its effect on a DKG was not measured.

## Cause

A registry node checks a post against its own copy of the board. An entry of a phase that it had not reached counted as redundant, like one that came too late.
The node reported success, and the keyper did not post again. A missing review makes the DKG time out and start anew.

## Fix

A node calls a command redundant only after it has caught up with the leader.

## Cost

A redundant post takes a round trip to the leader, and fails while there is none.

## Test

`registry.TestLaggingNodeDoesNotCallAPostRedundant` failed before.
