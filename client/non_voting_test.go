package client_test

import (
	"context"
	"net/http"
	"path"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// refuseAtGateways connects to a copy of the network with a fourth, non-voting gateway. The gateways
// with refusingIndexes refuse the calls of the exchange as unauthenticated, and the others are down.
func refuseAtGateways(t *testing.T, refusingIndexes ...int) *client.Exchange {
	m := startMockNetwork(t, nil, 0)
	m.client.Close()
	added := m.NewNode(network.RoleGateway, 3)
	added.Member.URL, added.Member.NonVoting = m.startNode(t, added.Member.Identity, 0), true
	m.EditRoster(func(next *network.Roster) { next.Gateways = append(next.Gateways, added.Member) })
	connection := check(client.New(m.Genesis, client.Options{RosterChanges: m.Chain.GetChangesAfter(0)}))
	t.Cleanup(connection.Close)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if method := path.Base(request.URL.Path); method != "WatchOpening" && method != "SetCutoffMargin" {
			return false
		}
		code := connect.CodeUnavailable
		if slices.ContainsFunc(refusingIndexes, func(index int) bool { return isSentTo(request, m.Chain.GetLatestRoster().Gateways[index:][:1]) }) {
			code = connect.CodeUnauthenticated
		}
		answerCode(code)(writer, request)
		return true
	}))
	return check(connection.NewExchange(m.ExchangeKey))
}

func TestMajorityOfTheVotersRefusesACall(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(context.Context, *client.Exchange) error{
		"opening": func(ctx context.Context, exchange *client.Exchange) error {
			_, err := exchange.OpenRound(ctx, 2)
			return err
		},
		"unary call": func(ctx context.Context, exchange *client.Exchange) error { return exchange.SetCutoffMargin(ctx, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := devnettest.NewContext(t)
			err := call(ctx, refuseAtGateways(t, 0, 1))
			require.NotErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))

			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			require.ErrorIs(t, call(ctx, refuseAtGateways(t, 0, 3)), context.DeadlineExceeded, "one voter and the non-voting gateway")
		})
	}
}
