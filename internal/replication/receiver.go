package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Chunks go into a staging database beside the current one. Raft hears of it only when it
// is whole and durable, and the history has what this replica needs in order to vote with it.

var errReplaced = errors.New("state database was replaced by a snapshot")

type stagedSnapshot struct {
	state   *stateDatabase
	applied *peerpb.ReplicationAppliedState
	// installed is closed once state is the current database.
	installed chan struct{}
}

type snapshotReceiver struct {
	store     *store
	chunkSize int
	log       *slog.Logger
	// These belong to the replica, which the receiver does not outlive.
	replicaContext context.Context
	stopReplica    context.CancelCauseFunc
	offerToRaft    func(context.Context, network.Identity, *raftpb.Message, *stagedSnapshot) (isAccepted bool, err error)

	// lock has capacity 1. Sending to it acquires the fields below.
	lock chan struct{}
	// generation is that of the staging database: the current one's plus 1.
	generation uint64
	// staging is nil unless it is open.
	staging *stagingDatabase
	// isClean is true once no staging database of an earlier replica can be on the disk.
	isClean bool
	// accepted is the snapshot that Raft has taken, until it is installed. The log
	// may already name it.
	accepted *stagedSnapshot
	term     uint64
}

func (s *snapshotReceiver) receiveChunk(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
	chunk, message := &peerpb.ReplicationSnapshotChunk{}, &raftpb.Message{}
	if err := errors.Join(proto.Unmarshal(request, chunk), proto.Unmarshal(chunk.GetMessage(), message)); err != nil {
		return nil, err
	}
	mutations, err := parseMutations(chunk.GetMutations())
	isLast := len(chunk.GetMessage()) > 0
	switch {
	case err != nil:
		return nil, fmt.Errorf("parse snapshot chunk: %w", err)
	case chunk.GetLeaderTerm() == 0:
		return nil, errors.New("snapshot chunk has no leader term")
	case chunk.GetBase() != nil && isLast == (chunk.GetApplied().GetCursor() != nil):
		return nil, errors.New("snapshot chunk must have either a cursor or a Raft message")
	}
	s.store.metrics.snapshotBytes.Add(float64(len(request)))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.replicaContext, cancel)()
	select {
	case s.lock <- struct{}{}:
		defer func() { <-s.lock }()
	case <-ctx.Done():
	}
	switch {
	case s.replicaContext.Err() != nil || ctx.Err() != nil:
		return nil, ErrUnavailable
	case chunk.GetLeaderTerm() < s.term:
		return nil, fmt.Errorf("snapshot chunk has term %d, expected at least %d", chunk.GetLeaderTerm(), s.term)
	}
	s.term = chunk.GetLeaderTerm()
	cursor, isStored, err := s.storeChunk(chunk, mutations)
	if isDamage(err) {
		s.log.Warn("discarding the received part of a snapshot", "error", err)
		cursor, isStored, err = &snapshotCursor{}, false, s.deleteStaging()
	}
	if err != nil {
		err = fmt.Errorf("store snapshot: %w", err)
		s.stopReplica(err)
	} else if isStored && isLast {
		err = s.offerSnapshot(ctx, from, message, chunk.GetApplied())
	}
	return marshalMessage(cursor), err
}

// storeChunk stores a chunk if it follows the cursor, and returns the cursor.
func (s *snapshotReceiver) storeChunk(
	chunk *peerpb.ReplicationSnapshotChunk, mutations []mutation,
) (cursor *snapshotCursor, isStored bool, err error) {
	if err := s.openStaging(); err != nil {
		return nil, false, err
	}
	readCursor := func() (*snapshotCursor, error) {
		if !chunk.GetAcceptsDigests() {
			return s.staging.cursor, nil
		}
		return s.staging.makeOffer(digestChunkCount * s.chunkSize)
	}
	if cursor, err = readCursor(); err != nil || !proto.Equal(omitDigests(cursor), chunk.GetBase()) {
		return cursor, false, err
	}
	if err := s.staging.storeChunk(s.replicaContext, chunk, mutations); err != nil {
		return nil, false, err
	}
	cursor, err = readCursor()
	return cursor, true, err
}

// maintainStaging deletes a staging database that the current one has overtaken.
func (s *snapshotReceiver) maintainStaging(status Status) error {
	select {
	case s.lock <- struct{}{}:
		defer func() { <-s.lock }()
	default:
		return nil
	}
	var sourceIndex uint64
	if s.staging != nil {
		sourceIndex = s.staging.cursor.GetSourceIndex()
	} else if s.isClean {
		return nil
	}
	if sourceIndex == 0 && status.CaughtUp || sourceIndex > 0 && sourceIndex <= status.AppliedIndex {
		return s.deleteStaging()
	}
	return nil
}

func (s *snapshotReceiver) getStagingPath() string {
	return s.store.getPath(currentName, getStateName(s.generation))
}

// openStaging opens the database that an earlier replica has left, or else an empty one.
func (s *snapshotReceiver) openStaging() error {
	if s.staging != nil {
		return nil
	}
	s.log.Info("receiving snapshot")
	options := &pebble.Options{FS: s.store.directory.FS, Cache: s.store.cache, ErrorIfNotExists: true}
	state, err := openState(s.getStagingPath(), s.generation, options, s.store.history, s.log)
	if isDamage(markDamage(err)) {
		state, err = s.store.createState(s.getStagingPath(), s.generation)
	}
	if err != nil {
		return err
	}
	s.staging, s.isClean = &stagingDatabase{state: state, cursor: &snapshotCursor{}}, true
	// Pebble retries a failed flush without a delay until it is closed.
	context.AfterFunc(state.failure, func() {
		if err := context.Cause(state.failure); !errors.Is(err, errReplaced) {
			s.stopReplica(fmt.Errorf("store snapshot: %w", err))
		}
	})
	return s.store.directory.SyncDirectory(rootName + "/" + currentName)
}

func (s *snapshotReceiver) deleteStaging() error {
	if s.staging != nil {
		s.closeState(s.staging.state)
	}
	s.staging, s.isClean = nil, true
	return s.store.directory.FS.RemoveAll(s.getStagingPath())
}

// offerSnapshot passes the whole staging database to Raft, which may not need it.
// If Raft does, it waits for the installation.
func (s *snapshotReceiver) offerSnapshot(
	ctx context.Context, from network.Identity, message *raftpb.Message, applied *peerpb.ReplicationAppliedState,
) error {
	if err := s.store.prepareHistory(ctx, s.staging.state, applied); err != nil {
		return fmt.Errorf("fetch the history of the snapshot: %w", err)
	}
	staged := &stagedSnapshot{s.staging.state, applied, make(chan struct{})}
	if isAccepted, err := s.offerToRaft(ctx, from, message, staged); !isAccepted {
		return err
	}
	s.staging, s.accepted = nil, staged
	select {
	case <-staged.installed:
		s.accepted = nil
		s.generation++
		return nil
	case <-s.replicaContext.Done():
		return ErrUnavailable
	}
}

func (s *snapshotReceiver) closeState(state *stateDatabase) {
	if err := state.close(); err != nil {
		s.log.Warn("close received snapshot", "error", err)
	}
}

// close runs after the workers have stopped.
func (s *snapshotReceiver) close() {
	s.lock <- struct{}{}
	if s.accepted != nil && s.accepted.state != s.store.state {
		s.closeState(s.accepted.state)
	}
	if s.staging != nil {
		s.closeState(s.staging.state)
	}
}
