package replication

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Chunks go into a staging database beside the current one, which starts empty or
// as a checkpoint of it. Each chunk is one batch with its cursor, so any crash
// leaves a cursor that describes the data. The staging database outlives the
// process. Raft hears of it only when it is whole and durable.

var errReplaced = errors.New("state database was replaced by a snapshot")

// flushIntervalChunks is about a memtable. It bounds what a crash makes the sender repeat.
const flushIntervalChunks = 3

type stagedSnapshot struct {
	state   *stateDatabase
	applied *peerpb.ReplicationAppliedState
	// installed is closed once state is the current database.
	installed chan struct{}
}

type snapshotReceiver struct {
	replica *replica
	order   chunkOrder
	// lock has capacity 1. Sending to it acquires the fields below.
	lock chan struct{}
	// generation is that of the staging database: the current one's plus 1.
	generation uint64
	// isLoaded is true once the disk has been checked for a staging database.
	isLoaded bool
	// staging is nil if there is none.
	staging *stateDatabase
	// accepted is the snapshot that Raft has taken, until it is installed. The log
	// may already name it.
	accepted         *stagedSnapshot
	term, chunkCount uint64
}

func (g *Group) handleSnapshotChunk(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
	if err := g.checkSender(from); err != nil {
		return nil, err
	}
	chunk, message := &peerpb.ReplicationSnapshotChunk{}, &raftpb.Message{}
	if err := errors.Join(proto.Unmarshal(request, chunk), proto.Unmarshal(chunk.GetMessage(), message)); err != nil {
		return nil, err
	}
	mutations, err := parseMutations(chunk.GetMutations(), mutationDelete)
	r, isLast := g.getReplica(), len(chunk.GetMessage()) > 0
	switch {
	case err != nil:
		return nil, fmt.Errorf("parse snapshot chunk: %w", err)
	case chunk.GetLeaderTerm() == 0:
		return nil, errors.New("snapshot chunk has no leader term: upgrade the sender")
	case chunk.GetBase() != nil && isLast == (chunk.GetApplied().GetCursor() != nil):
		return nil, errors.New("snapshot chunk must have either a cursor or a Raft message")
	case r == nil:
		return nil, ErrUnavailable
	}
	g.metrics.snapshotBytes.Add(float64(len(request)))
	s := r.receiver
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	s.order.waitForPredecessor(ctx, chunk)
	select {
	case s.lock <- struct{}{}:
		defer func() { <-s.lock }()
	case <-ctx.Done():
	}
	switch {
	case r.ctx.Err() != nil || ctx.Err() != nil:
		return nil, ErrUnavailable
	case chunk.GetLeaderTerm() < s.term:
		return nil, fmt.Errorf("snapshot chunk has term %d, expected at least %d", chunk.GetLeaderTerm(), s.term)
	}
	s.term = chunk.GetLeaderTerm()
	s.order.markHandled(chunk) // The successor now waits for the lock.
	cursor, isStored, err := s.storeChunk(chunk, mutations)
	if err != nil {
		err = fmt.Errorf("store snapshot: %w", err)
		r.stop(err)
	} else if isStored && isLast {
		err = s.offerSnapshot(ctx, from, message, chunk.GetApplied())
	}
	return marshalMessage(cursor), err
}

// storeChunk stores chunk if its base is the cursor, and returns the resulting cursor.
func (s *snapshotReceiver) storeChunk(chunk *peerpb.ReplicationSnapshotChunk, mutations []mutation) (cursor *snapshotCursor, isStored bool, err error) {
	if cursor, err = s.refreshCursor(); err != nil || !proto.Equal(cursor, chunk.GetBase()) {
		return cursor, false, err
	}
	if s.staging == nil || chunk.GetIsRestart() {
		if err := s.createStaging(chunk.GetIsRestart()); err != nil {
			return nil, false, err
		}
		// The checkpoint may be newer than the state that the cursor was read from.
		if cursor, err = readCursor(s.staging); err != nil || !chunk.GetIsRestart() && !proto.Equal(cursor, chunk.GetBase()) {
			return cursor, false, err
		}
	}
	batch := s.staging.db.NewBatchWithSize(len(chunk.GetMutations()) + 4096)
	defer batch.Close()
	for _, m := range mutations {
		if m.kind == mutationSet {
			err = errors.Join(err, batch.Set(m.key, m.value, nil))
		} else {
			err = errors.Join(err, batch.Delete(m.key, nil))
		}
	}
	if err = errors.Join(err, writeAppliedState(batch, chunk.GetApplied())); err == nil {
		err = s.staging.commitBatch(s.replica.ctx, batch)
	}
	switch s.chunkCount++; {
	case err != nil:
	case len(chunk.GetMessage()) > 0:
		err = s.staging.flush()
	case s.chunkCount%flushIntervalChunks == 0:
		_, err = s.staging.db.AsyncFlush()
	}
	return getCursor(chunk.GetApplied()), true, err
}

