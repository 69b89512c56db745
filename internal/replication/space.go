package replication

import "github.com/cockroachdb/pebble/v2/vfs"

// All replicas hold the same data, so their disks fill at the same time. A full
// disk stops its node, and a stopped group cannot apply the commands that free
// space. The group therefore reports a shortage while a reserve is left.

// maxReservedBytes covers the log's growth between compactions, the memtables and
// Pebble's concurrent compactions. A small disk reserves a tenth of its size.
const maxReservedBytes = 1 << 30

// IsNearlyFull reports whether a disk is down to its reserve.
func IsNearlyFull(usage vfs.DiskUsage) bool {
	return usage.AvailBytes < min(maxReservedBytes, usage.TotalBytes/10)
}

// measureFreeSpace runs on the maintenance worker.
func (r *replica) measureFreeSpace() {
	directory := r.group.config.Directory
	usage, err := directory.FS.GetDiskUsage(directory.Path)
	// A file system that reports no usage still stops the node when it is full.
	isLow := err == nil && IsNearlyFull(usage)
	if wasLow := r.isLowOnSpace.Swap(isLow); isLow && !wasLow {
		r.log.Error("the disk is nearly full", "path", directory.Path, "available_bytes", usage.AvailBytes)
	}
}

// updateGroupSpace finds out whether the group would lose its majority if the
// voters that are low on space stopped.
func (r *replica) updateGroupSpace() {
	voters, lowCount, otherCount := listVoters(r.membership), 0, 0
	for _, voter := range voters {
		isLow := r.isLowOnSpace.Load()
		if voter.GetRaftId() != r.id {
			p := r.findPeer(voter.GetRaftId())
			if !r.isLive(p) {
				continue
			}
			isLow = p.status.GetIsLowOnSpace()
		}
		if isLow {
			lowCount++
		} else {
			otherCount++
		}
	}
	r.isGroupLowOnSpace = lowCount > 0 && otherCount <= len(voters)/2
}
