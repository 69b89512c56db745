package opening

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A chunk is the bids of one message. It ends at either limit.
	maxChunkBids  = 256
	maxChunkBytes = 256 << 10
	// maxKeyingChunks of a stream are in the pool at once, so that it has work while a message is sent.
	maxKeyingChunks = 8
)

// Stripe selects the bids of Round whose U, in its last 4 bytes, is Index modulo Count.
// Bids that share an encapsulation are therefore in one stripe.
type Stripe struct {
	Round        network.Round
	Index, Count uint32
}

func (s Stripe) contains(point *network.G1) bool {
	return binary.BigEndian.Uint32(point[len(point)-4:])%s.Count == s.Index
}

// KeyMessage is one step of StreamKeys.
type KeyMessage struct {
	// SealedBids[i] has the position Indexes[i] in the round's log order.
	SealedBids [][]byte
	Indexes    []uint64
	// Keys holds the concatenated keys of the earliest sealed bids that have none yet.
	Keys []byte
	// Summary follows the last sealed bid.
	Summary *Summary
}

// StreamKeys passes the stripe's sealed bids to deliver as they are committed, and their keys
// once the round key is known. It calls deliver on the calling goroutine and decrypts nothing.
func (s *Service) StreamKeys(ctx context.Context, stripe Stripe, deliver func(KeyMessage) error) error {
	return s.useRound(ctx, stripe.Round, func(ctx context.Context, state *roundState) error {
		sealed, keyed := stripeCursor{service: s, stripe: stripe}, newKeyStream(s, stripe, state)
		for isSummarized := false; ; {
			var message KeyMessage
			var err error
			switch status, changed := state.getStatus(); {
			case !isSummarized && status.GetSummary() != nil && sealed.nextIndex == status.BidCount:
				message.Summary, isSummarized = status.GetSummary(), true
				message.Summary.BidCount = sealed.bidCount
			case status.RoundKey != nil && keyed.hasChunkBelow(sealed.nextIndex) &&
				(sealed.nextIndex == status.BidCount || sealed.bidCount-keyed.cursor.bidCount >= maxKeyingChunks*maxChunkBids):
				_, message.Keys, err = keyed.readChunk(ctx, sealed.nextIndex)
			case sealed.nextIndex < status.BidCount:
				if message.Indexes, err = sealed.readChunk(ctx, status.BidCount, func(*bidlog.Header) {}); err == nil {
					var bodies []bidlog.Body
					bodies, err = s.readBodies(ctx, stripe.Round, message.Indexes)
					message.SealedBids = bidlog.ListSealedBids(bodies)
				}
			case isSummarized:
				return nil
			default:
				err = waitForChange(ctx, changed)
			}
			if err == nil && (len(message.Indexes) > 0 || len(message.Keys) > 0 || message.Summary != nil) {
				err = deliver(message)
			}
			if err != nil {
				return err
			}
		}
	})
}

func waitForChange(ctx context.Context, changed <-chan struct{}) error {
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// stripeCursor walks over the bids of a stripe in log order.
type stripeCursor struct {
	service *Service
	stripe  Stripe
	// nextIndex is the first index of the round that has not been read. bidCount counts the stripe's bids below it.
	nextIndex, bidCount uint64
}

// readChunk visits the stripe's next bids below endIndex, and returns their indexes. There may be none.
func (c *stripeCursor) readChunk(ctx context.Context, endIndex uint64, visit func(*bidlog.Header)) (indexes []uint64, err error) {
	var size uint32
	err = c.service.readLog(ctx, c.stripe.Round, func() error {
		return c.service.Log.ScanHeaders(c.stripe.Round, c.nextIndex, func(header *bidlog.Header) bool {
			if c.nextIndex = header.Index + 1; c.stripe.contains(&header.Encapsulation) {
				indexes, size = append(indexes, header.Index), size+header.Size
				visit(header)
			}
			return c.nextIndex < endIndex && len(indexes) < maxChunkBids && size < maxChunkBytes
		})
	})
	c.bidCount += uint64(len(indexes))
	if err == nil {
		err = ctx.Err()
	}
	return indexes, err
}

// keyStream derives the keys of a stripe chunk by chunk.
type keyStream struct {
	cursor stripeCursor
	state  *roundState
	// keying holds the chunks that are in the pool, oldest first.
	keying []keyingChunk
}

type keyingChunk struct {
	indexes []uint64
	job     *keyJob
}

func newKeyStream(service *Service, stripe Stripe, state *roundState) *keyStream {
	return &keyStream{cursor: stripeCursor{service: service, stripe: stripe}, state: state}
}

func (k *keyStream) hasChunkBelow(endIndex uint64) bool {
	return len(k.keying) > 0 || k.cursor.nextIndex < endIndex
}

// getPriority puts a chunk behind the round's waiting calls of DeriveKeys, which were requested before it.
func (k *keyStream) getPriority(keyCount int) keypool.Priority {
	return keypool.NewPriority(k.state.round, k.cursor.service.isLive(k.state.round), keyCount, time.Now()).WithSequence(math.MaxUint32)
}

// readChunk returns the indexes and the concatenated keys of the next chunk. It requires hasChunkBelow(endIndex).
func (k *keyStream) readChunk(ctx context.Context, endIndex uint64) (indexes []uint64, keys []byte, err error) {
	opener, err := k.state.roundKey.WaitOpener(ctx)
	if err != nil {
		return nil, nil, err
	}
	service := k.cursor.service
	for len(k.keying) < maxKeyingChunks && k.cursor.nextIndex < endIndex {
		job := &keyJob{service: service, shared: &k.state.keys, batchSize: service.pool.GetTaskSize(maxChunkBids)}
		if indexes, err = k.cursor.readChunk(ctx, endIndex, job.addBid); err != nil {
			return nil, nil, err
		}
		job.start(ctx, k.getPriority(len(indexes)), opener)
		k.keying = append(k.keying, keyingChunk{indexes, job})
	}
	oldest := k.keying[0]
	k.keying = k.keying[1:]
	keys, err = oldest.job.waitKeys(ctx, nil)
	return oldest.indexes, keys, err
}
