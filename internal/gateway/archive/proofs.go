package archive

import (
	"context"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// maxReadAttestations keeps the proofs of a large committee within a client's limit on a response. Each may have 500 bytes.
const maxReadAttestations = 1 << 16

// WaitProofs waits for the proof of the round first, and returns it with those of
// its successors that are ready: at most count proofs, without a hole.
func (a *Archive) WaitProofs(ctx context.Context, first network.Round, count int) ([]proof.Proof, error) {
	if _, err := a.Releases.WaitRelease(ctx, first); err != nil {
		return nil, err
	}
	for {
		changed := a.Log.WatchAttestations()
		if proofs, err := a.readProofs(ctx, first, count); err != nil || len(proofs) > 0 {
			return proofs, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for a threshold of attestations of round %d: %w", first, ctx.Err())
		}
	}
}

func (a *Archive) readProofs(ctx context.Context, first network.Round, count int) (proofs []proof.Proof, err error) {
	entry, err := a.Schedule.FetchEntry(ctx, first)
	if err != nil {
		return nil, err
	}
	start, _ := entry.GetBatch(first, a.BatchSize)
	end := first + network.Round(count)
	archived, err := a.Log.ReadAttestations(start, int(end-start))
	if err != nil {
		return nil, err
	}
	releasedThrough := max(first, a.Releases.GetReleasedThrough())
	for round := first; round < end && round <= releasedThrough && len(proofs)*len(entry.Epoch.Roster.Keypers) < maxReadAttestations; {
		if entry, err = a.Schedule.FetchEntry(ctx, round); err != nil {
			return nil, err
		}
		batchFirst, batchLast := entry.GetBatch(round, a.BatchSize)
		stored, threshold := archived[batchFirst-start], entry.Epoch.Roster.Threshold
		if len(stored) < threshold {
			break
		}
		batch, err := a.waitBatch(ctx, batchFirst, batchLast)
		if err != nil {
			return nil, err
		}
		mayBeLost, err := a.Log.MayHaveLostProof(batchFirst, threshold)
		if err != nil {
			return nil, err
		}
		for ; round < end && round <= batchLast; round++ {
			index, attestations := int(round-batchFirst), make([]network.Attestation, len(stored))
			for i := range stored {
				var ok bool
				if attestations[i], ok = batch.Expand(stored[i], index); !ok {
					return nil, fmt.Errorf("the archived attestation of keyper %d is not one of the rounds %d to %d", stored[i].Keyper, batchFirst, batchLast)
				}
			}
			proofs = append(proofs, proof.Proof{
				Release: batch.Releases[index], Attestations: attestations[:threshold], LaterAttestations: attestations[threshold:], MayHaveChanged: mayBeLost,
			})
		}
	}
	return proofs, nil
}
