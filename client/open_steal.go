package client

import (
	"context"
	"slices"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
)

// Work stealing: a gateway that has finished its stripe computes keys from the end of a
// slower one. That stripe's own stream goes on meanwhile, so a failed request loses nothing.
// See journal/scale-on-separate-machines.md.
const (
	// inTransitKeyCount keys of a stripe have usually been computed already when the client still lacks them.
	inTransitKeyCount = 256
	minStolenKeyCount = 64
	// maxStolenKeyCount is the gateways' limit for one request.
	maxStolenKeyCount = 4096
)

// stolenRange is a part of a stripe, from the position first on.
type stolenRange struct {
	reader  *stripeReader
	first   int
	indexes []uint64
	sealed  []*bid.Sealed
}

// stealWork asks gateway for keys of other stripes, until ctx ends or a request fails.
func (o *opening) stealWork(ctx context.Context, gateway *endpoint) {
	for ctx.Err() == nil {
		summarized := o.summaryArrived.GetChannel()
		stolen := o.claimRange()
		if stolen == nil {
			select {
			case <-summarized:
			case <-ctx.Done():
			}
			continue
		}
		request, err := newAuthorizedRequest(o.exchange, gateway, &tuvalov1.GetBidKeysRequest{Round: uint64(o.round), Indexes: stolen.indexes})
		if err != nil {
			return
		}
		response, err := gateway.exchange.GetBidKeys(ctx, request)
		if err != nil || !stolen.addKeys(response.Msg.GetKeys()) {
			return
		}
	}
}

// claimRange takes the end of the stripe with the most unclaimed work, or returns nil.
func (o *opening) claimRange() *stolenRange {
	o.readersMutex.Lock()
	defer o.readersMutex.Unlock()
	var slowest *stripeReader
	var mostUnclaimed, totalMissing int
	for _, reader := range o.readers {
		reader.mutex.Lock()
		if reader.hasSummary {
			totalMissing += max(reader.missingEnd-reader.keyCount, 0)
			if unclaimed := reader.unclaimedEnd - reader.keyCount - inTransitKeyCount; unclaimed > mostUnclaimed {
				slowest, mostUnclaimed = reader, unclaimed
			}
		}
		reader.mutex.Unlock()
	}
	if mostUnclaimed < 2*minStolenKeyCount {
		return nil
	}
	// More than an equal part of all that is missing would make this request the last to end.
	count := min(max(totalMissing/len(o.planned), minStolenKeyCount), mostUnclaimed/2, maxStolenKeyCount)
	slowest.mutex.Lock()
	defer slowest.mutex.Unlock()
	first, end := slowest.unclaimedEnd-count, slowest.unclaimedEnd
	slowest.unclaimedEnd = first
	return &stolenRange{slowest, first, slowest.indexes[first:end], slices.Clone(slowest.sealed[first:end])}
}

// addKeys decrypts the range, and reports whether keys has the expected length. A bid that its
// key does not decrypt is left to its own stream, so these keys cannot make a bid invalid.
func (s *stolenRange) addKeys(keys []byte) bool {
	const keySize = len(bid.Key{})
	if len(keys) != len(s.sealed)*keySize {
		return false
	}
	payloads := map[int][]byte{}
	for offset, sealed := range s.sealed {
		if sealed == nil {
			continue
		}
		if payload, err := sealed.Decrypt(bid.Key(keys[offset*keySize:])); err == nil {
			payloads[s.first+offset] = payload
		}
	}
	reader := s.reader
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	if reader.isFinished {
		return true
	}
	for position, payload := range payloads {
		reader.bids[position].Payload, reader.sealed[position] = payload, nil
	}
	for reader.missingEnd > 0 && reader.sealed[reader.missingEnd-1] == nil {
		reader.missingEnd--
	}
	if reader.hasAllKeys() {
		reader.cancelStream()
	}
	return true
}
