package bidlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// LegacyFormat keeps everything in the state database. Replaying a log of that format still writes these keys.
// From SegmentFormat on, only a round that already has such a key gains more, and
// migration.go moves them all to segments.
//
//	'i' trader id    round, epoch, bid hash
//	'h' round index  trader, id, bid hash, U, decoded U, size of the sealed bid (4)
//	'b' round index  sealed bid
//	'r' round        bid count; then the Merkle root, once the round has expired
//	'a' round        attestations in commit order
const (
	prefixID           = 'i'
	prefixHeader       = 'h'
	prefixBody         = 'b'
	prefixRound        = 'r'
	prefixAttestations = 'a'
)

// hashChunkSize headers are read by one goroutine, in a few milliseconds.
const hashChunkSize = 8192

func makeBidKey(prefix byte, round network.Round, index uint64) []byte {
	return appendUint64(makeRoundKey(prefix, round), index)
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

// readLegacyRecord returns the zero record if the ID is not in the state database.
func readLegacyRecord(state pebble.Reader, trader network.Identity, id bid.ID) (record Record, err error) {
	err = readValue(state, makeIDKey(trader, id), recordSize, func(value []byte) {
		record.Round, record.Epoch = decodeRound(value), network.Epoch(binary.BigEndian.Uint64(value[8:]))
		record.Hash = network.Hash(value[16:])
	})
	return record, err
}

func (p Progress) hasLegacyRounds() bool { return p.Format == LegacyFormat || p.LegacyThrough > 0 }

// readLegacyCount returns the number of bids in round, or 0 if its bids are in a segment.
func readLegacyCount(state pebble.Reader, progress *Progress, round network.Round) (uint64, error) {
	if !progress.hasLegacyRounds() {
		return 0, nil
	}
	return readUint64(state, makeRoundKey(prefixRound, round))
}

// legacyRound reads a round whose bids are in the state database.
type legacyRound struct {
	state    pebble.Reader
	round    network.Round
	bidCount uint64
}

// scanHeaders visits the headers from index first to end, exclusive, until visit returns false.
func (r legacyRound) scanHeaders(first, end uint64, visit func(*Header) bool) error {
	var header Header
	lower, upper := makeBidKey(prefixHeader, r.round, min(first, end)), makeBidKey(prefixHeader, r.round, end)
	return scanRange(r.state, lower, upper, func(key, value []byte) (bool, error) {
		err := decodeHeader(key, value, &header)
		return err == nil && visit(&header), err
	})
}

// readHashes reads a large round on all cores.
func (r legacyRound) readHashes(firstIndex uint64) ([]network.Hash, error) {
	chunks := make([][]network.Hash, (r.bidCount-min(firstIndex, r.bidCount)+hashChunkSize-1)/hashChunkSize)
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range uint64(len(chunks)) {
		readers.Go(func() error {
			first := firstIndex + chunk*hashChunkSize
			return r.scanHeaders(first, min(first+hashChunkSize, r.bidCount), func(header *Header) bool {
				chunks[chunk] = append(chunks[chunk], header.Hash)
				return true
			})
		})
	}
	err := readers.Wait()
	return slices.Concat(chunks...), err
}

// seekBids visits the records with prefix of the bids at indexes.
func (r legacyRound) seekBids(prefix byte, indexes []uint64, visit func(key, value []byte) error) error {
	bounds := &pebble.IterOptions{LowerBound: makeRoundKey(prefix, r.round), UpperBound: makeRoundKey(prefix, r.round+1)}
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
