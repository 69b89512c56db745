package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestFloodOfAnonymousReadsGetsABoundedRateOfProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 3000
		limits, proofCount := newResponseLimits(nil), 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range callCount {
			proofs, release, _ := limits.waitProofs(ctx, completeProofSource{}, 1, maxResponseProofs) // A refused call has no proofs.
			proofCount += len(proofs)
			release()
		}
		require.Positive(t, proofCount)
		knownbug.ExpectFailure(t, "only the concurrency of anonymous reads is limited, so they can fill the cores that the anchors need", func(t require.TestingT) {
			require.Less(t, proofCount, callCount*maxResponseProofs/2)
		})
	})
}
