package transfer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Chunks go into a staging database beside the current one. Raft hears of it only when it
// is whole and durable, and the history has what this replica needs in order to vote with it.

// ReceiverConfig connects a Receiver to one replica.
type ReceiverConfig struct {
	Store         *store.Store
	ChunkSize     int
	Log           *slog.Logger
	ReceivedBytes prometheus.Counter
	StopReplica   context.CancelCauseFunc
	// ApplyPrefix reports whether the replica is a voter of the snapshot, and has applied each entry of its log that the snapshot includes.
	ApplyPrefix func(context.Context, network.Identity, *raftpb.Message, *peerpb.ReplicationAppliedState) bool
	// OfferToRaft reports whether Raft has taken the snapshot, which it may not need.
	OfferToRaft func(context.Context, network.Identity, *raftpb.Message, *store.StagedSnapshot) (isAccepted bool, err error)
}

// Receiver stores the chunks of snapshots. It is safe for concurrent use.
type Receiver struct {
	config         ReceiverConfig
	replicaContext context.Context

	// lock has capacity 1. Sending to it acquires the fields below.
	lock chan struct{}
	// number is that of the staging database: the current one's plus 1.
	number uint64
	// staging is nil unless it is open.
	staging *stagingDatabase
	// isClean is true once no staging database of an earlier replica can be on the disk.
	isClean bool
	// accepted is the snapshot that Raft has taken, until it is installed. The log
	// may already name it.
	accepted *store.StagedSnapshot
	term     uint64
}

// NewReceiver returns a Receiver that accepts chunks until replicaContext ends.
func NewReceiver(replicaContext context.Context, config ReceiverConfig) *Receiver {
	return &Receiver{
		config: config, replicaContext: replicaContext, lock: make(chan struct{}, 1),
		number: config.Store.GetLog().GetMetadata().StateNumber + 1,
	}
}

// ReceiveChunk answers a Sender's chunk with the cursor.
func (r *Receiver) ReceiveChunk(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
	chunk, message := &peerpb.ReplicationSnapshotChunk{}, &raftpb.Message{}
	if err := errors.Join(proto.Unmarshal(request, chunk), proto.Unmarshal(chunk.GetMessage(), message)); err != nil {
		return nil, err
	}
	mutations, err := store.ParseMutations(chunk.GetMutations())
	isLast := len(chunk.GetMessage()) > 0
	switch {
	case err != nil:
		return nil, fmt.Errorf("parse snapshot chunk: %w", err)
	case chunk.GetLeaderTerm() == 0:
		return nil, errors.New("snapshot chunk has no leader term")
	case chunk.GetBase() != nil && isLast == (chunk.GetApplied().GetCursor() != nil):
		return nil, errors.New("snapshot chunk must have either a cursor or a Raft message")
	}
	r.config.ReceivedBytes.Add(float64(len(request)))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.replicaContext, cancel)()
	select {
	case r.lock <- struct{}{}:
		defer func() { <-r.lock }()
	case <-ctx.Done():
	}
	switch {
	case r.replicaContext.Err() != nil || ctx.Err() != nil:
		return nil, store.ErrUnavailable
	case chunk.GetLeaderTerm() < r.term:
		return nil, fmt.Errorf("snapshot chunk has term %d, expected at least %d", chunk.GetLeaderTerm(), r.term)
	}
	r.term = chunk.GetLeaderTerm()
	cursor, isStored, err := r.storeChunk(chunk, mutations)
	if store.IsDamage(err) {
		r.config.Log.Warn("discarding the received part of a snapshot", "error", err)
		cursor, isStored, err = &snapshotCursor{}, false, r.deleteStaging()
	}
	if err != nil {
		err = fmt.Errorf("store snapshot: %w", err)
		r.config.StopReplica(err)
	} else if isStored && isLast {
		err = r.offerSnapshot(ctx, from, message, chunk.GetApplied())
	}
	return peerpb.MustMarshal(cursor), err
}

