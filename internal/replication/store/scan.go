package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func writeAppliedState(batch *pebble.Batch, applied *peerpb.ReplicationAppliedState) error {
	return batch.Set([]byte(AppliedStateKey), peerpb.MustMarshal(applied), nil)
}

// ReadAppliedState returns the zero state if nothing has been applied.
func ReadAppliedState(state pebble.Reader) (*peerpb.ReplicationAppliedState, error) {
	applied := &peerpb.ReplicationAppliedState{}
	value, closer, err := state.Get([]byte(AppliedStateKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return applied, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read applied index: %w", err)
	}
	defer closer.Close()
	if err := proto.Unmarshal(value, applied); err != nil {
		return nil, fmt.Errorf("read applied index: %w: %w", datadir.ErrCorrupt, err)
	}
	return applied, nil
}

// ReadApplied is ReadAppliedState for the batches that are committed so far.
func (s *State) ReadApplied() (*peerpb.ReplicationAppliedState, error) {
	return ReadAppliedState(s.db)
}

// Iterable is a database, a snapshot or a pin.
type Iterable interface {
	NewIter(*pebble.IterOptions) (*pebble.Iterator, error)
}

// ScanRange visits the keys from lower to upper, exclusive, until visit returns
// false. A nil bound is no bound.
func ScanRange(state Iterable, lower, upper []byte, visit func(key, value []byte) (bool, error)) (err error) {
	iterator, err := state.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for more := iterator.First(); more; more = more && iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			more, err = visit(iterator.Key(), value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ComputeStateHash returns the applied index and the SHA-256 of the state machine's keys and values.
func ComputeStateHash(state pebble.Reader) (index uint64, hash network.Hash, err error) {
	applied, err := ReadAppliedState(state)
	if err != nil {
		return 0, hash, err
	}
	hasher := sha256.New()
	// The scan includes the reserved keys, so that it finds damage in any block.
	err = ScanRange(state, nil, nil, func(key, value []byte) (bool, error) {
		if bytes.HasPrefix(key, []byte(ReservedPrefix)) {
			return true, nil
		}
		hasher.Write(binary.BigEndian.AppendUint64(nil, uint64(len(key))<<32|uint64(len(value))))
		hasher.Write(key)
		hasher.Write(value)
		return true, nil
	})
	return applied.GetIndex(), network.Hash(hasher.Sum(nil)), err
}
