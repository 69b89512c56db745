package replication

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Damage splits a Raft log into runs of intact records. Every record holds the term and
// the vote, so the last run has those. The entries before that run are found backwards:
// by Raft's log matching property, any log that has an entry of the same index and term
// has the same entries before it. The state, or a peer's, replaces the applied ones.

// readApplied returns nil if the state is unreadable.
func (g *Group) readApplied() (applied *peerpb.ReplicationAppliedState) {
	_ = g.useState(func(state *stateDatabase) (err error) { // An error leaves applied nil.
		applied, err = readAppliedState(state.db)
		return err
	})
	return applied
}

// setLogRuns sets what readEntries serves. It waits for the readers of the previous runs.
func (g *Group) setLogRuns(runs ...*raftlog.Log) {
	g.repair.logMutex.Lock()
	defer g.repair.logMutex.Unlock()
	g.repair.logRuns = runs
}

// HasUnappliedEntries reports whether the Raft log, or what is left of it, goes beyond the applied state.
func (g *Group) HasUnappliedEntries() bool {
	appliedIndex := g.readApplied().GetIndex()
	g.repair.logMutex.RLock()
	defer g.repair.logMutex.RUnlock()
	return slices.ContainsFunc(g.repair.logRuns, func(run *raftlog.Log) bool {
		_, last := run.GetBounds()
		return last.Index > appliedIndex
	})
}

// readLogMetadata returns the zero value if nothing of the log is readable.
func (g *Group) readLogMetadata() raftlog.Metadata {
	g.repair.logMutex.RLock()
	defer g.repair.logMutex.RUnlock()
	if runs := g.repair.logRuns; len(runs) > 0 {
		return runs[len(runs)-1].GetMetadata()
	}
	return raftlog.Metadata{}
}

func (g *Group) readEntries(_ context.Context, request *peerpb.RepairEntriesRequest) (*peerpb.RepairEntries, error) {
	if own, other := g.readApplied().GetMembership().GetGroupId(), request.GetGroupId(); own != 0 && other != 0 &&
		own != other {
		return nil, fmt.Errorf("the log belongs to group %x, not to %x", own, other)
	}
	g.repair.logMutex.RLock()
	defer g.repair.logMutex.RUnlock()
	if len(g.repair.logRuns) == 0 {
		return nil, ErrUnavailable
	}
	response := &peerpb.RepairEntries{}
	for _, run := range slices.Backward(g.repair.logRuns) {
		index := request.GetIndex()
		if request.GetTerm() != 0 {
			// Entries of one term come from one leader's log, so the preceding entry may show the match too.
			if index--; !hasEntry(run, index+1, request.GetTerm()) && !hasEntry(run, index, request.GetTerm()) {
				continue
			}
		}
		_, last := run.GetBounds()
		for size := 0; index <= last.Index && index >= max(1, request.GetFirstIndex()) &&
			size < g.limits.snapshotChunkSize; index-- {
			entries, err := run.Entries(index, index+1, 0)
			if err != nil {
				break // The run starts here, or the entry is damaged.
			}
			response.Entries, size = append(response.Entries, marshalMessage(entries[0])), size+proto.Size(entries[0])
		}
		if len(response.Entries) > 0 {
			break
		}
	}
	return response, nil
}

func hasEntry(log *raftlog.Log, index, term uint64) bool {
	actualTerm, err := log.Term(index)
	return err == nil && actualTerm == term
}

// fetchEntries returns consecutive entries in ascending order.
func (g *Group) fetchEntries(
	ctx context.Context, source network.Identity, firstIndex uint64, end raftlog.Position,
) ([]*raftpb.Entry, error) {
	request := &peerpb.RepairEntriesRequest{
		GroupId: g.readApplied().GetMembership().GetGroupId(), FirstIndex: firstIndex, Index: end.Index, Term: end.Term,
	}
	var response peerpb.RepairEntries
	if err := g.callSource(ctx, source, transport.KindFetchEntries, request, &response); err != nil {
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

// prependEntries extends entries backwards to firstIndex, as far as any source can.
func (g *Group) prependEntries(ctx context.Context, entries []*raftpb.Entry, firstIndex uint64) []*raftpb.Entry {
	for previousCount := 0; len(entries) > previousCount && entries[0].GetIndex() > firstIndex; {
		previousCount = len(entries)
		for _, source := range g.ListReplicas() {
			end := raftlog.Position{Term: entries[0].GetTerm(), Index: entries[0].GetIndex()}
			if earlier, err := g.fetchEntries(ctx, source, firstIndex, end); err == nil && len(earlier) > 0 {
				entries = append(earlier, entries...)
				break
			}
		}
	}
	return entries
}

// fetchLastEntry stands in for a damaged last entry, whose term is unknown. If that entry
// was committed and has a copy, then it is the only one that all other voters agree on.
func (g *Group) fetchLastEntry(ctx context.Context, index, maxTerm uint64) (found []*raftpb.Entry) {
	desired, _ := g.getDesiredMembers()
	for _, member := range desired {
		if member.NonVoting || member.Identity == g.config.Self {
			continue
		}
		entries, err := g.fetchEntries(ctx, member.Identity, index, raftlog.Position{Index: index})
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
func (g *Group) repairLog(ctx context.Context, tail *raftlog.Log) (err error) {
	metadata, applied := tail.GetMetadata(), g.readApplied()
	base, last := tail.GetBounds()
	var entries []*raftpb.Entry
	switch {
	case last.Index <= applied.GetIndex():
	case last.Index == base.Index:
		// These may not be the entries that this replica knew to be committed.
		entries, metadata.Commit = g.fetchLastEntry(ctx, last.Index, metadata.Term), applied.GetIndex()
	default:
		if entries, err = tail.Entries(max(base.Index+1, applied.GetIndex()), last.Index+1, math.MaxUint64); err != nil {
			return err
		}
	}
	entries = g.prependEntries(ctx, entries, applied.GetIndex())
	if missingIndex := last.Index - uint64(len(entries)); applied == nil || missingIndex > applied.GetIndex() {
		if applied, err = g.fetchState(ctx, metadata.RaftID, missingIndex, missingIndex); err != nil {
			return fmt.Errorf("replace log entry %d: %w", missingIndex, err)
		}
		metadata.StateGeneration++
		if err := g.renameFetchedState(applied, metadata.StateGeneration); err != nil {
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
	g.metrics.repairs.WithLabelValues(repairLogFromPeers).Inc()
	g.log.Warn("rewriting the damaged Raft log", "base_index", base.Index, "entry_count", len(entries))
	return errors.Join(g.closeStore(), raftlog.Replace(g.config.Directory.FS, g.getPath(currentName, logName),
		metadata, base, entries))
}
