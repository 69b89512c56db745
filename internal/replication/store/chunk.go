package store

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A state travels between replicas as sequences of mutations:
//
//	mutation: kind (1) | key size (uvarint) | key | value size (uvarint) | value

// mutationSet is the only kind.
const mutationSet = 1

// Mutation sets a key.
type Mutation struct{ Key, Value []byte }

var errMalformedMutation = errors.New("mutation is truncated or has an unknown kind")

// AppendMutation appends the encoding of one mutation to buffer.
func AppendMutation(buffer, key, value []byte) []byte {
	buffer = append(binary.AppendUvarint(append(buffer, mutationSet), uint64(len(key))), key...)
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// ParseMutations returns slices of data.
func ParseMutations(data []byte) (mutations []Mutation, err error) {
	for len(data) > 0 {
		if data[0] != mutationSet {
			return nil, errMalformedMutation
		}
		data = data[1:]
		var m Mutation
		for _, field := range []*[]byte{&m.Key, &m.Value} {
			size, prefixSize := binary.Uvarint(data)
			if prefixSize <= 0 || size > uint64(len(data)-prefixSize) {
				return nil, errMalformedMutation
			}
			*field, data = data[prefixSize:][:size], data[prefixSize:][size:]
		}
		mutations = append(mutations, m)
	}
	return mutations, nil
}

// ReadRange returns about maxSize bytes of the keys from firstKey on. It ends the range
// before a damaged block, so that the caller needs another source for that block only.
func ReadRange(state Iterable, firstKey []byte, maxSize int) (*peerpb.RepairRange, error) {
	result, isFull := &peerpb.RepairRange{}, false
	err := ScanRange(state, firstKey, nil, func(key, value []byte) (bool, error) {
		if isFull = len(result.Mutations) >= maxSize; !isFull && string(key) != AppliedStateKey {
			result.Mutations = AppendMutation(result.Mutations, key, value)
			result.NextKey = append(append(result.NextKey[:0], key...), 0)
		}
		return !isFull, nil
	})
	switch {
	case IsDamage(err) && len(result.Mutations) > 0:
	case err != nil:
		return nil, err
	case !isFull:
		result.NextKey = nil
	}
	return result, nil
}

// WriteMutations stores mutations in a database that is being filled from peers. With the
// last ones the caller passes applied, which makes the database whole and durable.
func (s *State) WriteMutations(
	ctx context.Context, mutations []Mutation, applied *peerpb.ReplicationAppliedState,
) error {
	err := s.WriteBatch(ctx, func(batch *pebble.Batch) (err error) {
		for _, m := range mutations {
			err = errors.Join(err, batch.Set(m.Key, m.Value, nil))
		}
		if applied != nil {
			err = errors.Join(err, writeAppliedState(batch, applied))
		}
		return err
	})
	if err != nil || applied == nil {
		return err
	}
	return errors.Join(s.deleteChangeLog(), s.Flush())
}
