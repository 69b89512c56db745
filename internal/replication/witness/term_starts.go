package witness

import (
	"cmp"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A rebuild needs one start: the first after the last term of the survivor's log. Any backup can be that survivor, so the
// keypers keep them all (keyper_positions.go). The registry's record has the last ones, which bridge an outage of the keypers.
const (
	// reportedTermStartCount starts fit into the offer of a bid set.
	reportedTermStartCount = 12
	maxTermStartCount      = 44
)

// newOwnRecord returns what this gateway tells the registry before an answer that rests on checkpoint.
func (c *Client) newOwnRecord(checkpoint replication.Checkpoint, closedRound uint64) *record {
	own, starts := newRecord(checkpoint), c.group.ListTermStarts()
	own.ClosedRound, own.Format = closedRound, c.group.GetActiveFormat()
	own.TermStarts = encodeTermStarts(starts[max(0, len(starts)-reportedTermStartCount):])
	return own
}

func encodeTermStarts(starts []replication.TermStart) []*peerpb.TermStart {
	return convert.Map(starts, func(start replication.TermStart) *peerpb.TermStart {
		return &peerpb.TermStart{Number: start.Generation.Number, GroupId: start.Generation.GroupID, Term: start.Term, Index: start.Index}
	})
}

// mergeTermStarts returns the last maxCount of lists. It keeps those of earlier generations too, because a claim precedes the rebuild that needs them.
func mergeTermStarts(maxCount int, lists ...[]*peerpb.TermStart) []*peerpb.TermStart {
	compare := func(a, b *peerpb.TermStart) int {
		return cmp.Or(cmp.Compare(a.GetNumber(), b.GetNumber()), cmp.Compare(a.GetTerm(), b.GetTerm()),
			cmp.Compare(a.GetIndex(), b.GetIndex()), cmp.Compare(a.GetGroupId(), b.GetGroupId()))
	}
	starts := slices.Concat(lists...)
	slices.SortFunc(starts, compare)
	starts = slices.CompactFunc(starts, func(a, b *peerpb.TermStart) bool { return compare(a, b) == 0 })
	return starts[max(0, len(starts)-maxCount):]
}

// selectSupportedTermStarts returns those that supporterCount of records hold. A false one would drop acknowledged entries.
func selectSupportedTermStarts(records []*record, supporterCount int) []*peerpb.TermStart {
	supported, holderCounts := &record{}, map[[4]uint64]int{}
	for _, copied := range records {
		// The merger removes a liar's repetitions.
		for _, start := range mergeTermStarts(maxTermStartCount, copied.GetTermStarts()) {
			key := [4]uint64{start.GetNumber(), start.GetGroupId(), start.GetTerm(), start.GetIndex()}
			if holderCounts[key]++; holderCounts[key] == supporterCount {
				supported.TermStarts = append(supported.TermStarts, start)
			}
		}
	}
	return mergeTermStarts(maxTermStartCount, supported.GetTermStarts())
}

func decodeTermStarts(starts []*peerpb.TermStart) []replication.TermStart {
	return convert.Map(starts, func(start *peerpb.TermStart) replication.TermStart {
		return replication.TermStart{
			Generation: replication.Generation{Number: start.GetNumber(), GroupID: start.GetGroupId()},
			Position:   raftlog.Position{Term: start.GetTerm(), Index: start.GetIndex()},
		}
	})
}
