package replication

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A state travels between replicas as sequences of mutations:
//
//	mutation: kind (1) | key size (uvarint) | key | value size (uvarint) | value

// mutationSet is the only kind.
const mutationSet = 1

type mutation struct{ key, value []byte }

var errMalformedMutation = errors.New("mutation is truncated or has an unknown kind")

func appendMutation(buffer []byte, m mutation) []byte {
	buffer = append(binary.AppendUvarint(append(buffer, mutationSet), uint64(len(m.key))), m.key...)
	return append(binary.AppendUvarint(buffer, uint64(len(m.value))), m.value...)
}

const digestSize = 16

// computeDigest identifies a key with its value.
func computeDigest(key, value []byte) [digestSize]byte {
	hash := sha256.Sum256(appendMutation(nil, mutation{key, value}))
	return [digestSize]byte(hash[:])
}

// parseMutations returns slices of data.
func parseMutations(data []byte) (mutations []mutation, err error) {
	for len(data) > 0 {
		if data[0] != mutationSet {
			return nil, errMalformedMutation
		}
		data = data[1:]
		var m mutation
		for _, field := range []*[]byte{&m.key, &m.value} {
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

// readRange returns about maxSize bytes of the keys from firstKey on. It ends the range
// before a damaged block, so that the caller needs another source for that block only.
func readRange(state iterable, firstKey []byte, maxSize int) (*peerpb.RepairRange, error) {
	result, isFull := &peerpb.RepairRange{}, false
	err := scanRange(state, firstKey, nil, func(key, value []byte) (bool, error) {
		if isFull = len(result.Mutations) >= maxSize; !isFull && string(key) != appliedStateKey {
			result.Mutations = appendMutation(result.Mutations, mutation{key, value})
			result.NextKey = append(append(result.NextKey[:0], key...), 0)
		}
		return !isFull, nil
	})
	switch {
	case isDamage(err) && len(result.Mutations) > 0:
	case err != nil:
		return nil, err
	case !isFull:
		result.NextKey = nil
	}
	return result, nil
}

// writeMutations stores mutations in a database that is being filled from peers. With the
// last ones the caller passes applied, which makes the database whole and durable.
func (s *stateDatabase) writeMutations(
	ctx context.Context, mutations []mutation, applied *peerpb.ReplicationAppliedState,
) (err error) {
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, m := range mutations {
		err = errors.Join(err, batch.Set(m.key, m.value, nil))
	}
	if applied != nil {
		err = errors.Join(err, writeAppliedState(batch, applied))
	}
	if err == nil {
		err = s.commitBatch(ctx, batch)
	}
	if err != nil || applied == nil {
		return err
	}
	return errors.Join(s.deleteChangeLog(), s.flush())
}
