// Package bidlog is the gateways' replicated state machine: enrolled traders,
// the bids of each round in log order, closed and expired rounds, and the
// keypers' attestations.
//
// Invariants:
//   - Applying a command depends on the stored state alone, never on a clock or
//     on a replica's configuration. Every command may be applied twice.
//   - A (trader, bid ID) is stored at most once, and a closed round gains no bid.
//   - A round's bids are deleted only after it has opened; its root stays.
//   - A round's attestations are only appended to, so its proof never changes.
//
// Keys and values, with big-endian integers of 8 bytes unless stated:
//
//	'm'              format version, Progress
//	't' trader       bids per second (4)
//	'i' trader id    round, epoch, bid hash
//	'h' round index  trader, id, bid hash, U, decoded U, size of the sealed bid (4)
//	'b' round index  sealed bid
//	'r' round        bid count; then the Merkle root, once the round has expired
//	'q' round trader the trader's bids from firstReservedIndex on
//	'o' round        the closed round at the time this round was known to be open
//	'a' round        attestations in commit order: keyper (2), held-at time, signature
//	'k' keyper       the round through which that keyper's attestations have no hole
package bidlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const formatVersion = 1

const (
	prefixProgress     = 'm'
	prefixTrader       = 't'
	prefixID           = 'i'
	prefixHeader       = 'h'
	prefixBody         = 'b'
	prefixRound        = 'r'
	prefixOpened       = 'o'
	prefixAttestations = 'a'
	prefixKeyper       = 'k'
	prefixReserved     = 'q'
)

const (
	hashSize        = len(network.Hash{})
	identitySize    = len(network.Identity{})
	idSize          = len(bid.ID{})
	pointSize       = len(bid.Point{})
	recordSize      = 8 + 8 + hashSize
	headerSize      = identitySize + idSize + hashSize + len(network.G1{}) + pointSize + 4
	attestationSize = 2 + 8 + len(network.Signature{})
)

// ErrExpired marks a round whose bids are past their retention.
var ErrExpired = errors.New("bids are past their retention")

// Progress holds the log's watermarks. ExpiredThrough <= OpenedThrough <= ClosedThrough.
type Progress struct {
	ClosedThrough  network.Round
	OpenedThrough  network.Round
	ExpiredThrough network.Round
	// PurgeRound and PurgeIndex locate the first bid that may not have been deleted.
	PurgeRound network.Round
	PurgeIndex uint64
}

// CheckRetained fails with ErrExpired if the bids of round are past their retention.
func (p Progress) CheckRetained(round network.Round) error {
	if round <= p.ExpiredThrough {
		return fmt.Errorf("round %d: %w; the oldest retained round is %d", round, ErrExpired, p.ExpiredThrough+1)
	}
	return nil
}

type storedProgress struct {
	Version uint64
	Progress
}

// Record is what the log keeps under a (trader, bid ID).
type Record struct {
	Round network.Round
	Epoch network.Epoch
	Hash  network.Hash
}

// Header describes a stored bid without its ciphertext.
type Header struct {
	// Index is the bid's position in its round's log order.
	Index         uint64
	Trader        network.Identity
	ID            bid.ID
	Hash          network.Hash
	Encapsulation network.G1
	Point         bid.Point
	// Size is the length of the sealed bid.
	Size uint32
}

func appendUint64[T ~uint64](buffer []byte, value T) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}

func decodeRound(data []byte) network.Round { return network.Round(binary.BigEndian.Uint64(data)) }

func makeRoundKey(prefix byte, round network.Round) []byte {
	return appendUint64(append(make([]byte, 0, 17), prefix), round)
}

func makeBidKey(prefix byte, round network.Round, index uint64) []byte {
	return appendUint64(makeRoundKey(prefix, round), index)
}

func makeIdentityKey(prefix byte, identity network.Identity) []byte {
	return append(append(make([]byte, 0, 1+identitySize+idSize), prefix), identity[:]...)
}

func makeIDKey(trader network.Identity, id bid.ID) []byte {
	return append(makeIdentityKey(prefixID, trader), id[:]...)
}

func encodeRecord(record Record) []byte {
	return append(appendUint64(appendUint64(make([]byte, 0, recordSize), record.Round), record.Epoch), record.Hash[:]...)
}

func encodeHeader(sealed *bid.Sealed, hash network.Hash, point []byte) []byte {
	value := make([]byte, 0, headerSize)
	for _, field := range [][]byte{sealed.Trader[:], sealed.ID[:], hash[:], sealed.Point[:], point} {
		value = append(value, field...)
	}
	return binary.BigEndian.AppendUint32(value, uint32(len(sealed.Bytes())))
}

func decodeHeader(key, value []byte, header *Header) error {
	if len(value) != headerSize {
		return fmt.Errorf("header has %d bytes, expected %d", len(value), headerSize)
	}
	header.Index = binary.BigEndian.Uint64(key[9:])
	for _, field := range [][]byte{header.Trader[:], header.ID[:], header.Hash[:], header.Encapsulation[:]} {
		value = value[copy(field, value):]
	}
	header.Point = bid.Point(value)
	header.Size = binary.BigEndian.Uint32(value[pointSize:])
	return nil
}

// readValue passes the value of key to visit, unless the key is absent. The value
// has at least minimumSize bytes and is valid only during the call.
func readValue(state pebble.Reader, key []byte, minimumSize int, visit func(value []byte)) error {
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

// scanRange visits the keys from lower to upper, exclusive, until visit returns false.
func scanRange(state pebble.Reader, lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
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

func readProgress(state pebble.Reader) (Progress, error) {
	stored := storedProgress{Version: formatVersion}
	var decodeErr error
	err := readValue(state, []byte{prefixProgress}, 8, func(value []byte) {
		if version := binary.BigEndian.Uint64(value); version != formatVersion {
			decodeErr = fmt.Errorf("bid log has format version %d, expected %d", version, formatVersion)
			return
		}
		_, decodeErr = binary.Decode(value, binary.BigEndian, &stored)
	})
	return stored.Progress, errors.Join(err, decodeErr)
}

func readRecord(state pebble.Reader, trader network.Identity, id bid.ID) (record Record, found bool, err error) {
	err = readValue(state, makeIDKey(trader, id), recordSize, func(value []byte) {
		record, found = Record{decodeRound(value), network.Epoch(binary.BigEndian.Uint64(value[8:])), network.Hash(value[16:])}, true
	})
	return record, found, err
}

// readUint64 returns the integer that starts the value of key, or 0 if the key is absent.
func readUint64(state pebble.Reader, key []byte) (number uint64, err error) {
	err = readValue(state, key, 8, func(value []byte) { number = binary.BigEndian.Uint64(value) })
	return number, err
}
