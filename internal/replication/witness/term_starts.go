package witness

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A rebuild needs one start: the first after the last term of the survivor's log. Any backup can be that survivor, so the
// keypers keep them all (keyper_positions.go). The registry's record has the last ones, which bridge an outage of the keypers.
// While their minimum is lifted they may have none, so the registry also keeps them all, in the file of the market's revocations.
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

// termStartCopy is the state of a leader's copy of the starts. Its zero value has copied none.
type termStartCopy struct {
	// mutex is held during a call.
	mutex sync.Mutex
	// last is the newest start of the last copy that a registry majority has synced.
	last *peerpb.TermStart
}

// copyTermStarts stores the known starts at a registry majority, once for each term. No answer to a client waits for it,
// because the record holds a start for maxTermStartCount terms. The next report repeats a failed call.
func (c *Client) copyTermStarts(ctx context.Context) {
	if !c.termStartCopy.mutex.TryLock() {
		return
	}
	defer c.termStartCopy.mutex.Unlock()
	recorded := c.getRecord().GetTermStarts()
	if len(recorded) == 0 || proto.Equal(recorded[len(recorded)-1], c.termStartCopy.last) {
		return
	}
	starts := mergeTermStarts(replication.MaxTermStartCount, recorded, encodeTermStarts(c.group.ListTermStarts()))
	if _, err := c.callMajority(ctx, transport.KindRevocations, &peerpb.Revocations{TermStarts: starts}); err != nil {
		c.runtime.Log.Debug("term starts not copied to the registry", "error", err)
		return
	}
	c.termStartCopy.last = recorded[len(recorded)-1]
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
