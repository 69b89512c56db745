package witness

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// unreadableCopyTimeout is how long a keyper's read errors last before its copy can count as lost.
const unreadableCopyTimeout = 10 * time.Second

// unsignedReader collects the keypers' unsigned copies (unsigned_copies.go) for a starting registry node. One goroutine uses it.
type unsignedReader struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	copies   map[network.Identity]*peerpb.GenerationTable
	// unreadableSince has the time of each keyper's first errUnreadableCopies.
	unreadableSince map[network.Identity]time.Time
}

func newUnsignedReader(runtime *node.Runtime, follower *registrysync.Follower) *unsignedReader {
	return &unsignedReader{runtime, follower, map[network.Identity]*peerpb.GenerationTable{}, map[network.Identity]time.Time{}}
}

// fetchRecords asks the keypers that have not answered yet. It fails until a threshold of committee has.
func (r *unsignedReader) fetchRecords(ctx context.Context, committee *network.Roster) (map[string]*record, error) {
	ctx, cancel := context.WithTimeout(ctx, quorum.CallTimeout)
	defer cancel()
	silent := slices.DeleteFunc(r.follower.ListPeers(network.RoleKeyper), func(keyper network.Identity) bool { return r.copies[keyper] != nil })
	fetch := transport.NewCall[peerpb.GenerationTable](r.runtime.Mesh, transport.KindFetchGenerationCopy, &peerpb.GenerationTable{})
	for result := range transport.CallAll(ctx, silent, fetch) {
		if result.Err == nil {
			r.copies[result.Peer] = mergeGatewayCopies(result.Value)
		} else if errors.Is(result.Err, errUnreadableCopies) && r.unreadableSince[result.Peer].IsZero() {
			r.runtime.Log.Warn("a keyper cannot read its copy of the generations", "keyper", result.Peer.String(), "error", result.Err)
			r.unreadableSince[result.Peer] = time.Now()
		}
	}
	return r.selectRecords(committee)
}

// mergeGatewayCopies returns one record for each market in a keyper's answer.
func mergeGatewayCopies(answer *peerpb.GenerationTable) *peerpb.GenerationTable {
	records := map[string]*record{}
	maps.Copy(records, answer.GetRecords())
	for _, table := range answer.GetGatewayCopies() {
		for market, copied := range table.GetRecords() {
			if checkRecord(copied) == nil {
				records[market] = mergeRecords(records[market], copied)
			}
		}
	}
	return &peerpb.GenerationTable{Records: records}
}

func (r *unsignedReader) selectRecords(committee *network.Roster) (map[string]*record, error) {
	var answers []*peerpb.GenerationTable
	lostCount := 0
	for _, keyper := range committee.Keypers {
		if answer := r.copies[keyper.Identity]; answer != nil {
			answers = append(answers, answer)
		} else if since, isUnreadable := r.unreadableSince[keyper.Identity]; isUnreadable && time.Since(since) >= unreadableCopyTimeout {
			lostCount++
		}
	}
	// A lost copy counts like a wiped keyper's empty one, but only at as many keypers as may be faulty.
	faultyCount := len(committee.Keypers) - committee.Threshold
	if len(answers)+min(lostCount, faultyCount) < committee.Threshold || len(answers) <= faultyCount {
		return nil, quorum.ErrNoQuorum
	}
	return selectSupportedRecords(answers, faultyCount+1), nil
}

// selectSupportedRecords returns for each market the highest values that supporterCount of copies reach, which is more
// than may be lying: a false record would stop the gateways. The copies need not be equal, because any may be old.
func selectSupportedRecords(copies []*peerpb.GenerationTable, supporterCount int) map[string]*record {
	type history struct {
		market     string
		generation replication.Generation
	}
	groups := map[history][]*record{}
	for _, table := range copies {
		for market, copied := range table.GetRecords() {
			key := history{market, getGeneration(copied)}
			groups[key] = append(groups[key], copied)
		}
	}
	supported := map[string]*record{}
	for key, records := range groups {
		if len(records) >= supporterCount {
			supported[key.market] = mergeRecords(supported[key.market], selectSupportedValues(records, supporterCount))
		}
	}
	return supported
}

// selectSupportedValues takes at least supporterCount records of one generation.
func selectSupportedValues(records []*record, supporterCount int) *record {
	selectBy := func(compare func(a, b *record) int) *record {
		slices.SortFunc(records, compare)
		return records[len(records)-supporterCount]
	}
	newest := selectBy(func(a, b *record) int { return getCheckpoint(a).Compare(getCheckpoint(b)) })
	selectValue := func(get func(*record) uint64) uint64 {
		return get(selectBy(func(a, b *record) int { return cmp.Compare(get(a), get(b)) }))
	}
	selected := &record{
		Number: newest.GetNumber(), GroupId: newest.GetGroupId(), Term: newest.GetTerm(), Index: newest.GetIndex(),
		ClosedRound: selectValue((*record).GetClosedRound), FenceTerm: selectValue((*record).GetFenceTerm),
		TraderRevision: selectValue((*record).GetTraderRevision), RevocationRevision: selectValue((*record).GetRevocationRevision),
		FullRounds: selectSupportedFullRounds(records, supporterCount),
		TermStarts: selectSupportedTermStarts(records, supporterCount),
	}
	holderCounts := map[[2]uint64]int{}
	for _, copied := range records {
		// The merger removes a liar's repetitions.
		for _, start := range mergeRecords(nil, copied).GetStarts() {
			key := [2]uint64{start.GetNumber(), start.GetFirstRound()}
			if holderCounts[key]++; holderCounts[key] == supporterCount {
				selected.Starts = append(selected.Starts, start)
			}
		}
	}
	return selected
}
