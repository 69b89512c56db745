package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The long margin closes a minute of rounds, which stay closed after it is taken back.
func TestBriefLongMarginDoesNotShortenTheRetention(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 50*time.Second)
	round := n.storeBid([]byte("price")).Round
	waitForRounds := func(duration time.Duration) {
		offset := network.Round(duration / n.Genesis.GetPeriod())
		requireValue(n.client.GetRelease(n.ctx, requireValue(n.client.FindRoundAfter(n.ctx, 0))(t)+offset))(t)
	}
	requireValue(n.client.GetRelease(n.ctx, round+10))(t)
	require.NoError(t, n.exchange.SetCutoffMargin(n.ctx, time.Minute))
	waitForRounds(time.Second / 2)
	require.NoError(t, n.exchange.SetCutoffMargin(n.ctx, network.DefaultCutoffMargin))
	waitForRounds(3 * time.Second) // The leader looks for expired rounds every second.
	require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, round))(t).Bids, 1)
}
