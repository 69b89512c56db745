package archive

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The keypers attest batches of rounds, which have one round unless the epoch's roster has network.BatchedProofVersion.
// The schedule alone fixes the batches, so all rounds of one have the same signers, in the same order.
// The inbox and the log hold the attestations of a batch under its first round, and none under the others.

// findLastBatchEnd returns the last round up to round that ends a batch. Later rounds can have no proof before another release.
func (a *Archive) findLastBatchEnd(ctx context.Context, round network.Round) (network.Round, error) {
	if first, _ := a.Schedule.GetScheduledRange(); round == 0 || round < first {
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
