package replication

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An operator can rebuild a group that has lost a majority from its newest surviving replica.
//
// That replica commits its whole log (but see TermStart and Config.RebuildsFromCommit), because it cannot know which entries were acknowledged, and
// appends changes that leave it as the only voter of a new generation. The others see its status,
// set their own files aside and join as empty nodes do. Invariants:
//
//   - The changes and the caller's commands, which tell the state machine of the loss, are one log
//     record. No crash can leave a working group that does not know that it was rebuilt.
//   - A generation has its own group ID, so it exchanges no Raft message with an earlier one. A
//     replica that returns later cannot bring back a log that contradicts it.
//   - The new generation accepts only reproducible commands (Config.IsReproducible) until a majority of
//     the desired voters have joined, so the acknowledgement of any other means as many copies as ever.
//   - Files that are set aside are never deleted: they may hold the only copy of lost commands. They
//     return if the new generation is lost before this replica has received any of it (superseded.go).

// Rebuild makes this replica the only source of generation, whose first commands
// are commands. It changes nothing if check, which gets a current survey, returns an error.
func (g *Group) Rebuild(ctx context.Context, generation Generation, commands [][]byte, check func(Survey) error) error {
	stored := make(chan error, 1)
	err := g.callReplica(ctx, func(r *replica) error {
		if r.isReplaying() || r.ctx.Err() != nil {
			return fmt.Errorf("%w: it is restarting", ErrUnavailable)
		}
		if err := check(r.surveyReplicas()); err != nil {
			return err
		}
		r.stop(&store.RestartError{Change: func() error {
			err := g.storeRebuild(generation, commands)
			stored <- err
			return err
		}})
		return nil
	})
	if err != nil {
		return err
	}
	select {
	case err := <-stored:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// RestartReplica makes later surveys use only statuses that the peers have built after the call.
func (g *Group) RestartReplica() {
	if r := g.getReplica(); r != nil {
		r.restart()
	}
}

func (r *replica) restart() { r.stop(&store.RestartError{}) }

// GetGeneration returns the generation of the applied state.
func (g *Group) GetGeneration() Generation {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return membership.GetGeneration(g.memberships[0])
}

// IsRebuilding reports whether a rebuilt group still waits for a majority of the desired voters.
func (g *Group) IsRebuilding() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.memberships[0].GetIsRebuilding()
}

// refuseWhileRebuilding returns the proposals of batch that the group may commit now, and answers the others.
func (r *replica) refuseWhileRebuilding(batch []*request) []*request {
	if !r.membership.GetIsRebuilding() {
		return batch
	}
	var accepted, refused []*request
	for _, proposal := range batch {
		if isReproducible := r.group.config.IsReproducible; isReproducible != nil && isReproducible(proposal.command) {
			accepted = append(accepted, proposal)
		} else {
			refused = append(refused, proposal)
		}
	}
	r.pending.answerAll(refused, outcomeNotLeader)
	return accepted
}

func (g *Group) storeRebuild(generation Generation, commands [][]byte) error {
	_, last := g.store.GetLog().GetBounds()
	lastIndex, previous, err := g.store.ReadRebuildBase(last.Index)
	maxIndex := g.termStarts.findLastUnreplacedIndex(membership.GetGeneration(previous), last)
	if g.config.RebuildsFromCommit {
		maxIndex = 0
	}
	if maxIndex < last.Index {
		lastIndex, previous, err = g.store.ReadRebuildBase(maxIndex)
	}
	if err != nil {
		return fmt.Errorf("rebuild the group: %w", err)
	}
	metadata := g.store.GetLog().GetMetadata()
	metadata.Term, metadata.Vote = max(metadata.Term, metadata.Horizon)+1, 0
	var entries []*raftpb.Entry
	appendEntry := func(kind raftpb.EntryType, data []byte) {
		metadata.Commit = lastIndex + uint64(len(entries)) + 1
		entries = append(
			entries,
			&raftpb.Entry{Term: new(metadata.Term), Index: new(metadata.Commit), Type: kind.Enum(), Data: data},
		)
	}
	desired, _ := g.getDesiredMembers()
	m := previous
	appendChange := func(change raftpb.ConfChangeType, member *peerpb.ReplicationMember) {
		m = membership.NewSuccessor(m, change, member)
		m.GroupId, m.Generation, m.Format = generation.GroupID, generation.Number, g.config.MaxFormat
		m.IsRebuilding = !membership.HasDesiredMajority(m, desired)
		appendEntry(raftpb.EntryConfChange, peerpb.MustMarshal(membership.NewConfChange(change, member, m)))
	}
	// Raft ignores the addition of a voter that it has.
	appendChange(raftpb.ConfChangeAddNode, &peerpb.ReplicationMember{RaftId: metadata.RaftID, Identity: g.config.Self[:]})
	for _, member := range previous.GetMembers() {
		_, isDesired := membership.FindMember(desired, membership.GetIdentity(member))
		switch {
		case member.GetRaftId() == metadata.RaftID:
		case isDesired || membership.GetIdentity(member) == g.config.Self:
			appendChange(raftpb.ConfChangeRemoveNode, member)
		default:
			// It cannot join again, and may hold the only copy of some history.
			appendChange(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, command := range commands {
		appendEntry(raftpb.EntryNormal, command)
	}
	return g.store.WriteRebuild(g.config.MaxFormat, metadata, entries)
}

// isForeign reports whether a peer with membership, which may be nil, has another history than this replica may join.
func (r *replica) isForeign(membership *peerpb.ReplicationMembership) bool {
	if r.membership == nil {
		return r.isObsolete(membership)
	}
	return membership != nil && membership.GetGroupId() != r.membership.GetGroupId()
}

// handleForeignPeer lets only a leader end this replica, so a stray disk with a high generation cannot take its files.
func (r *replica) handleForeignPeer(p *peertable.Peer) {
	own := membership.GetGeneration(r.membership)
	isSuperseding := getPeerGeneration(p).Compare(own) > 0 || r.hasRestoredMajority(getPeerGeneration(p))
	if isSuperseding && p.ClaimsLeadership() && !r.witnessed.isPending && !r.isObsolete(p.Status.GetMembership()) {
		source := &recovery.SupersedingLeader{Identity: p.Identity, Generation: getPeerGeneration(p), ReplacedGeneration: own}
		r.stop(&store.RestartError{Change: func() error { return r.group.store.ReplaceSupersededFiles(source) }})
	}
}

// hasRestoredMajority reports whether a majority of the voters has returned to an earlier generation, so that this replica's can elect
// no leader again. Only an optional witness lets such a majority go on, and it has supplied all that the later generation acknowledged.
func (r *replica) hasRestoredMajority(earlier Generation) bool {
	if r.group.witnessed.optional.Load() == nil || r.leaderID != 0 || earlier.Compare(membership.GetGeneration(r.membership)) >= 0 {
		return false
	}
	desired, _ := r.group.getDesiredMembers()
	return membership.IsDesiredMajority(desired, func(identity network.Identity) bool {
		p := r.peers.FindForeign(identity)
		return r.peers.IsLive(p) && getPeerGeneration(p) == earlier
	})
}
