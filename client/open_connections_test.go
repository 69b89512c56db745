package client

import (
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// distantGateway delays its status by nearMargin, and answers with each bid's index as its value.
type distantGateway struct {
	tuvalov1connect.UnimplementedNodeServiceHandler
	tuvalov1connect.UnimplementedOpeningServiceHandler
	status *tuvalov1.NodeStatus

	mutex sync.Mutex
	// valueCounts is indexed by the client's address, so it has one entry per connection.
	valueCounts map[string]int
}

func (g *distantGateway) GetStatus(context.Context, *connect.Request[tuvalov1.GetStatusRequest],
) (*connect.Response[tuvalov1.GetStatusResponse], error) {
	<-time.After(nearMargin)
	return connect.NewResponse(&tuvalov1.GetStatusResponse{Status: g.status}), nil
}

func (g *distantGateway) GetPairingValues(_ context.Context, request *connect.Request[tuvalov1.GetPairingValuesRequest],
) (*connect.Response[tuvalov1.GetPairingValuesResponse], error) {
	indexes := request.Msg.GetIndexes()
	values := make([]byte, len(indexes)*keypool.ValueSize)
	for offset, index := range indexes {
		binary.BigEndian.PutUint64(values[offset*keypool.ValueSize:], index)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.valueCounts[request.Peer().Addr] += len(indexes)
	return connect.NewResponse(&tuvalov1.GetPairingValuesResponse{Values: values}), nil
}

func TestValuesOfADistantGatewayFitTheInitialCongestionWindows(t *testing.T) {
	gateway, mux := &distantGateway{valueCounts: map[string]int{}}, http.NewServeMux()
	mux.Handle(tuvalov1connect.NewNodeServiceHandler(gateway))
	mux.Handle(tuvalov1connect.NewOpeningServiceHandler(gateway))
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	n := networktest.New(t, networktest.Options{GenesisTime: time.Now().Add(time.Hour).Truncate(time.Second),
		EditGenesis: func(genesis *network.Genesis) {
			for _, role := range []network.Role{network.RoleGateway, network.RoleKeyper, network.RoleRegistry} {
				members := genesis.Roster.GetMembers(role)
				for index := range members {
					other := httptest.NewServer(http.NotFoundHandler())
					t.Cleanup(other.Close)
					members[index].URL = other.URL
				}
			}
			genesis.Roster.GetMembers(network.RoleGateway)[0].URL = "http://" + server.Listener.Addr().String()
		}})
	member := n.Genesis.Roster.GetMembers(network.RoleGateway)[0]
	gateway.status = &tuvalov1.NodeStatus{Identity: member.Identity[:], NetworkId: n.Chain.ID[:]}
	server.Start()
	defer server.Close()
	c, err := New(n.Genesis, Options{})
	require.NoError(t, err)
	defer c.Close()
	exchange, err := c.NewExchange(n.ExchangeKey)
	require.NoError(t, err)

	live := newOpening(exchange, c.selectRounds(), n.GetEntry(2), 2, c.bulkNodes.getMembers(network.RoleGateway), newThrottle(unlimited))
	c.keyConnections.requested <- struct{}{}
	wait.Until(t, wait.NewCheck("the connections are established", func() bool { return live.getRotation(live.gateways[0]) != nil }))
	bids := make([]uint32, keyConnectionCount*maxWindowValues-1)
	for index := range bids {
		bids[index] = uint32(index)
	}
	values, err := live.deriver.workers[0].computeValues(t.Context(), t.Context(), keyPart{indexes: bids}, 0)
	require.NoError(t, err)
	require.Len(t, values, len(bids)*keypool.ValueSize)
	for index := range bids {
		require.Equal(t, uint64(index), binary.BigEndian.Uint64(values[index*keypool.ValueSize:]))
	}
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	require.Len(t, gateway.valueCounts, keyConnectionCount)
	for _, valueCount := range gateway.valueCounts {
		require.LessOrEqual(t, valueCount, maxWindowValues)
	}
}
