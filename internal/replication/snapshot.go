package replication

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The leader sends a snapshot in chunks (chunk.go), several in flight, to a follower's
// receiver (receiver.go). After any error Raft asks for the snapshot again, and the
// transfer continues from the receiver's cursor.

type snapshotTransfer struct {
	cancel context.CancelFunc
	// sourceIndex is at most the applied index that the latest chunk was read at.
	sourceIndex atomic.Uint64
}

func newSnapshot(applied *peerpb.ReplicationAppliedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     marshalMessage(applied),
		Metadata: &raftpb.SnapshotMetadata{Index: new(applied.GetIndex()), Term: new(applied.GetTerm()), ConfState: newConfState(applied.GetMembership())},
	}
}

func (r *replica) startSnapshotTransfer(message *raftpb.Message) {
	followerID := message.GetTo()
	p := r.findPeer(followerID)
	if p == nil || p.transfer != nil {
		r.node.ReportSnapshot(followerID, raft.SnapshotFailure)
		return
	}
	ctx, cancel := context.WithCancel(r.ctx)
	transfer := &snapshotTransfer{cancel: cancel}
	transfer.sourceIndex.Store(r.applied.GetIndex())
	p.transfer = transfer
	r.log.Info("sending snapshot", "peer", p.identity)
	r.startWorker(func() error {
		result := raft.SnapshotFinish
		if err := r.sendSnapshot(ctx, p.identity, transfer, message); err != nil {
			result = raft.SnapshotFailure
			if ctx.Err() == nil {
				r.log.Warn("send snapshot", "peer", p.identity, "error", err)
			}
			wakeup.Sleep(ctx, maintenanceInterval) // Backs off before Raft tries again.
		}
		cancel()
		return r.runInLoop(context.Background(), func() {
			p.transfer = nil
			r.node.ReportSnapshot(followerID, result)
		})
	})
}

func (r *replica) cancelUselessSnapshots() {
	for _, p := range r.peers {
		if p.transfer != nil && (!r.isLeader() || time.Since(p.receivedAt) > snapshotPeerTimeout || r.getProgress()[p.status.GetRaftId()].State != tracker.StateSnapshot) {
			p.transfer.cancel()
		}
	}
}

// errCursorMoved means that the receiver ignored a chunk because its cursor was not the chunk's base.
var errCursorMoved = errors.New("the receiver's cursor is not the expected one")

func (r *replica) sendSnapshot(ctx context.Context, to network.Identity, transfer *snapshotTransfer, message *raftpb.Message) error {
	for {
		if err := r.sendChunks(ctx, to, transfer, message); !errors.Is(err, errCursorMoved) {
			return err
		}
	}
}

// sendChunks asks for the receiver's cursor and sends all chunks that follow it. Each
// is built from the cursor that its predecessor results in, without waiting for that.
func (r *replica) sendChunks(ctx context.Context, to network.Identity, transfer *snapshotTransfer, message *raftpb.Message) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transferID, limits := rand.Uint64(), r.group.limits
	chunk := &peerpb.ReplicationSnapshotChunk{LeaderTerm: message.GetTerm(), TransferId: transferID}
	cursor, err := r.deliverChunk(ctx, to, marshalMessage(chunk))
	if err != nil {
		return err
	}
	var pendingResults []chan error
	for sequence := uint64(1); len(chunk.GetMessage()) == 0; sequence++ {
		transfer.sourceIndex.Store(r.appliedIndex.Load())
		err = r.group.View(func(state pebble.Reader) (err error) {
			chunk, err = buildChunk(state, cursor, limits.snapshotChunkSize, chunk.GetMutations()[:0])
			return err
		})
		if err != nil {
			return err
		}
		chunk.LeaderTerm, chunk.TransferId, chunk.Sequence = message.GetTerm(), transferID, sequence
		maxPendingCount := limits.snapshotLookahead
		if chunk.GetApplied().GetCursor() == nil {
			chunk.Message, maxPendingCount = marshalMessage(message), 0
		} else if sequence == 1 {
			maxPendingCount = 0 // The receiver's cursor may move until it has a staging database.
		}
		cursor = getCursor(chunk.GetApplied())
		request, expected, result := marshalMessage(chunk), cursor, make(chan error, 1)
		calls.Go(func() {
			actual, err := r.deliverChunk(ctx, to, request)
			if err == nil && !proto.Equal(actual, expected) {
				err = errCursorMoved
			}
			result <- err
		})
		for pendingResults = append(pendingResults, result); len(pendingResults) > maxPendingCount; pendingResults = pendingResults[1:] {
			if err := <-pendingResults[0]; err != nil {
				return err
			}
		}
	}
	return nil
}

// deliverChunk returns the receiver's cursor.
func (r *replica) deliverChunk(ctx context.Context, to network.Identity, request []byte) (*snapshotCursor, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotChunkTimeout)
	defer cancel()
	response, err := r.group.config.Mesh.Call(ctx, to, transport.KindSnapshotChunk, request)
	if err != nil {
		return nil, err
	}
	cursor := &snapshotCursor{}
	if err := proto.Unmarshal(response, cursor); err != nil {
		return nil, fmt.Errorf("parse snapshot cursor: %w", err)
	}
	return cursor, nil
}
