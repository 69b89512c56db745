package bidlog

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/migrate"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// readHistory calls readState with a snapshot, and then readStore with a store that is no older. The snapshot is released
// in between, because readStore may wait for a peer. It is skipped if readState has found the answer.
func (l *Log) readHistory(readState func(pebble.Reader, *Progress) (isFound bool, err error),
	readStore func(store *segment.Store, sequence uint64) error,
) error {
	store, loadCount := l.machine.store, l.machine.loadCount.Load()
	var sequence uint64
	var isFound bool
	err := l.viewWithProgress(func(state pebble.Reader, progress *Progress) (err error) {
		if isFound, err = readState(state, progress); err == nil && !isFound {
			sequence, err = statekv.ReadUint64(state, sequenceKey)
		}
		return err
	})
	if err != nil || isFound {
		return err
	}
	if store.GetSequence() < sequence {
		return ErrStateReplaced
	}
	if err = readStore(store, sequence); err == nil && l.machine.loadCount.Load() != loadCount {
		return ErrStateReplaced
	}
	return err
}

// skipState is the readState of data that is never in the state database.
func skipState(pebble.Reader, *Progress) (isFound bool, err error) { return false, nil }

// ErrStateReplaced ends a read that a snapshot, a repair, a discard or a recovery has interrupted.
var ErrStateReplaced = errors.New("the bid log's state was replaced during the read; retry")

// readRound reads a retained round from wherever its bids are.
func (l *Log) readRound(round network.Round, readLegacy func(migrate.Round) error,
	readSegment func(context.Context, *segment.Store) error,
) error {
	return l.readHistory(func(state pebble.Reader, progress *Progress) (bool, error) {
		bidCount, err := readLegacyCount(state, progress, round)
		if err := errors.Join(err, progress.CheckRetained(round)); err != nil || bidCount == 0 {
			return false, err
		}
		return true, readLegacy(migrate.OpenRound(state, round, bidCount))
	}, func(store *segment.Store, _ uint64) error {
		// The store bounds its own wait for a repair.
		return readSegment(context.Background(), store)
	})
}

// joinPoint returns the decoded form of encapsulation, whose y coordinate is coordinate.
func joinPoint(encapsulation *network.G1, coordinate []byte) (point bid.Point) {
	const compressionFlags = 0b111 << 5
	copy(point[copy(point[:], encapsulation[:]):], coordinate)
	point[0] &^= compressionFlags
	return point
}

func fillHeader(h *Header, stored *segment.Bid) *Header {
	h.Index, h.Trader, h.ID, h.Hash, h.Encapsulation = stored.Index, stored.Trader, stored.ID, stored.Hash, stored.Point
	h.Point, h.Size = joinPoint(&stored.Point, stored.Coordinate), uint32(len(stored.Bytes()))
	return h
}

// ScanHeaders visits the headers of round from firstIndex on, until visit returns
// false. The header is valid only during the call.
func (l *Log) ScanHeaders(round network.Round, firstIndex uint64, visit func(*Header) bool) error {
	return l.readRound(round, func(legacy migrate.Round) error {
		return legacy.ScanHeaders(firstIndex, legacy.GetBidCount(), visit)
	}, func(ctx context.Context, store *segment.Store) error {
		var header Header
		return store.ScanBids(ctx, round, firstIndex, func(stored *segment.Bid) bool { return visit(fillHeader(&header, stored)) })
	})
}

// ReadHeaders visits the headers of round at indexes, which must ascend. The header is valid only during the call.
func (l *Log) ReadHeaders(round network.Round, indexes []uint64, visit func(*Header)) error {
	var header Header
	return l.readRound(round, func(legacy migrate.Round) error {
		return legacy.ReadHeaders(indexes, visit)
	}, func(ctx context.Context, store *segment.Store) error {
		return store.ReadBids(ctx, round, indexes, func(stored *segment.Bid) { visit(fillHeader(&header, stored)) })
	})
}

// bodyBufferSize bounds the allocations that the results of ReadBodies share.
const bodyBufferSize = 256 << 10

