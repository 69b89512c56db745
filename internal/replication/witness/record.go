// Package witness keeps each gateway group's generation and progress at the registry nodes and the keypers, so that a group
// whose disks are all old can tell.
//
// A record only grows, and any two records merge. It therefore needs no log and no leader: a write
// goes to a majority of the registry nodes, and a read hears a majority. Invariants:
//
//   - A recovery rebuilds the group only after a majority has synced its generation. A node that has it refuses the
//     probes and offers of older generations, and no bid is acknowledged without a majority's answers to a probe.
//   - A starting gateway hears a majority before it votes or answers, and so learns of every such generation.
//   - No write is acknowledged before a majority has synced a record that covers it, and the keypers have confirmed one (confirm.go).
//   - No node lowers a record. A wiped or restored one relearns it from its peers (catchup.go), the keypers and the gateways.
//
// For each market a registry node keeps on disk the generation, the first round that each recovery marked, the last
// committed entry, the last entry that each voter synced, and the revocations.
// A crash between a claim and its rebuild leaves the group stopped, and the
// next recovery claims a higher generation.
//
// A recovery's survivor may have been a deposed leader, whose log has other bids under the same sequence numbers.
// A disk of the generation before therefore shares only the settled rounds with the new one, and a disk of any
// other generation verifies all of its history.
package witness

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxStartCount bounds a record. Older starts are combined, after which a recovery may mark more rounds.
	maxStartCount = 64
	// maxNumber plus the Unix time in milliseconds bounds a number. The bound grows, so that every number has a successor.
	maxNumber = 1 << 61
	// maxRecordSize holds 64 gateways and full lists. It keeps one market from filling the messages that all share.
	maxRecordSize = 12 << 10
)

// record is immutable, and nil for a group of which nothing is known.
type record = peerpb.GenerationRecord

func newRecord(checkpoint replication.Checkpoint) *record {
	r := &record{
		Number: checkpoint.Generation.Number, GroupId: checkpoint.Generation.GroupID,
		Term: checkpoint.Committed.Term, Index: checkpoint.Committed.Index, Synced: map[string]*peerpb.LogPosition{},
		FenceTerm: checkpoint.FenceTerm, MembershipVersion: checkpoint.MembershipVersion,
	}
	for voter, position := range checkpoint.Synced {
		r.Synced[voter] = &peerpb.LogPosition{Term: position.Term, Index: position.Index}
	}
	return r
}

func getGeneration(r *record) replication.Generation {
	return replication.Generation{Number: r.GetNumber(), GroupID: r.GetGroupId()}
}

func getCheckpoint(r *record) replication.Checkpoint {
	checkpoint := replication.Checkpoint{
		Generation: getGeneration(r), Committed: raftlog.Position{Term: r.GetTerm(), Index: r.GetIndex()},
		Synced: map[string]raftlog.Position{}, FenceTerm: r.GetFenceTerm(), MembershipVersion: r.GetMembershipVersion(),
	}
	for voter, position := range r.GetSynced() {
		checkpoint.Synced[voter] = raftlog.Position{Term: position.GetTerm(), Index: position.GetIndex()}
	}
	return checkpoint
}

func getKeyperPosition(r *record) raftlog.Position {
	return raftlog.Position{Term: r.GetKeyperPosition().GetTerm(), Index: r.GetKeyperPosition().GetIndex()}
}

func checkRecord(r *record) error {
	if limit := maxNumber + uint64(time.Now().UnixMilli()); r.GetNumber() > limit {
		return fmt.Errorf("generation number is %d, expected at most %d", r.GetNumber(), limit)
	}
	if size := proto.Size(r); size > maxRecordSize {
		return fmt.Errorf("generation record has %d bytes, expected at most %d", size, maxRecordSize)
	}
	// These bounds keep the merger of two valid records below maxRecordSize.
	for voter := range r.GetSynced() {
		if len(voter) != hex.EncodedLen(len(network.Identity{})) || len(r.GetSynced()) > network.MaxGateways {
			return fmt.Errorf("generation record has voter %.80q among %d, expected identities of at most %d",
				voter, len(r.GetSynced()), network.MaxGateways)
		}
	}
	if count := len(r.GetStarts()); count > maxStartCount {
		return fmt.Errorf("generation record has %d starts, expected at most %d", count, maxStartCount)
	}
	return nil
}

