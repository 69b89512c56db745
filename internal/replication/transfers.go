package replication

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file connects the senders and the receiver of snapshots to the replica.

type snapshotTransfer struct {
	cancel context.CancelFunc
	// sourceIndex is at most the index of the state that is being sent.
	sourceIndex uint64
}

func (r *replica) startSnapshotTransfer(message *raftpb.Message) {
	followerID := message.GetTo()
	p := r.peers.FindByRaftID(followerID)
	if p == nil || r.transfers[p.Identity] != nil {
		r.node.ReportSnapshot(followerID, raft.SnapshotFailure)
		return
	}
	ctx, cancel := context.WithCancel(r.ctx)
	r.transfers[p.Identity] = &snapshotTransfer{cancel: cancel, sourceIndex: r.applied.GetIndex()}
	r.log.Info("sending snapshot", "peer", p.Identity)
	sender := transfer.Sender{Mesh: r.group.config.Mesh, Follower: p.Identity, ChunkSize: r.group.limits.snapshotChunkSize}
	r.startWorker(func() error {
		result := raft.SnapshotFinish
		err := r.group.View(func(state pebble.Reader) error { return sender.SendSnapshot(ctx, state, message) })
		if err != nil {
			result = raft.SnapshotFailure
			if ctx.Err() == nil {
				r.log.Warn("send snapshot", "peer", p.Identity, "error", err)
			}
			wakeup.Sleep(ctx, maintenanceInterval) // Backs off before Raft tries again.
		}
		cancel()
		return r.runInLoop(context.Background(), func() {
			delete(r.transfers, p.Identity)
			r.node.ReportSnapshot(followerID, result)
		})
	})
}

func (r *replica) cancelUselessSnapshots() {
	for identity, transfer := range r.transfers {
		if p := r.peers.FindByIdentity(identity); p == nil || !r.isLeader() || p.GetSilence() > snapshotPeerTimeout ||
			r.getProgress()[p.Status.GetRaftId()].State != tracker.StateSnapshot {
			transfer.cancel()
		}
	}
}

func (g *Group) handleSnapshotChunk(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
	if err := g.checkSender(from); err != nil {
		return nil, err
	}
	r := g.getReplica()
	if r == nil {
		return nil, ErrUnavailable
	}
	return r.receiver.ReceiveChunk(ctx, from, request)
}

// offerSnapshot reports whether Raft has taken staged, which it may not need.
func (r *replica) offerSnapshot(
	ctx context.Context, from network.Identity, message *raftpb.Message, staged *store.StagedSnapshot,
) (bool, error) {
	message.Type, message.Snapshot = raftpb.MsgSnap.Enum(), transfer.NewSnapshot(staged.Applied)
	isAccepted := make(chan bool, 1)
	err := r.runInLoop(ctx, func() {
		defer func() {
			isAccepted <- r.offeredSnapshot == nil
			r.offeredSnapshot = nil
		}()
		r.offeredSnapshot = staged
		r.receiveRaftMessage(from, message)
		r.handleReady()
	})
	return err == nil && <-isAccepted, err
}

// acceptSnapshot records that Raft has restored the offered snapshot.
func (r *replica) acceptSnapshot() {
	applied := r.offeredSnapshot.Applied
	r.last = raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}
	r.membership, r.pendingMembership = applied.GetMembership(), nil
}
