package replication

import (
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// All replicas hold the same data, so their disks fill at the same time, and a group needs
// space for the commands that free space. It therefore reports a shortage while headroom is left.

// runSpaceMonitor is a worker of its own, because every other one may be waiting for space.
func (m *maintainer) runSpaceMonitor() error {
	directory := m.group.config.Directory
	for wakeup.Sleep(m.ctx, maintenanceInterval) {
		usages := append(directory.MeasureVolumes(), directory.MeasureUsage(store.RootName))
		isLow := directory.IsFull() || slices.ContainsFunc(usages, datadir.Usage.IsNearlyFull)
		if wasLow := m.isLowOnSpace.Swap(isLow); isLow && !wasLow {
			m.log.Error("the disk is nearly out of bytes or inodes", "path", directory.Path)
		}
	}
	return nil
}

// updateGroupSpace finds out whether the group would lose its majority if the
// voters that are low on space stopped.
func (r *replica) updateGroupSpace() {
	voters, lowCount, otherCount := membership.ListVoters(r.membership), 0, 0
	for _, voter := range voters {
		isLow := r.maintainer.isLowOnSpace.Load()
		if voter.GetRaftId() != r.id {
			p := r.peers.FindByRaftID(voter.GetRaftId())
			if !r.peers.IsLive(p) {
				continue
			}
			isLow = p.Status.GetIsLowOnSpace()
		}
		if isLow {
			lowCount++
		} else {
			otherCount++
		}
	}
	r.isGroupLowOnSpace = lowCount > 0 && otherCount <= len(voters)/2
}
