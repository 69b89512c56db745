package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A replica serves only the history that it has applied, and learns of a commit only from a leader. So before
// a rebuild gives up missing history, its source tells the other survivors which of their entries are committed.

// committedTerms maps terms to the index of a committed entry. Every earlier entry of
// such a term is committed too, in any log, because one leader has appended all of them.
type committedTerms map[uint64]uint64

func (c committedTerms) encode(generation Generation) (data []byte) {
	for term, index := range c {
		// Append fails only for a type without a fixed size.
		data, _ = binary.Append(data, binary.BigEndian, encodedEntry{generation.Number, generation.GroupID, term, index})
	}
	return data
}

// parseCommittedTerms omits the entries of other generations.
func parseCommittedTerms(data []byte, generation Generation) (committedTerms, error) {
	entrySize := binary.Size(encodedEntry{})
	entries, terms := make([]encodedEntry, len(data)/entrySize), committedTerms{}
	if size, err := binary.Decode(data, binary.BigEndian, entries); err != nil || size != len(data) {
		return nil, fmt.Errorf("list of committed entries has %d bytes, expected a multiple of %d", len(data), entrySize)
	}
	for _, entry := range entries {
		if (Generation{Number: entry.GenerationNumber, GroupID: entry.GroupID}) == generation {
			terms[entry.Term] = entry.Index
		}
	}
	return terms, nil
}

// findCommitIndex returns the last entry of log that is known to be committed, and at least commitIndex.
func (c committedTerms) findCommitIndex(log *raftlog.Log, commitIndex uint64) uint64 {
	for _, last := log.GetBounds(); last.Index > commitIndex; last.Index-- {
		if term, err := log.Term(last.Index); err == nil && last.Index <= c[term] {
			return last.Index
		}
	}
	return commitIndex
}

// listCommittedTerms stops at the applied index, so that no peer expires history that this replica retains.
func (r *replica) listCommittedTerms() committedTerms {
	appliedIndex, terms := r.applied.GetIndex(), committedTerms{}
	for index := appliedIndex; index > 0; index-- {
		term, err := r.raftLog.Term(index)
		if err != nil || index == appliedIndex && term != r.applied.GetTerm() {
			break
		}
		terms[term] = max(terms[term], index)
	}
	// The witness's entry of a voter that has been down may precede this log.
	if r.witnessed.Generation == membership.GetGeneration(r.applied.GetMembership()) {
		for _, synced := range r.witnessed.Synced {
			if synced.Index <= appliedIndex && !r.contradictsApplied(synced.Index, synced.Term) {
				terms[synced.Term] = max(terms[synced.Term], synced.Index)
			}
		}
	}
	return terms
}

// ApplyCommittedAtPeers returns once each running replica of this generation has applied those entries
// of its log that this replica has applied. It does nothing in a group with a leader.
// It also calls the recovery sources that send no status. If one of those fails, so do the reads of its unapplied history.
func (g *Group) ApplyCommittedAtPeers(ctx context.Context) error {
	var peers []network.Identity
	var request []byte
	err := g.callReplica(ctx, func(r *replica) error {
		if r.surveyReplicas().HasLeader {
			return nil
		}
		generation := membership.GetGeneration(r.applied.GetMembership())
		for _, p := range r.peers.ListRunning() {
			if getPeerGeneration(p) == generation && p.Status.GetAppliedIndex() < min(p.GetLast().Index, r.applied.GetIndex()) {
				peers = append(peers, p.Identity)
			}
		}
		request = r.listCommittedTerms().encode(generation)
		return nil
	})
	ctx, cancel := context.WithTimeout(ctx, transfer.RepairCallTimeout)
	defer cancel()
	callPeer := func(ctx context.Context, peer network.Identity) ([]byte, error) {
		return g.config.Mesh.Call(ctx, peer, transport.KindApplyCommitted, request)
	}
	sources := slices.DeleteFunc(g.ListRecoverySources(), func(source network.Identity) bool {
		return len(request) == 0 || slices.Contains(peers, source) || !g.config.Mesh.IsConnected(source)
	})
	for result := range transport.CallAll(ctx, slices.Concat(peers, sources), callPeer) {
		if result.Err != nil && slices.Contains(peers, result.Peer) {
			err = errors.Join(err, fmt.Errorf("apply the last log entries of %s: %w; repeat the command, or stop that node", result.Peer, result.Err))
		}
	}
	return err
}

func (g *Group) handleApplyCommitted(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
	if err := g.CheckMember(from); err != nil {
		return nil, err
	}
	var commitIndex uint64
	err := g.callReplica(ctx, func(r *replica) error {
		terms, err := parseCommittedTerms(request, membership.GetGeneration(r.applied.GetMembership()))
		if err != nil || r.leaderID != raft.None {
			return err
		}
		// Without a leader, Raft takes a commit index only from its storage.
		if commitIndex = terms.findCommitIndex(r.raftLog, r.commitIndex); commitIndex > r.commitIndex {
			r.stop(&store.RestartError{Change: func() error {
				metadata := g.store.GetLog().GetMetadata()
				metadata.Commit = terms.findCommitIndex(g.store.GetLog(), metadata.Commit)
				return g.store.GetLog().Append(metadata, nil)
			}})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return nil, g.waitApplied(ctx, commitIndex)
}

// unappliedRange is the part of a peer's log that follows its applied state.
type unappliedRange struct {
	peer       network.Identity
	firstIndex uint64
	last       raftlog.Position
}

// FetchUnappliedCommands returns the commands that the running replicas of this generation have logged but not applied.
// They may be uncommitted, or repeated. Each replica's are in log order, and the newest log is first: in an older one,
// an entry that differs was replaced.
func (g *Group) FetchUnappliedCommands(ctx context.Context) (commands [][]byte, err error) {
	var ranges []unappliedRange
	err = g.callReplica(ctx, func(r *replica) error {
		peers := slices.SortedFunc(slices.Values(r.peers.ListRunning()), func(p, other *peertable.Peer) int { return compareLogs(other, p) })
		for _, p := range peers {
			if getPeerGeneration(p) == membership.GetGeneration(r.applied.GetMembership()) {
				ranges = append(ranges, unappliedRange{p.Identity, p.Status.GetAppliedIndex() + 1, p.GetLast()})
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, unapplied := range ranges {
		entries, err := g.fetchUnappliedEntries(ctx, unapplied)
		if err != nil {
			return nil, fmt.Errorf("read the last log entries of %s: %w; repeat the command, or stop that node", unapplied.peer, err)
		}
		for _, entry := range entries {
			if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
				commands = append(commands, entry.GetData())
			}
		}
	}
	return commands, nil
}

// fetchUnappliedEntries reads backwards, and ends early at the start of the peer's log or at a damaged entry.
func (g *Group) fetchUnappliedEntries(ctx context.Context, unapplied unappliedRange) (entries []*raftpb.Entry, err error) {
	for index := unapplied.last.Index; index >= unapplied.firstIndex; index = entries[0].GetIndex() - 1 {
		earlier, err := g.repairer.FetchEntries(ctx, unapplied.peer, unapplied.firstIndex, raftlog.Position{Index: index})
		if err != nil || len(earlier) == 0 {
			return entries, err
		}
		entries = append(earlier, entries...)
	}
	return entries, nil
}
