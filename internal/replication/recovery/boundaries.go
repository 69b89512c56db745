package recovery

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

const (
	// The list has the latest recentFenceCount fences, and olderFenceCount earlier ones that dropFence selects.
	recentFenceCount = 64
	olderFenceCount  = 16
	// The list is written with every applied batch, at up to 16 bytes per entry.
	MaxFenceBoundaryCount = 2 * (recentFenceCount + olderFenceCount)
)

// ListFenceBoundaries returns the boundaries of previous, and those among the entries that follow it. Restored voters resume
// at a fence of their own, in a term that another history has skipped. The boundaries show that after the log is compacted.
func ListFenceBoundaries(previous *peerpb.ReplicationAppliedState, entries []*raftpb.Entry) []*peerpb.ReplicationPosition {
	boundaries, previousTerm := slices.Clip(previous.GetFenceBoundaries()), previous.GetTerm()
	for _, entry := range entries {
		if IsFenceBetween(previousTerm, entry.GetTerm()) {
			boundaries = append(boundaries,
				&peerpb.ReplicationPosition{Index: entry.GetIndex() - 1, Term: previousTerm},
				&peerpb.ReplicationPosition{Index: entry.GetIndex(), Term: entry.GetTerm()})
		}
		previousTerm = entry.GetTerm()
	}
	for len(boundaries) > MaxFenceBoundaryCount {
		boundaries = dropFence(boundaries)
	}
	return boundaries
}

// dropFence returns a copy of boundaries without the oldest fence that skips no more terms than its successor, or else without the last
// before the recent ones. While the terms are ahead of the true time, the fence of the fast clock is wider than each later one, so it stays.
func dropFence(boundaries []*peerpb.ReplicationPosition) []*peerpb.ReplicationPosition {
	countSkippedTerms := func(index int) uint64 { return boundaries[index+1].GetTerm() - boundaries[index].GetTerm() }
	index := 0
	for index < 2*olderFenceCount && countSkippedTerms(index) > countSkippedTerms(index+2) {
		index += 2
	}
	return slices.Concat(boundaries[:index], boundaries[index+2:])
}
