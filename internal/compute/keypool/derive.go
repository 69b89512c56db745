package keypool

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	traderSize = len(network.Identity{})
	// EncapsulationSize is the size of a trader followed by a compressed point U.
	EncapsulationSize = traderSize + len(network.G1{})
	// KeySize is the size of a bid key.
	KeySize = len(bid.Key{})
	// MaxRequestKeys bounds the keys of one request to a gateway or an opener.
	MaxRequestKeys = 4096

	// maxTaskSize pairings take about 2 ms, which is how long a live round may wait for a thread.
	maxTaskSize = 2 * bid.BatchSize
)

// AppendEncapsulation appends all that a worker needs of a bid.
func AppendEncapsulation(data []byte, trader network.Identity, point network.G1) []byte {
	return append(append(data, trader[:]...), point[:]...)
}

// GetTaskSize returns how many of a request's keyCount keys one task computes, so that all threads get some.
func (p *Pool) GetTaskSize(keyCount int) int {
	return min(max(keyCount/p.threadCount/bid.BatchSize, 1)*bid.BatchSize, maxTaskSize)
}

// RunRanges calls process for consecutive ranges of at most rangeSize indexes below count, as one job.
func (p *Pool) RunRanges(ctx context.Context, priority Priority, count, rangeSize int, process func(first, end int)) error {
	return p.StartJob(ctx, priority, (count+rangeSize-1)/rangeSize, func(index int) {
		process(index*rangeSize, min((index+1)*rangeSize, count))
	}).Wait()
}

// DeriveKeys returns the concatenated keys of concatenated encapsulations. It decodes
// the points before it calls waitOpener, which leaves only the pairings for after the trigger.
func (p *Pool) DeriveKeys(ctx context.Context, priority Priority, encapsulations []byte,
	waitOpener func(context.Context) (*bid.Opener, error),
) ([]byte, error) {
	requests := make([]bid.KeyRequest, len(encapsulations)/EncapsulationSize)
	taskSize := p.GetTaskSize(len(requests))
	// Decoding for a future round must not go before the pairings of the current one.
	decodingPriority := Priority{level: min(priority.level, levelShort), requestedAt: priority.requestedAt}
	err := p.RunRanges(ctx, decodingPriority, len(requests), taskSize, func(first, end int) {
		decodeRequests(requests[first:end], encapsulations[first*EncapsulationSize:])
	})
	if err != nil {
		return nil, err
	}
	opener, err := waitOpener(ctx)
	if err != nil {
		return nil, err
	}
	keys := make([]byte, len(requests)*KeySize)
	err = p.RunRanges(ctx, priority, len(requests), taskSize, func(first, end int) {
		for offset, key := range opener.DeriveKeys(requests[first:end]) {
			copy(keys[(first+offset)*KeySize:], key[:])
		}
	})
	if err != nil {
		return nil, err
	}
	return keys, nil
}

func decodeRequests(requests []bid.KeyRequest, encapsulations []byte) {
	headers := make([]*bid.Sealed, len(requests))
	for i := range headers {
		data := encapsulations[i*EncapsulationSize:]
		headers[i] = &bid.Sealed{Trader: network.Identity(data), Point: network.G1(data[traderSize:])}
	}
	points, _ := bid.DecodePoints(headers) // An invalid point gets a random key.
	for i := range requests {
		requests[i] = bid.KeyRequest{Trader: headers[i].Trader, Point: points[i]}
	}
}

// DeriveFinalKeys is bid.Opener.DeriveFinalKeys on the pool's threads.
func (p *Pool) DeriveFinalKeys(ctx context.Context, priority Priority, opener *bid.Opener, bids []*bid.Sealed) ([]bid.Key, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	keys := make([]bid.Key, len(bids))
	_ = p.RunRanges(ctx, priority, len(bids), bid.FinalBatchSize, func(first, end int) { // It fails only with ctx.
		batch, err := opener.DeriveFinalKeys(bids[first:end])
		if err != nil {
			fail(err)
		}
		copy(keys[first:end], batch)
	})
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return keys, nil
}
