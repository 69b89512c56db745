package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The nodes have triggered round 7, whereas the local clock is at round 3,600.
func TestWaitLimitAllowsForAFastClock(t *testing.T) {
	var servers []*httptest.Server
	fixture := networktest.New(t, networktest.Options{Period: time.Second, GenesisTime: time.Now().Add(-time.Hour).Truncate(time.Second),
		EditGenesis: func(genesis *network.Genesis) {
			for index, gateway := range genesis.Roster.Gateways {
				server := httptest.NewUnstartedServer(connect.NewUnaryHandler(tuvalov1connect.NodeServiceGetStatusProcedure,
					func(context.Context, *connect.Request[tuvalov1.GetStatusRequest]) (*connect.Response[tuvalov1.GetStatusResponse], error) {
						networkID := genesis.ComputeID()
						return connect.NewResponse(&tuvalov1.GetStatusResponse{Status: &tuvalov1.NodeStatus{
							Identity: gateway.Identity[:], NetworkId: networkID[:], TriggeredRound: 7, FirstScheduledRound: 1, LastScheduledRound: 1000,
						}}), nil
					}))
				server.Config.Protocols = new(http.Protocols)
				server.Config.Protocols.SetUnencryptedHTTP2(true)
				genesis.Roster.Gateways[index].URL, servers = "http://"+server.Listener.Addr().String(), append(servers, server)
			}
			for index := range genesis.Roster.Registries {
				genesis.Roster.Registries[index].URL = genesis.Roster.Gateways[0].URL + "/" + genesis.Roster.Registries[index].Name
			}
		}})
	for _, server := range servers {
		server.Start()
		t.Cleanup(server.Close)
	}
	connection, err := client.New(fixture.Genesis, client.Options{})
	require.NoError(t, err)
	defer connection.Close()
	// On a busy machine, one session's query may time out.
	wait.Until(t, wait.NewCheck("the limit covers 100 rounds", func() bool {
		s := &session{ctx: t.Context(), client: connection, genesis: fixture.Genesis}
		return (s.getWaitLimit(108) - dueTimeout - 100*time.Second).Abs() < 2*time.Second
	}))
}
