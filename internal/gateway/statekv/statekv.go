// Package statekv builds and reads the keys of a gateway's state database: a prefix byte, then big-endian fields.
// Package bidlog lists the prefixes, and package migrate those of format 1.
package statekv

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// AppendUint64 appends value in big-endian order, in which keys sort like their numbers.
func AppendUint64[T ~uint64](buffer []byte, value T) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}

// DecodeRound reads the first 8 bytes of data.
func DecodeRound(data []byte) network.Round { return network.Round(binary.BigEndian.Uint64(data)) }

// MakeRoundKey leaves capacity for one more integer.
func MakeRoundKey(prefix byte, round network.Round) []byte {
	return AppendUint64(append(make([]byte, 0, 17), prefix), round)
}

// MakeIdentityKey leaves capacity for a bid ID.
func MakeIdentityKey(prefix byte, identity network.Identity) []byte {
	return append(append(make([]byte, 0, 1+len(identity)+len(bid.ID{})), prefix), identity[:]...)
}

// ReadValue passes the value of key to visit, unless the key is absent. The value
// has at least minimumSize bytes and is valid only during the call.
func ReadValue(state pebble.Reader, key []byte, minimumSize int, visit func(value []byte)) error {
	value, closer, err := state.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read key %x: %w", key, err)
	}
	defer closer.Close()
	if len(value) < minimumSize {
		return fmt.Errorf("read key %x: value has %d bytes, expected at least %d", key, len(value), minimumSize)
	}
	visit(value)
	return nil
}

// ScanRange visits the keys from lower to upper, exclusive, until visit returns false.
func ScanRange(state pebble.Reader, lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := state.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return fmt.Errorf("scan from key %x: %w", lower, err)
	}
	for more := iterator.First(); more; more = more && iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			more, err = visit(iterator.Key(), value)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("read key %x: %w", iterator.Key(), err), iterator.Close())
		}
	}
	return iterator.Close()
}

// ReadUint64 returns the integer that starts the value of key, or 0 if the key is absent.
func ReadUint64(state pebble.Reader, key []byte) (number uint64, err error) {
	err = ReadValue(state, key, 8, func(value []byte) { number = binary.BigEndian.Uint64(value) })
	return number, err
}

// FindRound returns the first round from first on that has a key under prefix, with the integer
// that starts its value. The round is 0 if there is none.
func FindRound(state pebble.Reader, prefix byte, first network.Round) (round network.Round, number uint64, err error) {
	err = ScanRange(state, MakeRoundKey(prefix, first), []byte{prefix + 1}, func(key, value []byte) (bool, error) {
		if len(value) < 8 {
			return false, fmt.Errorf("value has %d bytes, expected at least 8", len(value))
		}
		round, number = DecodeRound(key[1:]), binary.BigEndian.Uint64(value)
		return false, nil
	})
	return round, number, err
}
