package witness

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A rebuild needs one start: the first after the last term of the survivor's log. A record keeps the recent
// starts, which serve any survivor, and the first ones after the last entry that each gateway is known to have synced.
const (
	recentTermStartCount = 12
	// unsyncedTermStartCount is shared by the voters that have missed the recent terms. The other gateways share as many.
	unsyncedTermStartCount = 10
	// maxTermStartCount bounds a record without synced entries, such as a claim, and leaves room for the starts of a stale node.
	maxTermStartCount = 2*recentTermStartCount + 2*unsyncedTermStartCount
)

// newOwnRecord returns what this gateway tells the registry before an answer that rests on checkpoint.
func (c *Client) newOwnRecord(checkpoint replication.Checkpoint, closedRound uint64) *record {
	own := newRecord(checkpoint)
	own.ClosedRound = closedRound
	// The registry may have heard nothing of an earlier term, whose start then bounds the replaced entries.
	own.TermStarts = convert.Map(c.group.ListTermStarts(), func(start replication.TermStart) *peerpb.TermStart {
		return &peerpb.TermStart{Number: start.Generation.Number, GroupId: start.Generation.GroupID, Term: start.Term, Index: start.Index}
	})
	return own
}

// mergeTermStarts keeps those of earlier generations too, because a claim precedes the rebuild that needs them.
// progress has the merged positions of the gateways, or is nil.
func mergeTermStarts(own, other, progress *record) []*peerpb.TermStart {
	compare := func(a, b *peerpb.TermStart) int {
		return cmp.Or(cmp.Compare(a.GetNumber(), b.GetNumber()), cmp.Compare(a.GetTerm(), b.GetTerm()),
			cmp.Compare(a.GetIndex(), b.GetIndex()), cmp.Compare(a.GetGroupId(), b.GetGroupId()))
	}
	starts := slices.Concat(own.GetTermStarts(), other.GetTermStarts())
	slices.SortFunc(starts, compare)
	starts = slices.CompactFunc(starts, func(a, b *peerpb.TermStart) bool { return compare(a, b) == 0 })
	earlierCount := max(0, len(starts)-recentTermStartCount)
	earlier := starts[:earlierCount]
	if findHighestPosition(progress.GetSynced()).Index > 0 {
		earlier = selectUnsyncedStarts(earlier, progress)
	}
	return slices.Concat(earlier[:min(len(earlier), maxTermStartCount-recentTermStartCount)], starts[earlierCount:])
}

// selectUnsyncedStarts returns those of the sorted starts that the absent gateways in progress may need. The result is sorted.
func selectUnsyncedStarts(starts []*peerpb.TermStart, progress *record) []*peerpb.TermStart {
	starts = slices.DeleteFunc(slices.Clone(starts), func(start *peerpb.TermStart) bool {
		return start.GetNumber() != progress.GetNumber() || start.GetGroupId() != progress.GetGroupId()
	})
	voterIndexes := convert.Map(slices.Collect(maps.Values(progress.GetSynced())), (*peerpb.LogPosition).GetIndex)
	nonVoterIndexes := slices.Collect(maps.Values(progress.GetNonVoterIndexes()))
	selectedIndexes := slices.Concat(selectStartsAfter(starts, voterIndexes), selectStartsAfter(starts, nonVoterIndexes))
	slices.Sort(selectedIndexes)
	return convert.Map(slices.Compact(selectedIndexes), func(index int) *peerpb.TermStart { return starts[index] })
}

// selectStartsAfter returns the index in starts of the first one after each of syncedIndexes, then of the second ones, and so on,
// because a gateway's log can have later terms than its last reported position.
func selectStartsAfter(starts []*peerpb.TermStart, syncedIndexes []uint64) []int {
	var firstIndexes, selectedIndexes []int
	for _, syncedIndex := range syncedIndexes {
		if index := slices.IndexFunc(starts, func(start *peerpb.TermStart) bool { return start.GetIndex() > syncedIndex }); index >= 0 {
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
	return selectedIndexes[:min(len(selectedIndexes), unsyncedTermStartCount)]
}

func getNonVoterKey(gateway network.Identity) uint64 { return binary.BigEndian.Uint64(gateway[:]) }

// listNonVoterIndexes returns a leader's report of the gateways without a vote. peers includes the removed ones from which a recovery can still start.
func listNonVoterIndexes(checkpoint replication.Checkpoint, peers []network.Identity) map[uint64]uint64 {
	indexes := map[uint64]uint64{}
	for _, gateway := range slices.AppendSeq(slices.Clone(peers), maps.Keys(checkpoint.LearnerIndexes)) {
		if _, isVoter := checkpoint.Synced[gateway.String()]; !isVoter && len(checkpoint.Synced) > 0 {
			indexes[getNonVoterKey(gateway)] = checkpoint.LearnerIndexes[gateway]
		}
	}
	return indexes
}

// mergeNonVoterIndexes returns the gateways without a vote in the later leader's report, each with its highest index, also
// from its time as a voter. It keeps at most network.MaxGateways with the voters, which bounds the record's size.
func mergeNonVoterIndexes(later, earlier *record) map[uint64]uint64 {
	keys := slices.Sorted(maps.Keys(later.GetNonVoterIndexes()))
	keys = keys[:min(len(keys), max(0, network.MaxGateways-len(later.GetSynced())))]
	if len(keys) == 0 {
		return nil
	}
	merged := make(map[uint64]uint64, len(keys))
	for _, key := range keys {
		merged[key] = max(later.GetNonVoterIndexes()[key], earlier.GetNonVoterIndexes()[key])
	}
	for text, position := range earlier.GetSynced() {
		if voter := (network.Identity{}); voter.UnmarshalText([]byte(text)) == nil {
			if index, isListed := merged[getNonVoterKey(voter)]; isListed {
				merged[getNonVoterKey(voter)] = max(index, position.GetIndex())
			}
		}
	}
	return merged
}

// selectSupportedTermStarts returns those that supporterCount of records hold. A false one would drop acknowledged entries.
func selectSupportedTermStarts(records []*record, supporterCount int) []*peerpb.TermStart {
	supported, holderCounts := &record{}, map[[4]uint64]int{}
	for _, copied := range records {
		// The merger removes a liar's repetitions.
		for _, start := range mergeTermStarts(copied, nil, nil) {
			key := [4]uint64{start.GetNumber(), start.GetGroupId(), start.GetTerm(), start.GetIndex()}
			if holderCounts[key]++; holderCounts[key] == supporterCount {
				supported.TermStarts = append(supported.TermStarts, start)
			}
		}
	}
	return mergeTermStarts(supported, nil, nil)
}

func getTermStarts(r *record) []replication.TermStart {
	return convert.Map(r.GetTermStarts(), func(start *peerpb.TermStart) replication.TermStart {
		return replication.TermStart{
			Generation: replication.Generation{Number: start.GetNumber(), GroupID: start.GetGroupId()},
			Position:   raftlog.Position{Term: start.GetTerm(), Index: start.GetIndex()},
		}
	})
}
