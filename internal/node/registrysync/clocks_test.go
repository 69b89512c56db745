package registrysync

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The answers of the first two nodes do not count under the caller's roster, and the third never answers.
func TestClockQueryStartsAgainWithANewRoster(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Registries: 3})
	meshes := transporttest.NewCluster(t, transporttest.Node{Key: fixture.Keypers[0].Key, Role: network.RoleKeyper},
		transporttest.Node{Key: fixture.Registries[0].Key, Role: network.RoleRegistry},
		transporttest.Node{Key: fixture.Registries[1].Key, Role: network.RoleRegistry}).Meshes
	follower := &Follower{config: NewConfig(&node.Runtime{Env: node.NewEnvironment(), Mesh: meshes[0], Metrics: prometheus.NewRegistry()})}
	follower.view.Store(&view{chain: fixture.Chain})
	fixture.EditRoster(func(*network.Roster) {})
	for _, registry := range meshes[1:] {
		registry.HandleCall(transport.KindClockRequest, func(context.Context, network.Identity, []byte) ([]byte, error) {
			follower.view.Store(&view{chain: fixture.Chain})
			return trigger.EncodeSample(time.Unix(1, 0), 1), nil
		})
	}
	require.Zero(t, follower.GetChain().GetLatestRoster().Version)
	bound, ok := follower.QueryClocks(t.Context()).GetUpperBound()
	require.True(t, ok)
	require.Equal(t, time.Unix(1, 0), bound)
}
