package witness

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Each registry node leaves a copy of its records with the keypers, which outlasts a restore of both groups.
// After its start it reads that copy from a threshold of them, however long that takes, before it renews it.

const (
	// keyperTimeout is how long a paused keyper can hold up one request to all.
	keyperTimeout = 2 * time.Second
	// copyInterval bounds the age of the copy. Confirmations reach the keypers at once (keyper_confirm.go).
	copyInterval = 2 * time.Second
	// unreadableCopyTimeout is how long a keyper's read errors last before its copy can count as lost.
	unreadableCopyTimeout = 10 * time.Second
)

func (s *Server) hasMergedKeyperCopy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.GetHasMergedKeyperCopy()
}

func (s *Server) runKeyperCopies(ctx context.Context) error {
	copies, unreadableSince := map[network.Identity]*peerpb.GenerationTable{}, map[network.Identity]time.Time{}
	for !s.mergeKeyperCopy(ctx, copies, unreadableSince) && !s.isVouchedFor() && !s.runtime.Config.Registry.StartWithoutKeypers {
		if !wakeup.Sleep(ctx, catchUpRetryDelay) {
			return nil
		}
	}
	s.mutex.Lock()
	s.table.HasMergedKeyperCopy = true
	s.mutex.Unlock()
	for wakeup.Sleep(ctx, copyInterval) {
		data, _, err := s.encodeTable()
		if err != nil {
			return err
		}
		for _, keyper := range s.follower.ListPeers(network.RoleKeyper) {
			s.runtime.Mesh.Send(keyper, transport.KindGenerationCopy, data)
		}
	}
	return nil
}

// isVouchedFor reports whether this node has the records of a peer in every majority, and those peers had
// read their copies. So the registry nodes can restart in turn during an outage of the keypers.
func (s *Server) isVouchedFor() bool {
	roster, otherCount := s.follower.GetChain().GetLatestRoster(), 0
	for _, member := range roster.Registries {
		if _, vouches := s.vouchingPeers.Load(member.Identity); !vouches {
			otherCount++
		}
	}
	return otherCount < roster.GetRegistryMajority()
}

// mergeKeyperCopy adds further keypers' answers to copies. It merges them, and reports true, once a threshold has answered.
// unreadableSince has the time of each keyper's first founding.ErrUnreadableCopies.
func (s *Server) mergeKeyperCopy(
	ctx context.Context, copies map[network.Identity]*peerpb.GenerationTable, unreadableSince map[network.Identity]time.Time,
) bool {
	ctx, cancel := context.WithTimeout(ctx, keyperTimeout)
	defer cancel()
	silent := slices.DeleteFunc(s.follower.ListPeers(network.RoleKeyper), func(keyper network.Identity) bool { return copies[keyper] != nil })
	fetch := transport.NewCall[peerpb.GenerationTable](s.runtime.Mesh, transport.KindFetchGenerationCopy, &peerpb.GenerationTable{})
	for result := range transport.CallAll(ctx, silent, fetch) {
		if result.Err == nil {
			copies[result.Peer] = mergeGatewayCopies(result.Value)
		} else if errors.Is(result.Err, founding.ErrUnreadableCopies) && unreadableSince[result.Peer].IsZero() {
			s.runtime.Log.Warn("a keyper cannot read its copy of the generations", "keyper", result.Peer.String(), "error", result.Err)
			unreadableSince[result.Peer] = time.Now()
		}
	}
	hasThreshold := false
	for _, committee := range listCommittees(s.follower) {
		hasThreshold = s.mergeCommitteeCopy(committee, copies, unreadableSince) || hasThreshold
	}
	return hasThreshold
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

func (s *Server) mergeCommitteeCopy(
	committee *network.Roster, copies map[network.Identity]*peerpb.GenerationTable, unreadableSince map[network.Identity]time.Time,
) bool {
	var answers []*peerpb.GenerationTable
	lostCount := 0
	for _, keyper := range committee.Keypers {
		if answer := copies[keyper.Identity]; answer != nil {
			answers = append(answers, answer)
		} else if since, isUnreadable := unreadableSince[keyper.Identity]; isUnreadable && time.Since(since) >= unreadableCopyTimeout {
			lostCount++
		}
	}
	// A lost copy counts like a wiped keyper's empty one, but only at as many keypers as may be faulty.
	faultyCount := len(committee.Keypers) - committee.Threshold
	if len(answers)+min(lostCount, faultyCount) < committee.Threshold || len(answers) <= faultyCount {
		return false
	}
	supported := selectSupportedRecords(answers, faultyCount+1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for market, other := range supported {
		s.mergeRecord(market, other)
	}
	return true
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
