package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestSequenceFailsAtAGatewayThatIgnoresItsOrder(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, answer *tuvalov1.SubmitBidsResponse) { answer.IsOrdered = false }), 1000)
	sealed := m.sealBid(t)
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	defer cancel()
	results := make(chan error, 1)
	go func() {
		_, err := m.client.NewSequence(1).ReservePosition(sealed.Round, 1).Submit(ctx, sealed)
		results <- err
	}()
	wait.Until(t, wait.NewCheck("a repeated request or a result", func() bool { return len(m.getRequests()) > 1 || len(results) > 0 }))
	cancel()
	require.ErrorIs(t, <-results, client.ErrUnknownOutcome)
}