func readCursor(state *stateDatabase) (*snapshotCursor, error) {
	applied, err := readAppliedState(state.db)
	return getCursor(applied), errors.Join(err, context.Cause(state.failure))
}

// refreshCursor returns the cursor of the staging database, or of the current one
// if there is none. It first deletes a staging database that the current one has overtaken.
func (s *snapshotReceiver) refreshCursor() (current *snapshotCursor, err error) {
	if !s.isLoaded {
		s.isLoaded = true
		if err := s.loadStaging(); err != nil {
			return nil, err
		}
	}
	err = s.replica.group.useState(func(state *stateDatabase) (err error) {
		current, err = readCursor(state)
		return err
	})
	if err != nil || s.staging == nil {
		return current, err
	}
	staged, err := readCursor(s.staging)
	isOvertaken := current.GetChangeIndex() > staged.GetChangeIndex() || current.GetGroupId() != 0 && current.GetGroupId() != staged.GetGroupId()
	if err != nil || !isOvertaken {
		return staged, err
	}
	return current, s.deleteStaging()
}

// maintainStaging deletes an obsolete staging database.
func (s *snapshotReceiver) maintainStaging() (err error) {
	select {
	case s.lock <- struct{}{}:
		defer func() { <-s.lock }()
		if s.replica.ctx.Err() == nil && (!s.isLoaded || s.staging != nil) {
			_, err = s.refreshCursor()
		}
	default:
	}
	return err
}

func (s *snapshotReceiver) getStagingPath() string {
	return s.replica.group.getPath(currentName, getStateName(s.generation))
}

func (s *snapshotReceiver) openStaging() (err error) {
	g := s.replica.group
	s.staging, err = openState(s.getStagingPath(), s.generation, &pebble.Options{FS: g.config.Directory.FS, Cache: g.cache, ErrorIfNotExists: true}, g.log)
	return markDamage(err)
}

// loadStaging opens the staging database of an earlier replica, if there is one.
func (s *snapshotReceiver) loadStaging() error {
	_, err := s.replica.group.config.Directory.FS.Stat(s.getStagingPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = s.openStaging()
	}
	if err == nil {
		_, err = readCursor(s.staging)
	}
	if err == nil {
		s.watchStaging()
	}
	if !isDamage(err) {
		return err
	}
	s.replica.log.Warn("deleting a damaged, partly received snapshot", "error", err)
	return s.deleteStaging()
}

// createStaging replaces the staging database with an empty one, or with a checkpoint
// of the current one. A checkpoint shares the tables through hard links.
func (s *snapshotReceiver) createStaging(isEmpty bool) (err error) {
	g := s.replica.group
	if s.staging != nil {
		if err := s.deleteStaging(); err != nil {
			return err
		}
	}
	s.replica.log.Info("receiving snapshot", "is_incremental", !isEmpty)
	temporaryPath := g.getPath(currentName, temporaryStateName)
	if err := g.config.Directory.FS.RemoveAll(temporaryPath); err != nil {
		return err
	}
	if isEmpty {
		g.metrics.fullSnapshots.Inc()
		err = g.createEmptyState(temporaryPath)
	} else {
		err = g.useState(func(state *stateDatabase) error {
			if err := state.flush(); err != nil {
				return err
			}
			return errors.Join(markDamage(state.db.Checkpoint(temporaryPath)), context.Cause(state.failure))
		})
	}
	if err == nil {
		err = g.renameState(temporaryPath, s.getStagingPath())
	}
	if err == nil {
		err = s.openStaging()
	}
	if err == nil {
		s.watchStaging()
	}
	return err
}

