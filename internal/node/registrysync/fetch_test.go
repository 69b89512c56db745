package registrysync

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The registry's leader announces a change first, and may lose power before it answers the fetch.
func TestFetchFromASilentNodeDoesNotDelayALaterAnnouncement(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	keyper := fixture.Keypers[0]
	meshes := transporttest.NewCluster(t, transporttest.Node{Key: keyper.Key, Role: network.RoleKeyper},
		transporttest.Node{Key: fixture.Registries[0].Key, Role: network.RoleRegistry},
		transporttest.Node{Key: fixture.Registries[1].Key, Role: network.RoleRegistry}).Meshes
	config := NewConfig(&node.Runtime{
		Env: node.NewEnvironment(), Role: network.RoleKeyper, Chain: fixture.Chain, Self: keyper.Member.Identity, Mesh: meshes[0],
		Data: datadirtest.Open(t, vfs.NewMem()), Metrics: prometheus.NewRegistry(), Public: http.NewServeMux(), Log: slog.New(slog.DiscardHandler),
	})
	config.SetRosters = func(...*network.Roster) {} // The meshes keep their peers.
	follower, err := New(config)
	require.NoError(t, err)
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout*9/10)
	defer cancel()
	fetching.Go(func() { _ = follower.runFetch(ctx) }) // It returns no error.

	head, err := proto.Marshal(&peerpb.ScheduleHead{RosterVersion: 1})
	require.NoError(t, err)
	for index, registry := range meshes[1:] {
		isAsked := make(chan struct{}, 1)
		registry.HandleCall(transport.KindScheduleFetch, func(ctx context.Context, _ network.Identity, _ []byte) ([]byte, error) {
			wakeup.Signal(isAsked)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		require.True(t, registry.Send(keyper.Member.Identity, transport.KindScheduleHead, head))
		select {
		case <-isAsked:
		case <-ctx.Done():
			t.Fatalf("registry node %d was not asked before the timeout of the first call", index)
		}
	}
}
