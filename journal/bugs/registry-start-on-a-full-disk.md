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

## With a full log of countersignatures

The script that had found this bug failed again, twice in two runs, after the countersignatures had moved to a frame log. The nodes neither exited nor ticked.
A commit's frame replaces the previous marker, so the first write that a full disk refuses is usually a marker. `framelog.Open` then wrote that marker, and waited for space before
the clock had started. The tests had missed it, because they filled the disk of a stopped node. The auction log opens in the same way.

`Open` now rewrites and syncs the last frame in place, and leaves its marker to a later start if no page is free. With three of five full disks, 8 rounds in 8 s were released instead of 0.

A copy-on-write file system needs space for that rewrite too, so a node there still waited. A mere fsync needs none, but proves nothing after a failed one.
If the rewrite finds no space, `Open` now syncs the file and reads the frame back with direct I/O. The node waits only if that fails or finds other bytes.
This was found by reading and tested in models of the file system and the page cache, not on ZFS or Btrfs. Where direct I/O is not supported, the read is buffered, and only the fsync counts.

## Cost

An error other than a full disk now ends the node just after its start instead of during it.

## Test

`TestNodeStartsOnAFullDiskAndRejoinsOnceSpaceIsFreed`, `TestNodeWithADamagedBindingStartsOnAFullDiskAndRewritesItLater`, `framelog.TestOpenNeedsNoSpaceAfterACommitHasFilledTheDisk`,
`framelog.TestOpenNeedsNoSpaceOnACopyOnWriteFileSystem` and `framelog.TestOpenOnAFullCopyOnWriteFileSystemTrustsNoCachedFrame`
