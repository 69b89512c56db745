# A registry node with a full disk could not start

Found by two models, which tested keys and random faults on real processes.

## How it showed

A node with a full disk kept ticking, but after a restart it exited with "no space left on device" at every attempt. Three such restarts stopped all rounds.

## Cause

Opening the replica writes a new manifest, and happened before writes began to wait for space and before the clock existed.

## Fix

If the files cannot be opened, the node starts anyway, and its replica opens them in the background, where writes wait for space. They now wait from before the
first task starts. A reserve like the gateways' was rejected: it can be used up, and a disk that is already full gets none.

## With a damaged binding

A model that tested random faults found that one flipped bit in a copy of `tuvalo.binding` still kept a registry node or a gateway from starting on a full disk.
Opening the directory rewrote that copy before any write could wait or use the reserve. If it finds no space, a task now rewrites it later. Only a directory with neither file, such as a new one, still needs space to open.

## Cost

An error other than a full disk now ends the node just after its start instead of during it.

## Test

`TestNodeStartsOnAFullDiskAndRejoinsOnceSpaceIsFreed` and `TestNodeWithADamagedBindingStartsOnAFullDiskAndRewritesItLater`
