package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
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
		last := min(batchLast, end-1)
		read, err := a.expandProofs(ctx, archived[batchFirst-start], entry.Epoch.Roster.Threshold, batchFirst, roundset.Range{First: round, Last: last})
		if err != nil {
			return nil, err
		}
		if proofs, round = append(proofs, read...), round+network.Round(len(read)); round <= last {
			break
		}
	}
	return proofs, nil
}

// expandProofs returns the proofs of a prefix of rounds. They are in the batch that starts at batchFirst and has the attestations stored.
func (a *Archive) expandProofs(ctx context.Context, stored []network.Attestation, threshold int, batchFirst network.Round, rounds roundset.Range,
) (proofs []proof.Proof, err error) {
	roundCounts, batches := make([]int, len(stored)), map[int]*network.ReleaseBatch{}
	for index := range stored {
		roundCounts[index] = max(stored[index].Batch.GetRoundCount(), 1)
	}
	var signers []int
	var mayBeLost bool
	for round := rounds.First; round <= rounds.Last; round++ {
		roundIndex := int(round - batchFirst)
		// The signers change only where a prefix has ended.
		if round == rounds.First || slices.Contains(roundCounts, roundIndex) {
			if signers = bidlog.FindSigners(stored, roundIndex); len(signers) < threshold {
				break
			}
			if mayBeLost, err = a.Log.MayHaveLostProof(batchFirst, signers[threshold-1]+1); err != nil {
				return nil, err
			}
		}
		var release network.Release
		attestations := make([]network.Attestation, len(signers))
		for i, index := range signers {
			roundCount := roundCounts[index]
			if batches[roundCount] == nil {
				if batches[roundCount], err = a.waitBatch(ctx, batchFirst, batchFirst+network.Round(roundCount)-1); err != nil {
					return nil, err
				}
			}
			var ok bool
			if attestations[i], ok = batches[roundCount].Expand(stored[index], roundIndex); !ok {
				return nil, fmt.Errorf("the archived attestation of keyper %d is not one of %d rounds from %d", stored[index].Keyper, roundCount, batchFirst)
			}
			release = batches[roundCount].Releases[roundIndex]
		}
		proofs = append(proofs, proof.Proof{
			Release: release, Attestations: attestations[:threshold], LaterAttestations: attestations[threshold:], MayHaveChanged: mayBeLost,
		})
	}
	return proofs, nil
}
