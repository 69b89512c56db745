package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRoundThatAWitnessHasNotConfirmedCountsAsUnopened(t *testing.T) {
	t.Parallel()
	for _, role := range []network.Role{network.RoleRegistry, network.RoleKeyper} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			n := startSmallNetwork(t, 1, time.Hour)
			gateway := n.gateways[0]
			n.waitUntilReady(gateway)
			reconnect := n.blockLinks(gateway, role)
			unconfirmed := n.Genesis.GetDueRound(time.Now().Add(time.Second))
			// The gateway gets the triggers and releases through the other role.
			wait.Until(t, wait.NewCheck("later releases at the gateway", func() bool {
				return network.Round(gateway.Server.Runtime.GetStatus().GetReleasedRound()) >= unconfirmed+10
			}))
			startedAt := time.Now()
			reconnect()
			require.LessOrEqual(t, requireValue(n.client.FindRoundOpenedAfter(n.ctx, startedAt))(t), unconfirmed)
			wait.Until(t, wait.NewCheck("the openings after the outage", func() bool {
				return requireValue(n.client.FindRoundOpenedAfter(n.ctx, time.Now()))(t) > unconfirmed+10
			}))
			require.LessOrEqual(t, requireValue(n.client.FindRoundOpenedAfter(n.ctx, startedAt))(t), unconfirmed)
		})
	}
}
