package client

import (
	"bytes"
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

// RecomputeRound opens every bid again, from the round key alone, and corrects Bids. It returns the indexes
// of those that have changed, in ascending order. It costs up to one pairing per bid, on all local cores.
// The bids of an opened round are already verified, so this is only a second opinion that shares no worker's result.
//
// After an error, Bids may be corrected only in part.
func (r *OpenedRound) RecomputeRound(ctx context.Context) (changedIndexes []int, err error) {
	const batchSize = 2 * bid.FinalBatchSize
	changedByBatch := make([][]int, (len(r.decrypted.bids)+batchSize-1)/batchSize)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for batch := range changedByBatch {
		workers.Go(func() (err error) {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			indexes := make([]int, min(batchSize, len(r.decrypted.bids)-batch*batchSize))
			for offset := range indexes {
				indexes[offset] = batch*batchSize + offset
			}
			changedByBatch[batch], err = r.RecomputeBids(indexes...)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(changedByBatch...), nil
}

// RecomputeBids is RecomputeRound for the Bids at indexes, on the calling goroutine.
func (r *OpenedRound) RecomputeBids(indexes ...int) (changedIndexes []int, err error) {
	sealed := make([]*bid.Sealed, len(indexes))
	for position, index := range indexes {
		if sealed[position], err = r.GetSealedBid(index); err != nil {
			return nil, err
		}
	}
	keys, err := r.opener.DeriveFinalKeys(sealed)
	if err != nil {
		return nil, err
	}
	for position, index := range indexes {
		payload, err := sealed[position].Decrypt(keys[position])
		if opened := &r.Bids[index]; opened.Invalid != (err != nil) || !bytes.Equal(opened.Payload, payload) {
			opened.Invalid, opened.Payload, changedIndexes = err != nil, payload, append(changedIndexes, index)
		}
	}
	return changedIndexes, nil
}
