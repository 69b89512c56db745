package client_test

import (
	"net/http"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func TestGatewaysCannotChooseAnOutcomeByDefault(t *testing.T) {
	t.Parallel()
	const craftedIndex, highestPrice = 300, 255
	m := startMockNetwork(t, nil, 0)
	crafted, invalid := m.craftTwoKeyBid(m.bids[0], highestPrice), m.bids[mockBidCount-1]
	m.replaceBids(t, m.getTarget(), 600, 1, []byte{1})
	m.bids[craftedIndex], m.bids[0] = crafted, invalid
	m.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) == "GetBidKeys" {
			t.Error("the client has asked a gateway for bid keys")
		}
		return false
	}))
	// An opener that never answers must not bring the gateways back as workers.
	wrongOpener := m.startOpener(t, m.DeriveKey("opener"))
	wrongOpener.Identity = m.Genesis.Exchange
	for _, openers := range [][]client.Opener{nil, {wrongOpener}} {
		exchange, _ := m.connectExchangeWith(t, client.Options{Openers: openers})
		ctx := devnettest.NewContext(t)
		opened := check(exchange.OpenRound(ctx, 2))
		require.EqualValues(t, highestPrice, opened.Bids[craftedIndex].Payload[0])
		require.True(t, opened.Bids[0].Invalid)
		require.Empty(t, check(opened.RecomputeRound(ctx)))
	}
}