// storeChunk stores a chunk if it follows the cursor, and returns the cursor.
func (r *Receiver) storeChunk(
	chunk *peerpb.ReplicationSnapshotChunk, mutations []store.Mutation,
) (cursor *snapshotCursor, isStored bool, err error) {
	if err := r.openStaging(); err != nil {
		return nil, false, err
	}
	readCursor := func() (*snapshotCursor, error) {
		if !chunk.GetAcceptsDigests() {
			return r.staging.cursor, nil
		}
		return r.staging.makeOffer(digestChunkCount * r.config.ChunkSize)
	}
	if cursor, err = readCursor(); err != nil || !proto.Equal(omitDigests(cursor), chunk.GetBase()) {
		return cursor, false, err
	}
	if err := r.staging.storeChunk(r.replicaContext, chunk, mutations); err != nil {
		return nil, false, err
	}
	cursor, err = readCursor()
	return cursor, true, err
}

// MaintainStaging deletes a staging database that the current one has overtaken.
func (r *Receiver) MaintainStaging(appliedIndex uint64, isCaughtUp bool) error {
	select {
	case r.lock <- struct{}{}:
		defer func() { <-r.lock }()
	default:
		return nil
	}
	var sourceIndex uint64
	if r.staging != nil {
		sourceIndex = r.staging.cursor.GetSourceIndex()
	} else if r.isClean {
		return nil
	}
	if sourceIndex == 0 && isCaughtUp || sourceIndex > 0 && sourceIndex <= appliedIndex {
		return r.deleteStaging()
	}
	return nil
}

// openStaging opens the database that an earlier replica has left, or else an empty one.
func (r *Receiver) openStaging() error {
	if r.staging != nil {
		return nil
	}
	r.config.Log.Info("receiving snapshot")
	state, err := r.config.Store.OpenStagingState(r.number)
	if err != nil {
		return err
	}
	r.staging, r.isClean = &stagingDatabase{state: state, cursor: &snapshotCursor{}}, true
	// Pebble retries a failed flush without a delay until it is closed.
	context.AfterFunc(state.WatchFailure(), func() {
		if err := state.GetFailure(); !errors.Is(err, store.ErrReplaced) {
			r.config.StopReplica(fmt.Errorf("store snapshot: %w", err))
		}
	})
	return nil
}

func (r *Receiver) deleteStaging() error {
	if r.staging != nil {
		r.closeState(r.staging.state)
	}
	r.staging, r.isClean = nil, true
	return r.config.Store.DeleteState(r.number)
}

// offerSnapshot passes the whole staging database to Raft, which may not need it.
// If Raft does, it waits for the installation.
func (r *Receiver) offerSnapshot(
	ctx context.Context, from network.Identity, message *raftpb.Message, applied *peerpb.ReplicationAppliedState,
) error {
	isLaggingVoter := r.config.ApplyPrefix(ctx, from, message, applied)
	if err := r.config.Store.PrepareHistory(ctx, r.staging.state, applied, isLaggingVoter); err != nil {
		return fmt.Errorf("fetch the history of the snapshot: %w", err)
	}
	staged := &store.StagedSnapshot{State: r.staging.state, Applied: applied, Installed: make(chan struct{})}
	if isAccepted, err := r.config.OfferToRaft(ctx, from, message, staged); !isAccepted {
		return err
	}
	r.staging, r.accepted = nil, staged
	select {
	case <-staged.Installed:
		r.accepted = nil
		r.number++
		return nil
	case <-r.replicaContext.Done():
		return store.ErrUnavailable
	}
}

func (r *Receiver) closeState(state *store.State) {
	if err := state.Close(); err != nil {
		r.config.Log.Warn("close received snapshot", "error", err)
	}
}

// Close runs after the workers have stopped.
func (r *Receiver) Close() {
	r.lock <- struct{}{}
	if r.accepted != nil && r.accepted.State != r.config.Store.GetState() {
		r.closeState(r.accepted.State)
	}
	if r.staging != nil {
		r.closeState(r.staging.state)
	}
}
