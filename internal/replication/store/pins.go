package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A pin keeps the state at one index readable. Pins of one index are equal on all
// replicas, so a repair can take each range from whichever replica can read it.

const (
	// PinTimeout is how long a replica waits to reach the requested index.
	PinTimeout = 2 * time.Second
	// pinIdleTimeout releases the pin of a repair that has ended.
	pinIdleTimeout = time.Minute
)

type pin struct {
	snapshot *pebble.Snapshot
	applied  *peerpb.ReplicationAppliedState
	expiry   *time.Timer
}

// pinTable holds the pins of one database. The zero value is ready for use.
type pinTable struct {
	mutex sync.Mutex
	pins  map[uint64]*pin
	// requestedIndexes are to be pinned when they are applied.
	requestedIndexes []uint64
}

// PinIndex pins the state at index. If that is past or is not reached in time, it pins the current state.
func (s *State) PinIndex(ctx context.Context, index uint64) (*peerpb.ReplicationAppliedState, error) {
	t := &s.pins
	t.mutex.Lock()
	t.requestedIndexes = append(t.requestedIndexes, index)
	t.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, PinTimeout)
	defer cancel()
	for {
		if applied, err := ReadAppliedState(s.db); err != nil || applied.GetIndex() >= index ||
			!wakeup.Sleep(ctx, pinPollInterval) {
			break
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position := slices.Index(t.requestedIndexes, index)
	t.requestedIndexes = slices.Delete(t.requestedIndexes, position, position+1)
	if existing := t.pins[index]; existing != nil {
		existing.expiry.Reset(pinIdleTimeout)
		return existing.applied, nil
	}
	return t.addPin(s.db.NewSnapshot())
}

// addPin takes over snapshot. The caller holds the mutex.
func (t *pinTable) addPin(snapshot *pebble.Snapshot) (*peerpb.ReplicationAppliedState, error) {
	applied, err := ReadAppliedState(snapshot)
	if err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	if t.releasePin(applied.GetIndex()); t.pins == nil {
		t.pins = map[uint64]*pin{}
	}
	t.pins[applied.GetIndex()] = &pin{snapshot, applied, time.AfterFunc(pinIdleTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.releasePin(applied.GetIndex())
	})}
	return applied, nil
}

// releasePin leaves open iterators valid. The caller holds the mutex.
func (t *pinTable) releasePin(index uint64) {
	if released := t.pins[index]; released != nil {
		released.expiry.Stop()
		_ = released.snapshot.Close() // Never fails.
		delete(t.pins, index)
	}
}

func (t *pinTable) releaseAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.pins {
		t.releasePin(index)
	}
}

// PinReader reads the pin at index.
type PinReader struct {
	table *pinTable
	index uint64
}

// getSnapshot requires the table's mutex.
func (p PinReader) getSnapshot() (*pebble.Snapshot, error) {
	found := p.table.pins[p.index]
	if found == nil {
		return nil, fmt.Errorf("the state at index %d is not pinned", p.index)
	}
	found.expiry.Reset(pinIdleTimeout)
	return found.snapshot, nil
}

// NewIter returns an iterator that stays valid after the pin expires.
func (p PinReader) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	p.table.mutex.Lock()
	defer p.table.mutex.Unlock()
	snapshot, err := p.getSnapshot()
	if err != nil {
		return nil, err
	}
	return snapshot.NewIter(options)
}

// ReadValue can succeed where an iterator fails, because Bloom filters let it skip most damaged tables.
// It fails if the state has none of raftIDs, unless that is empty: a salvaged state lacks keys that others have at its index.
func (p PinReader) ReadValue(key []byte, raftIDs []uint64) ([]byte, error) {
	p.table.mutex.Lock()
	defer p.table.mutex.Unlock()
	snapshot, err := p.getSnapshot()
	if err != nil {
		return nil, err
	}
	isMember := func(raftID uint64) bool {
		return membership.FindReplica(p.table.pins[p.index].applied.GetMembership(), raftID) != nil
	}
	if len(raftIDs) > 0 && !slices.ContainsFunc(raftIDs, isMember) {
		return nil, fmt.Errorf("the state at index %d belongs to another group", p.index)
	}
	value, closer, err := snapshot.Get(key)
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return slices.Clone(value), nil
}

// countUntilRequested returns how many of entries lead up to the first requested index, or 0 if none is requested.
func (t *pinTable) countUntilRequested(entries []*raftpb.Entry) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return 1 + slices.IndexFunc(entries, func(entry *raftpb.Entry) bool {
		return slices.Contains(t.requestedIndexes, entry.GetIndex())
	})
}

func (s *State) pinCurrent() error {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	_, err := s.pins.addPin(s.db.NewSnapshot())
	return err
}

// GetPin returns a reader of the pin at index. Its reads fail if there is none.
func (s *State) GetPin(index uint64) PinReader { return PinReader{&s.pins, index} }
