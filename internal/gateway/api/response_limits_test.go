package api

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

type completeProofSource struct{}

func (completeProofSource) WaitProofs(_ context.Context, _ network.Round, count int) ([]proof.Proof, error) {
	return make([]proof.Proof, count), nil
}

func TestCallsBeyondTheLimitOfBatchedProofsGetOneProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newResponseLimits(nil)
		requireProofCount := func(expected int) (release func()) {
			proofs, release, err := limits.waitProofs(t.Context(), completeProofSource{}, 1, maxResponseProofs)
			require.NoError(t, err)
			require.Len(t, proofs, expected)
			return release
		}
		var release func()
		for range maxBatchedProofs / maxResponseProofs {
			release = requireProofCount(maxResponseProofs)
		}
		requireProofCount(1)
		release()
		requireProofCount(maxResponseProofs)
	})
}
