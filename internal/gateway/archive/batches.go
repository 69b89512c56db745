package archive

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The keypers attest batches of rounds, which have one round unless the epoch's roster has network.BatchedProofVersion.
// The schedule alone fixes the batches. The inbox and the log hold the attestations of a batch under its first round, and none under the others.
//
// After each release a keyper also attests the prefix of the batch that it holds. The inbox keeps its longest one, unverified,
// and the log gets that only if the releases stop. A round's proof is the first threshold of the attestations that cover it.

// findLastBatchEnd returns the last round up to round that ends a batch, or round while the releases have stopped.
// Later rounds can have no proof yet.
func (a *Archive) findLastBatchEnd(ctx context.Context, round network.Round) (network.Round, error) {
	if first, _ := a.Schedule.GetScheduledRange(); round == 0 || round < first || a.isStalled.Load() {
		return round, nil
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	entry, err := a.Schedule.FetchEntry(ctx, round)
	if err != nil {
		return 0, err
	}
	if first, last := entry.GetBatch(round, a.BatchSize); last > round {
		return first - 1, nil
	}
	return round, nil
}

// waitBatch returns the releases of the rounds first to last.
func (a *Archive) waitBatch(ctx context.Context, first, last network.Round) (_ *network.ReleaseBatch, err error) {
	releases := make([]network.Release, last-first+1)
	for index := range releases {
		if releases[index], err = a.Releases.WaitRelease(ctx, first+network.Round(index)); err != nil {
			return nil, err
		}
	}
	return network.NewReleaseBatch(releases), nil
}