// watchStaging stops the replica as soon as the staging database fails, because
// Pebble retries a failed flush without a delay until it is closed.
func (s *snapshotReceiver) watchStaging() {
	failure := s.staging.failure
	context.AfterFunc(failure, func() {
		if err := context.Cause(failure); !errors.Is(err, errReplaced) {
			s.replica.stop(fmt.Errorf("store snapshot: %w", err))
		}
	})
}

// deleteStaging renames first, so that a crash leaves no partial database under the staging name.
func (s *snapshotReceiver) deleteStaging() error {
	g := s.replica.group
	if s.staging != nil {
		s.closeState(s.staging)
		s.staging = nil
	}
	temporaryPath := g.getPath(currentName, temporaryStateName)
	if err := g.renameState(s.getStagingPath(), temporaryPath); err != nil {
		return err
	}
	return g.config.Directory.FS.RemoveAll(temporaryPath)
}

func (g *Group) renameState(oldPath, newPath string) error {
	if err := g.config.Directory.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return g.config.Directory.SyncDirectory(rootName + "/" + currentName)
}

// offerSnapshot passes the whole staging database to Raft, which may not need it.
// If Raft does, it waits for the installation, so that the next cursor includes it.
func (s *snapshotReceiver) offerSnapshot(ctx context.Context, from network.Identity, message *raftpb.Message, applied *peerpb.ReplicationAppliedState) error {
	r := s.replica
	message.Type, message.Snapshot = raftpb.MsgSnap.Enum(), newSnapshot(applied)
	staged, isAccepted := &stagedSnapshot{s.staging, applied, make(chan struct{})}, make(chan bool, 1)
	err := r.runInLoop(ctx, func() {
		defer func() {
			isAccepted <- r.offeredSnapshot == nil
			r.offeredSnapshot = nil
		}()
		r.offeredSnapshot = staged
		r.receiveRaftMessage(from, message)
		r.handleReady()
	})
	if err != nil || !<-isAccepted {
		return err
	}
	s.staging, s.accepted = nil, staged
	select {
	case <-staged.installed:
		s.accepted = nil
		s.generation++
		return nil
	case <-r.ctx.Done():
		return ErrUnavailable
	}
}

// acceptSnapshot records that Raft has restored the offered snapshot.
func (r *replica) acceptSnapshot() {
	applied := r.offeredSnapshot.applied
	r.last = raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()}
	r.membership, r.pendingMembership = applied.GetMembership(), nil
}

// installSnapshot runs on the apply worker once the log names the new database.
func (r *replica) installSnapshot(staged *stagedSnapshot) error {
	g := r.group
	previous := g.store.state
	g.store.state = staged.state
	g.setState(staged.state)
	close(staged.installed)
	r.watchState(staged.state)
	previous.fail(errReplaced)
	r.workers.Go(func() {
		// The next start removes whatever an error leaves.
		if err := errors.Join(previous.close(), g.config.Directory.FS.RemoveAll(g.getPath(currentName, getStateName(previous.generation)))); err != nil {
			r.log.Warn("delete obsolete state database", "generation", previous.generation, "error", err)
		}
	})
	g.metrics.snapshots.Inc()
	r.log.Info("installed snapshot", "index", staged.applied.GetIndex())
	return g.loadMachine(staged.state)
}

func (s *snapshotReceiver) closeState(state *stateDatabase) {
	if err := state.close(); err != nil {
		s.replica.log.Warn("close received snapshot", "error", err)
	}
}

// close keeps the staging database for the next replica. The workers have stopped.
func (s *snapshotReceiver) close() {
	s.lock <- struct{}{}
	if s.accepted != nil && s.accepted.state != s.replica.group.store.state {
		s.closeState(s.accepted.state)
	}
	if s.staging != nil {
		if err := s.staging.flush(); err != nil {
			s.replica.log.Warn("flush received snapshot", "error", err)
		}
		s.closeState(s.staging)
	}
}
