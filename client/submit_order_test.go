package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func TestBidIsRepeatedWhileItsPredecessorIsMissing(t *testing.T) {
	t.Parallel()
	const refusalCount = 3
	m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, answer *tuvalov1.SubmitBidsResponse) {
		answer.Verdicts[0].Outcome = &tuvalov1.Verdict_Refusal{Refusal: &tuvalov1.Refusal{Reason: tuvalov1.RefusalReason_REFUSAL_REASON_PREDECESSOR_MISSING}}
	}), refusalCount)
	ctx := devnettest.NewContext(t)
	sealed := m.sealBid(t)
	receipt := check(m.client.NewSequence(1).ReservePosition(sealed.Round, 1).Submit(ctx, sealed))
	require.Equal(t, sealed.ComputeHash(), receipt.BidHash)
	require.Greater(t, len(m.getRequests()), refusalCount)
}
