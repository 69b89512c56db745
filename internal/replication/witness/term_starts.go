package witness

import (
	"cmp"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// maxTermStartCount bounds a record. The oldest starts give way.
const maxTermStartCount = 12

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
func mergeTermStarts(own, other *record) []*peerpb.TermStart {
	compare := func(a, b *peerpb.TermStart) int {
		return cmp.Or(cmp.Compare(a.GetNumber(), b.GetNumber()), cmp.Compare(a.GetTerm(), b.GetTerm()),
			cmp.Compare(a.GetIndex(), b.GetIndex()), cmp.Compare(a.GetGroupId(), b.GetGroupId()))
	}
	starts := slices.Concat(own.GetTermStarts(), other.GetTermStarts())
	slices.SortFunc(starts, compare)
	starts = slices.CompactFunc(starts, func(a, b *peerpb.TermStart) bool { return compare(a, b) == 0 })
	return starts[max(0, len(starts)-maxTermStartCount):]
}

// selectSupportedTermStarts returns those that supporterCount of records hold. A false one would drop acknowledged entries.
func selectSupportedTermStarts(records []*record, supporterCount int) []*peerpb.TermStart {
	supported, holderCounts := &record{}, map[[4]uint64]int{}
	for _, copied := range records {
		// The merger removes a liar's repetitions.
		for _, start := range mergeTermStarts(copied, nil) {
			key := [4]uint64{start.GetNumber(), start.GetGroupId(), start.GetTerm(), start.GetIndex()}
			if holderCounts[key]++; holderCounts[key] == supporterCount {
				supported.TermStarts = append(supported.TermStarts, start)
			}
		}
	}
	return mergeTermStarts(supported, nil)
}

func getTermStarts(r *record) []replication.TermStart {
	return convert.Map(r.GetTermStarts(), func(start *peerpb.TermStart) replication.TermStart {
		return replication.TermStart{
			Generation: replication.Generation{Number: start.GetNumber(), GroupID: start.GetGroupId()},
			Position:   raftlog.Position{Term: start.GetTerm(), Index: start.GetIndex()},
		}
	})
}
