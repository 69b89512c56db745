package witness

import (
	"cmp"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A rebuild needs one start: the first after the last term of the survivor's log. A record keeps the recent
// starts, which serve any survivor, and the first ones after the last entry that each voter is known to have synced.
const (
	recentTermStartCount = 12
	// unsyncedTermStartCount is shared by the voters that have missed the recent terms.
	unsyncedTermStartCount = 10
	// maxTermStartCount bounds a record without voters, such as a claim, and leaves room for the starts of a stale node.
	maxTermStartCount = 2*recentTermStartCount + unsyncedTermStartCount
)

// newOwnRecord returns what this gateway tells the registry before an answer that rests on checkpoint.
func (c *Client) newOwnRecord(checkpoint replication.Checkpoint, closedRound uint64) *record {
	own := newRecord(checkpoint)
	own.ClosedRound = closedRound
	if start := c.group.GetTermStart(); start != nil {
		own.TermStarts = []*peerpb.TermStart{
			{Number: start.Generation.Number, GroupId: start.Generation.GroupID, Term: start.Term, Index: start.Index},
		}
	}
	return own
}

// mergeTermStarts keeps those of earlier generations too, because a claim precedes the rebuild that needs them.
// progress has the merged positions of the voters, or none.
func mergeTermStarts(own, other *record, progress replication.Checkpoint) []*peerpb.TermStart {
	compare := func(a, b *peerpb.TermStart) int {
		return cmp.Or(cmp.Compare(a.GetNumber(), b.GetNumber()), cmp.Compare(a.GetTerm(), b.GetTerm()),
			cmp.Compare(a.GetIndex(), b.GetIndex()), cmp.Compare(a.GetGroupId(), b.GetGroupId()))
	}
	starts := slices.Concat(own.GetTermStarts(), other.GetTermStarts())
	slices.SortFunc(starts, compare)
	starts = slices.CompactFunc(starts, func(a, b *peerpb.TermStart) bool { return compare(a, b) == 0 })
	earlierCount := max(0, len(starts)-recentTermStartCount)
	earlier := starts[:earlierCount]
	if len(progress.Synced) > 0 {
		earlier = selectUnsyncedStarts(earlier, progress)
	}
	return slices.Concat(earlier[:min(len(earlier), maxTermStartCount-recentTermStartCount)], starts[earlierCount:])
}

// selectUnsyncedStarts returns the first of the sorted starts after each voter's position, then the second ones, and so on,
// because a voter's log can have later terms than its last reported position. The result is sorted.
func selectUnsyncedStarts(starts []*peerpb.TermStart, progress replication.Checkpoint) []*peerpb.TermStart {
	starts = slices.DeleteFunc(slices.Clone(starts), func(start *peerpb.TermStart) bool {
		return start.GetNumber() != progress.Generation.Number || start.GetGroupId() != progress.Generation.GroupID
	})
	var firstIndexes, selectedIndexes []int
	for _, position := range progress.Synced {
		if index := slices.IndexFunc(starts, func(start *peerpb.TermStart) bool { return start.GetIndex() > position.Index }); index >= 0 {
			firstIndexes = append(firstIndexes, index)
		}
	}
	slices.Sort(firstIndexes)
	for offset := range unsyncedTermStartCount {
		for _, firstIndex := range firstIndexes {
			if index := firstIndex + offset; index < len(starts) && !slices.Contains(selectedIndexes, index) {
				selectedIndexes = append(selectedIndexes, index)
			}
		}
	}
	selectedIndexes = selectedIndexes[:min(len(selectedIndexes), unsyncedTermStartCount)]
	slices.Sort(selectedIndexes)
	return convert.Map(selectedIndexes, func(index int) *peerpb.TermStart { return starts[index] })
}

// selectSupportedTermStarts returns those that supporterCount of records hold. A false one would drop acknowledged entries.
func selectSupportedTermStarts(records []*record, supporterCount int) []*peerpb.TermStart {
	supported, holderCounts := &record{}, map[[4]uint64]int{}
	for _, copied := range records {
		// The merger removes a liar's repetitions.
		for _, start := range mergeTermStarts(copied, nil, replication.Checkpoint{}) {
			key := [4]uint64{start.GetNumber(), start.GetGroupId(), start.GetTerm(), start.GetIndex()}
			if holderCounts[key]++; holderCounts[key] == supporterCount {
				supported.TermStarts = append(supported.TermStarts, start)
			}
		}
	}
	return mergeTermStarts(supported, nil, replication.Checkpoint{})
}

func getTermStarts(r *record) []replication.TermStart {
	return convert.Map(r.GetTermStarts(), func(start *peerpb.TermStart) replication.TermStart {
		return replication.TermStart{
			Generation: replication.Generation{Number: start.GetNumber(), GroupID: start.GetGroupId()},
			Position:   raftlog.Position{Term: start.GetTerm(), Index: start.GetIndex()},
		}
	})
}
