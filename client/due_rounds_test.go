package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The mock network has triggered round 7, whatever the local clock says.
func TestBidSealedToADueRoundIsNeverSent(t *testing.T) {
	for name, genesisOffset := range map[string]time.Duration{"fast clock": -time.Hour, "slow clock": time.Hour} {
		t.Run(name, func(t *testing.T) {
			ctx, m := devnettest.NewContext(t), startMockNetworkAt(t, time.Now().Add(genesisOffset), nil, 0)
			for _, round := range []network.Round{5, 7} {
				sealed := check(m.client.Seal(ctx, m.trader, round, []byte("1250")))
				prepared := check(check(m.client.Prepare(ctx, m.trader, round)).Seal(bid.NewID(), []byte("1250")))
				for _, late := range []*bid.Sealed{sealed, sealed, prepared} {
					_, err := m.client.Submit(ctx, late)
					require.ErrorIs(t, err, client.ErrTooLate)
				}
			}
			require.Empty(t, m.getRequests())

			_, err := m.client.Submit(ctx, check(m.client.Seal(ctx, m.trader, 8, []byte("1250"))))
			require.NoError(t, err, "the first round that is not due")
			_, err = m.client.Submit(ctx, m.bids[0].sealed)
			require.NoError(t, err, "a resubmission for a due round")
		})
	}
}
