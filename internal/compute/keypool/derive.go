package keypool

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	traderSize = len(network.Identity{})
	// PointSize is the size of a compressed point U.
	PointSize = len(network.G1{})
	// CoordinateSize is the size of its y coordinate.
	CoordinateSize = PointSize
	// EncapsulationSize is the size of a trader followed by such a point.
	EncapsulationSize = traderSize + PointSize
	// KeySize is the size of a bid key.
	KeySize = len(bid.Key{})
	// MaxRequestKeys bounds the keys of one request to a gateway or an opener.
	MaxRequestKeys = 4096

	// maxTaskSize pairings take about 2 ms, which is how long a live round may wait for a thread.
	maxTaskSize = 2 * bid.BatchSize
	// maxStagedKeys take about 256 MiB while their requests wait for a round key.
	maxStagedKeys = 1 << 19
)

// OpenerWaiter waits for a round key and returns its opener.
type OpenerWaiter = func(context.Context) (*bid.Opener, error)

// AppendEncapsulation appends all that a worker needs of a bid.
func AppendEncapsulation(data []byte, trader network.Identity, point network.G1) []byte {
	return append(append(data, trader[:]...), point[:]...)
}

// GetTaskSize returns how many of a request's keyCount keys one task computes, so that all threads get some.
// With two tasks for each, the others make up for a thread that starts late.
func (p *Pool) GetTaskSize(keyCount int) int {
	return min(max(keyCount/(2*p.threadCount)/bid.BatchSize, 1)*bid.BatchSize, maxTaskSize)
}

// ReserveStaging lets a request for keyCount keys decode and allocate ahead of the round key. Beyond
// maxStagedKeys it waits for that key instead. The caller calls release at the end of the request.
func (p *Pool) ReserveStaging(ctx context.Context, keyCount int, waitOpener OpenerWaiter) (release func(), err error) {
	if p.stagedKeys.TryAcquire(int64(keyCount)) {
		return func() { p.stagedKeys.Release(int64(keyCount)) }, nil
	}
	_, err = waitOpener(ctx)
	return func() {}, err
}

// RunRanges calls process for consecutive ranges of at most rangeSize indexes below count, as one job.
func (p *Pool) RunRanges(ctx context.Context, priority Priority, count, rangeSize int, process func(first, end int)) error {
	return p.startRanges(ctx, priority, count, rangeSize, process).Wait()
}

func (p *Pool) startRanges(ctx context.Context, priority Priority, count, rangeSize int, process func(first, end int)) *Job {
	return p.StartJob(ctx, priority, (count+rangeSize-1)/rangeSize, func(index int) {
		process(index*rangeSize, min((index+1)*rangeSize, count))
	})
}

// DeriveKeys returns the concatenated keys of concatenated encapsulations. It decodes
// the points before it calls waitOpener, which leaves only the pairings for after the trigger.
func (p *Pool) DeriveKeys(ctx context.Context, priority Priority, encapsulations []byte, waitOpener OpenerWaiter) ([]byte, error) {
	release, err := p.ReserveStaging(ctx, len(encapsulations)/EncapsulationSize, waitOpener)
	if err != nil {
		return nil, err
	}
	defer release()
	requests := make([]bid.KeyRequest, len(encapsulations)/EncapsulationSize)
	taskSize := p.GetTaskSize(len(requests))
	err = p.RunRanges(ctx, priority.forDecoding(), len(requests), taskSize, func(first, end int) {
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
		AppendKeys(keys[:first*KeySize], opener, requests[first:end])
	})
	if err != nil {
		return nil, err
	}
	return keys, nil
}

// AppendKeys appends the key of each request to keys, on the calling goroutine.
func AppendKeys(keys []byte, opener *bid.Opener, requests []bid.KeyRequest) []byte {
	for _, key := range opener.DeriveKeys(requests) {
		keys = append(keys, key[:]...)
	}
	return keys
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
