package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// A gateway of wire level 4 ignores a bid's position, and answers without IsOrdered.
func TestSequenceFailsAtAGatewayThatIgnoresItsOrder(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, answer *tuvalov1.SubmitBidsResponse) { answer.IsOrdered = false }), 1000)
	sealed := m.sealBid(t)
	_, err := m.client.NewSequence(1).ReservePosition(sealed.Round, 1).Submit(devnettest.NewContext(t), sealed)
	require.NotEmpty(t, m.getRequests())
	knownbug.ExpectFailure(t, "a session only logs a warning if a gateway ignores its order", func(t require.TestingT) { require.Error(t, err) })
}
