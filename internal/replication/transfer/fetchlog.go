package transfer

import (
	"context"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Damage splits a Raft log into runs of intact records. Every record holds the term and
// the vote, so the last run has those. The entries before that run are found backwards:
// by Raft's log matching property, any log that has an entry of the same index and term
// has the same entries before it. The state, or a peer's, replaces the applied ones.

// FetchEntries returns consecutive entries in ascending order.
func (r *Repairer) FetchEntries(
	ctx context.Context, source network.Identity, firstIndex uint64, end raftlog.Position,
) ([]*raftpb.Entry, error) {
	request := &peerpb.RepairEntriesRequest{
		GroupId: r.store.ReadApplied().GetMembership().GetGroupId(), FirstIndex: firstIndex, Index: end.Index, Term: end.Term,
	}
	var response peerpb.RepairEntries
	if err := r.callSource(ctx, source, transport.KindFetchEntries, request, &response); err != nil {
		return nil, err
	}
	entries, expectedIndex := make([]*raftpb.Entry, len(response.GetEntries())), end.Index
	if end.Term != 0 {
		expectedIndex--
	}
	for offset, data := range response.GetEntries() {
		entry := &raftpb.Entry{}
		if err := proto.Unmarshal(data, entry); err != nil || entry.GetIndex() != expectedIndex {
			return nil, fmt.Errorf("%s sent no valid entry for index %d", source, expectedIndex)
		}
		entries[len(entries)-1-offset] = entry
		expectedIndex--
	}
	return entries, nil
}

// listStalledPeers returns the replicas that send no status because their own repair keeps failing, and that serve all of their data.
// One that is starting, or whose reads fail, may still supply a lost entry.
func (r *Repairer) listStalledPeers(ctx context.Context) (stalled []network.Identity) {
	if r.store.GetLog() != nil {
		return nil // Only the loss of an entry depends on them.
	}
	request := &peerpb.RepairEntriesRequest{GroupId: r.store.ReadApplied().GetMembership().GetGroupId()}
	for result := range transport.CallAll(ctx, r.group.ListReplicas()[1:], func(ctx context.Context, peer network.Identity) (*peerpb.RepairEntries, error) {
		response := &peerpb.RepairEntries{}
		return response, r.callSource(ctx, peer, transport.KindFetchEntries, request, response)
	}) {
		if result.Err == nil && result.Value.GetIsStalled() {
			stalled = append(stalled, result.Peer)
		}
	}
	return stalled
}

// prependEntries extends entries backwards to firstIndex, as far as any source can.
func (r *Repairer) prependEntries(ctx context.Context, entries []*raftpb.Entry, firstIndex uint64) []*raftpb.Entry {
	for previousCount := 0; len(entries) > previousCount && entries[0].GetIndex() > firstIndex; {
		previousCount = len(entries)
		for _, source := range r.group.ListReplicas() {
			end := raftlog.Position{Term: entries[0].GetTerm(), Index: entries[0].GetIndex()}
			if earlier, err := r.FetchEntries(ctx, source, firstIndex, end); err == nil && len(earlier) > 0 {
				entries = append(earlier, entries...)
				break
			}
		}
	}
	return entries
}

// fetchLastEntry stands in for a damaged last entry, whose term is unknown. If that entry
// was committed and has a copy, then it is the only one that all other voters agree on.
func (r *Repairer) fetchLastEntry(ctx context.Context, index, maxTerm uint64) (found []*raftpb.Entry) {
	for _, voter := range r.group.GetRoster().ListVoters() {
		if voter == r.self {
			continue
		}
		entries, err := r.FetchEntries(ctx, voter, index, raftlog.Position{Index: index})
		switch {
		case err == nil && len(entries) == 0:
		case err != nil || entries[0].GetTerm() > maxTerm || found != nil && found[0].GetTerm() != entries[0].GetTerm():
			return nil
		default:
			found = entries
		}
	}
	return found
}

// repairLog replaces the damaged log with one that continues a state and ends as tail does.
func (r *Repairer) repairLog(ctx context.Context, tail *raftlog.Log) (err error) {
	metadata, applied := tail.GetMetadata(), r.store.ReadApplied()
	base, last := tail.GetBounds()
	var entries []*raftpb.Entry
	switch {
	case last.Index <= applied.GetIndex():
	case last.Index == base.Index:
		// These may not be the entries that this replica knew to be committed.
		entries, metadata.Commit = r.fetchLastEntry(ctx, last.Index, metadata.Term), applied.GetIndex()
	default:
		if entries, err = tail.Entries(max(base.Index+1, applied.GetIndex()), last.Index+1, math.MaxUint64); err != nil {
			return err
		}
	}
	entries = r.prependEntries(ctx, entries, applied.GetIndex())
	if missingIndex := last.Index - uint64(len(entries)); applied == nil || missingIndex > applied.GetIndex() {
		if applied, err = r.fetchState(ctx, metadata.RaftID, missingIndex, missingIndex); err != nil {
			return fmt.Errorf("replace log entry %d: %w", missingIndex, err)
		}
		metadata.StateNumber++
		if err := r.store.RenameFetchedState(applied, metadata.StateNumber, store.RepairStateFromPeers); err != nil {
			return err
		}
	}
	base = raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}
	for len(entries) > 0 && entries[0].GetIndex() <= base.Index {
		if entries[0].GetIndex() == base.Index && entries[0].GetTerm() != base.Term {
			entries = entries[:1] // What follows an entry that was not committed was not committed either.
		}
		entries = entries[1:]
	}
	if metadata.Term < base.Term {
		metadata.Term, metadata.Vote = base.Term, 0
	}
	return r.store.RewriteLog(metadata, base, entries)
}
