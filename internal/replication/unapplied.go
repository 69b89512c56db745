package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ApplyCommittedAtPeers returns once each running replica of this generation has applied those entries
// of its log that this replica has applied. It does nothing in a group with a leader.
// It also calls the recovery sources that send no status. If one of those fails, so do the reads of its unapplied history.
func (g *Group) ApplyCommittedAtPeers(ctx context.Context) error {
	var peers []network.Identity
	var request []byte
	err := g.callReplica(ctx, func(r *replica) error {
		if r.view.ComputeReplicaSetStatus(g.access).HasLeader {
			return nil
		}
		generation := membership.GetGeneration(r.view.Applied.GetMembership())
		for _, p := range r.view.Peers.ListRunning() {
			if p.GetGeneration() == generation && p.Status.GetAppliedIndex() < min(p.GetLast().Index, r.view.Applied.GetIndex()) {
				peers = append(peers, p.Identity)
			}
		}
		request = r.view.ListCommittedTerms().Encode(generation)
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
		terms, err := recovery.ParseCommittedTerms(request, membership.GetGeneration(r.view.Applied.GetMembership()))
		if err != nil || r.view.HasLeader() {
			return err
		}
		// Without a leader, Raft takes a commit index only from its storage.
		if commitIndex = terms.FindCommitIndex(r.view.Log, r.view.CommitIndex); commitIndex > r.view.CommitIndex {
			r.stop(&store.RestartError{Change: func() error {
				metadata := g.store.GetLog().GetMetadata()
				metadata.Commit = terms.FindCommitIndex(g.store.GetLog(), metadata.Commit)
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

// applySnapshotPrefix is transfer.ReceiverConfig.ApplyPrefix.
func (r *replica) applySnapshotPrefix(ctx context.Context, from network.Identity, message *raftpb.Message, snapshot *peerpb.ReplicationAppliedState) bool {
	indexes := make(chan uint64, 1)
	err := r.runInLoop(ctx, func() {
		defer close(indexes) // Raft reports a failed read of the log by a panic.
		if index, isCommitted := r.core.CommitSnapshotPrefix(from, message, snapshot); isCommitted {
			indexes <- index
		}
	})
	if err != nil {
		return false
	}
	index, isCommitted := <-indexes
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	return isCommitted && r.group.waitApplied(ctx, index) == nil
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
		peers := slices.SortedFunc(slices.Values(r.view.Peers.ListRunning()), func(p, other *peertable.Peer) int { return other.CompareLog(p) })
		for _, p := range peers {
			if p.GetGeneration() == membership.GetGeneration(r.view.Applied.GetMembership()) {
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
