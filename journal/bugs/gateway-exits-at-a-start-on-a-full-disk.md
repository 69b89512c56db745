# A gateway could exit just after its start on a full disk

Found by a model that examined why `TestGroupWithFullDisksRestartsAndRecoversByExpiry` fails now and then. In one run on a loaded machine, a gateway no longer listened after the restart, and the round never closed.

## Cause

The task that fills the disk reserve also switched on the waiting of writes for space. All tasks start at once, so the replay of the log could write a segment first, and that failure stops the node.
The failed run did not print the gateway's error, so this cause is inferred. Delaying that task by 300 ms made the gateways exit with "the disk is full", and the test fail in the same way.

## Fix

The runtime switches the waiting on before it starts any task. The registry already did so.

## Test

`TestWritesWaitForSpaceBeforeTheFirstTaskStarts`. [Another cause](window-never-grows-for-large-bids.md) fails the same test at its request.