// mergeRecords returns the newer checkpoint with the starts of both records.
func mergeRecords(own, other *record) *record {
	newer, older := own, other
	if current := getCheckpoint(own); own.GetGroupId() == 0 || getCheckpoint(other).IsAheadOf(current.Generation, current.Committed) {
		newer, older = other, own
	}
	merged := &record{}
	proto.Merge(merged, newer)
	// A recovery closes the rounds that an earlier generation has closed.
	merged.ClosedRound = max(own.GetClosedRound(), other.GetClosedRound())
	merged.TraderRevision, merged.OmitsRevocations = max(own.GetTraderRevision(), other.GetTraderRevision()), false
	merged.RevocationRevision = max(own.GetRevocationRevision(), other.GetRevocationRevision())
	merged.Format, merged.MaxFormat = max(own.GetFormat(), other.GetFormat()), 0
	merged.UnwitnessedRound = max(own.GetUnwitnessedRound(), other.GetUnwitnessedRound())
	merged.KeyperClosedRound = max(own.GetKeyperClosedRound(), other.GetKeyperClosedRound())
	merged.HasConsumers = own.GetHasConsumers() || other.GetHasConsumers()
	merged.DiscardedRounds = mergeDiscardedRounds(own.GetDiscardedRounds(), other.GetDiscardedRounds())
	merged.FullRounds = mergeFullRounds(merged.GetClosedRound(), own.GetFullRounds(), other.GetFullRounds())
	if getGeneration(older) == getGeneration(newer) {
		merged.FenceTerm = max(own.GetFenceTerm(), other.GetFenceTerm())
		merged.MembershipVersion = max(own.GetMembershipVersion(), other.GetMembershipVersion())
		if getKeyperPosition(older).Compare(getKeyperPosition(newer)) > 0 {
			merged.KeyperPosition = older.GetKeyperPosition()
		}
		// Only a leader knows the voters, but any gateway reports entries, so the newer record may have inherited its voters from the earlier report.
		later, earlier := newer, older
		if len(newer.GetSynced()) == 0 || findHighestPosition(newer.GetSynced()).Compare(findHighestPosition(older.GetSynced())) < 0 {
			later, earlier = older, newer
		}
		merged.Synced = mergeSynced(later.GetSynced(), earlier.GetSynced())
	}
	merged.TermStarts = mergeTermStarts(maxTermStartCount, own.GetTermStarts(), other.GetTermStarts())
	starts := slices.Concat(own.GetStarts(), other.GetStarts())
	slices.SortFunc(starts, func(a, b *peerpb.GenerationStart) int {
		return cmp.Or(cmp.Compare(a.GetNumber(), b.GetNumber()), cmp.Compare(a.GetFirstRound(), b.GetFirstRound()))
	})
	starts = slices.CompactFunc(starts, func(a, b *peerpb.GenerationStart) bool { return a.GetNumber() == b.GetNumber() })
	for ; len(starts) > maxStartCount; starts = starts[1:] {
		firstRound := min(starts[0].GetFirstRound(), starts[1].GetFirstRound())
		starts[1] = &peerpb.GenerationStart{Number: starts[1].GetNumber(), FirstRound: firstRound}
	}
	merged.Starts = starts
	return merged
}

// mergeSynced returns the voters of the later leader's report, each with its highest position.
func mergeSynced(newer, older map[string]*peerpb.LogPosition) map[string]*peerpb.LogPosition {
	merged := maps.Clone(newer)
	// A new leader knows nothing of a voter that is down.
	for voter, position := range newer {
		if older[voter].GetIndex() > position.GetIndex() {
			merged[voter] = older[voter]
		}
	}
	return merged
}

// findHighestPosition returns the entry that the leader had applied when it reported synced.
func findHighestPosition(synced map[string]*peerpb.LogPosition) (highest raftlog.Position) {
	for _, encoded := range synced {
		if position := (raftlog.Position{Term: encoded.GetTerm(), Index: encoded.GetIndex()}); position.Compare(highest) > 0 {
			highest = position
		}
	}
	return highest
}

// findFirstUncertainRound returns the first round for which a replica of the generation with survivorNumber may lack
// a bid. That can precede its own firstOpen, because a generation can close rounds after a later one has forked from it.
func findFirstUncertainRound(r *record, survivorNumber uint64, firstOpen network.Round) network.Round {
	first := firstOpen
	for _, start := range r.GetStarts() {
		if start.GetNumber() > survivorNumber {
			first = min(first, network.Round(start.GetFirstRound()))
		}
	}
	return first
}
