package replication

import (
	"encoding/binary"
	"errors"
)

// Change records and snapshot chunks are sequences of mutations:
//
//	mutation: kind (1) | key size (uvarint) | key | value size (uvarint) | value

type mutationKind byte

const (
	mutationSet mutationKind = iota + 1
	mutationDelete
	// mutationReference is a Set whose value is omitted. Only change records have it.
	mutationReference
)

type mutation struct {
	kind       mutationKind
	key, value []byte
}

var errMalformedMutation = errors.New("mutation is truncated or has an unknown kind")

func appendMutation(buffer []byte, m mutation) []byte {
	buffer = append(binary.AppendUvarint(append(buffer, byte(m.kind)), uint64(len(m.key))), m.key...)
	return append(binary.AppendUvarint(buffer, uint64(len(m.value))), m.value...)
}

// parseMutations returns slices of data. It refuses a kind above maxKind.
func parseMutations(data []byte, maxKind mutationKind) (mutations []mutation, err error) {
	for len(data) > 0 {
		m := mutation{kind: mutationKind(data[0])}
		if data = data[1:]; m.kind < mutationSet || m.kind > maxKind {
			return nil, errMalformedMutation
		}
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