// Body is a stored bid with its ciphertext.
type Body struct {
	Sealed     []byte
	Hash       network.Hash
	ReceivedAt proof.ReceiptTime
	// YCoordinate is that of U, or zeros in a round of the legacy format.
	YCoordinate [coordinateSize]byte
}

// ListSealedBids returns the field Sealed of each of bodies.
func ListSealedBids(bodies []Body) [][]byte {
	sealedBids := make([][]byte, 0, len(bodies))
	for _, body := range bodies {
		sealedBids = append(sealedBids, body.Sealed)
	}
	return sealedBids
}

// ConcatYCoordinates returns the field YCoordinate of each of bodies.
func ConcatYCoordinates(bodies []Body) []byte {
	coordinates := make([]byte, 0, len(bodies)*coordinateSize)
	for i := range bodies {
		coordinates = append(coordinates, bodies[i].YCoordinate[:]...)
	}
	return coordinates
}

// ReadBodies returns the bids of round at indexes, which must ascend.
func (l *Log) ReadBodies(round network.Round, indexes []uint64) ([]Body, error) {
	bodies := make([]Body, 0, len(indexes))
	var buffer []byte
	addBody := func(body []byte, hash network.Hash, receivedAt proof.ReceiptTime) {
		if len(buffer) < len(body) {
			buffer = make([]byte, min(len(body)+(len(indexes)-len(bodies)-1)*minSealedSize, bodyBufferSize))
		}
		size := copy(buffer, body)
		bodies, buffer = append(bodies, Body{Sealed: buffer[:size:size], Hash: hash, ReceivedAt: receivedAt}), buffer[size:]
	}
	err := l.readRound(round, func(legacy migrate.Round) error {
		return legacy.ReadBodies(indexes, func(sealed []byte) { addBody(sealed, sha256.Sum256(sealed), 0) })
	}, func(ctx context.Context, store *segment.Store) error {
		return store.ReadBids(ctx, round, indexes, func(stored *segment.Bid) {
			addBody(stored.Bytes(), stored.Hash, proof.NewReceiptTime(stored.ReceivedAt))
			copy(bodies[len(bodies)-1].YCoordinate[:], stored.Coordinate)
		})
	})
	return bodies, err
}

// ReadBidHashes returns the hashes of the bids of round from firstIndex on, in log order.
// The caller must not modify them.
func (l *Log) ReadBidHashes(round network.Round, firstIndex uint64) (hashes []network.Hash, err error) {
	err = l.readRound(round, func(legacy migrate.Round) (err error) {
		hashes, err = legacy.ReadHashes(firstIndex)
		return err
	}, func(ctx context.Context, store *segment.Store) (err error) {
		hashes, err = store.ReadBidHashes(ctx, round, firstIndex)
		return err
	})
	return hashes, err
}

// ReadBidCount returns the number of bids that this replica has applied to round.
func (l *Log) ReadBidCount(round network.Round) (bidCount uint64, err error) {
	err = l.readRound(round, func(legacy migrate.Round) error {
		bidCount = legacy.GetBidCount()
		return nil
	}, func(ctx context.Context, store *segment.Store) (err error) {
		bidCount, _, err = store.ReadRoundSize(ctx, round)
		return err
	})
	return bidCount, err
}

// ReadRoundSize is ReadBidCount with the total size of the sealed bids. It reads no segment of bids.
func (l *Log) ReadRoundSize(round network.Round) (bidCount, sealedByteCount uint64, err error) {
	err = l.readRound(round, func(legacy migrate.Round) error {
		return legacy.ScanHeaders(0, legacy.GetBidCount(), func(header *Header) bool {
			bidCount, sealedByteCount = bidCount+1, sealedByteCount+uint64(header.Size)
			return true
		})
	}, func(ctx context.Context, store *segment.Store) (err error) {
		bidCount, sealedByteCount, err = store.ReadRoundSize(ctx, round)
		return err
	})
	return bidCount, sealedByteCount, err
}
