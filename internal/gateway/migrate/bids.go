// Package migrate reads and writes the history of format 1, and moves it to segments.
//
// Format 1 kept bids and attestations in the state database. Replaying a log of that format still writes these keys.
// After the activation of a later format, only a round that already has such a key gains more.
//
//	'i' trader id    round, epoch, bid hash
//	'h' round index  trader, id, bid hash, U, decoded U, size of the sealed bid (4)
//	'b' round index  sealed bid
//	'r' round        bid count; then the Merkle root, once the round has expired
//	'a' round        attestations in commit order
//
// The package has no state. Package bidlog stores the positions that its steps return, and decides when they run.
// Each step depends on its arguments alone, because every replica applies it.
package migrate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	hashSize   = len(network.Hash{})
	pointSize  = len(bid.Point{})
	recordSize = 8 + 8 + hashSize
	headerSize = len(network.Identity{}) + len(bid.ID{}) + hashSize + len(network.G1{}) + pointSize + 4
)

// The first bytes of the keys.
const (
	PrefixID           = 'i'
	PrefixHeader       = 'h'
	PrefixBody         = 'b'
	PrefixRound        = 'r'
	PrefixAttestations = 'a'
)

// hashChunkSize headers are read by one goroutine, in a few milliseconds.
const hashChunkSize = 8192

func makeBidKey(prefix byte, round network.Round, index uint64) []byte {
	return statekv.AppendUint64(statekv.MakeRoundKey(prefix, round), index)
}

func makeIDKey(trader network.Identity, id bid.ID) []byte {
	return append(statekv.MakeIdentityKey(PrefixID, trader), id[:]...)
}

func encodeRecord(record segment.Record) []byte {
	return append(statekv.AppendUint64(statekv.AppendUint64(make([]byte, 0, recordSize), record.Round), record.Epoch), record.Hash[:]...)
}

func encodeHeader(sealed *bid.Sealed, hash network.Hash, point []byte) []byte {
	value := make([]byte, 0, headerSize)
	for _, field := range [][]byte{sealed.Trader[:], sealed.ID[:], hash[:], sealed.Point[:], point} {
		value = append(value, field...)
	}
	return binary.BigEndian.AppendUint32(value, uint32(len(sealed.Bytes())))
}

func decodeHeader(key, value []byte, header *segment.Header) error {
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

// ReadRecord returns the zero record if the ID is not in the state database.
func ReadRecord(state pebble.Reader, trader network.Identity, id bid.ID) (record segment.Record, err error) {
	err = statekv.ReadValue(state, makeIDKey(trader, id), recordSize, func(value []byte) {
		record.Round, record.Epoch = statekv.DecodeRound(value), network.Epoch(binary.BigEndian.Uint64(value[8:]))
		record.Hash = network.Hash(value[16:])
	})
	return record, err
}

// Round reads a round whose bids are in the state database.
type Round struct {
	state    pebble.Reader
	round    network.Round
	bidCount uint64
}

// OpenRound takes the count under PrefixRound.
func OpenRound(state pebble.Reader, round network.Round, bidCount uint64) Round {
	return Round{state, round, bidCount}
}

// GetBidCount returns the argument of OpenRound.
func (r Round) GetBidCount() uint64 { return r.bidCount }

// ScanHeaders visits the headers from index first to end, exclusive, until visit returns false.
func (r Round) ScanHeaders(first, end uint64, visit func(*segment.Header) bool) error {
	var header segment.Header
	lower, upper := makeBidKey(PrefixHeader, r.round, min(first, end)), makeBidKey(PrefixHeader, r.round, end)
	return statekv.ScanRange(r.state, lower, upper, func(key, value []byte) (bool, error) {
		err := decodeHeader(key, value, &header)
		return err == nil && visit(&header), err
	})
}

// ReadHashes reads a large round on all cores.
func (r Round) ReadHashes(firstIndex uint64) ([]network.Hash, error) {
	chunks := make([][]network.Hash, (r.bidCount-min(firstIndex, r.bidCount)+hashChunkSize-1)/hashChunkSize)
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range uint64(len(chunks)) {
		readers.Go(func() error {
			first := firstIndex + chunk*hashChunkSize
			return r.ScanHeaders(first, min(first+hashChunkSize, r.bidCount), func(header *segment.Header) bool {
				chunks[chunk] = append(chunks[chunk], header.Hash)
				return true
			})
		})
	}
	err := readers.Wait()
	return slices.Concat(chunks...), err
}

// seekBids visits the records with prefix of the bids at indexes.
func (r Round) seekBids(prefix byte, indexes []uint64, visit func(key, value []byte) error) error {
	bounds := &pebble.IterOptions{LowerBound: statekv.MakeRoundKey(prefix, r.round), UpperBound: statekv.MakeRoundKey(prefix, r.round+1)}
	iterator, err := r.state.NewIter(bounds)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if !iterator.SeekGE(makeBidKey(prefix, r.round, index)) || binary.BigEndian.Uint64(iterator.Key()[9:]) != index {
			return errors.Join(fmt.Errorf("read round %d: no bid at index %d", r.round, index), iterator.Close())
		}
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = visit(iterator.Key(), value)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("read round %d: bid %d: %w", r.round, index, err), iterator.Close())
		}
	}
	return iterator.Close()
}

// ReadHeaders visits the headers at indexes, which must ascend.
func (r Round) ReadHeaders(indexes []uint64, visit func(*segment.Header)) error {
	var header segment.Header
	return r.seekBids(PrefixHeader, indexes, func(key, value []byte) error {
		err := decodeHeader(key, value, &header)
		if err == nil {
			visit(&header)
		}
		return err
	})
}

// ReadBodies visits the sealed bids at indexes, which must ascend.
func (r Round) ReadBodies(indexes []uint64, visit func(sealed []byte)) error {
	return r.seekBids(PrefixBody, indexes, func(_, value []byte) error {
		visit(value)
		return nil
	})
}
