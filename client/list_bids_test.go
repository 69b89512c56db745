package client_test

import (
	"context"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func TestFollowerWarnsWhileNoGatewayReturnsItsPage(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		http.NotFound(writer, request)
		return true
	}))
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	defer cancel()
	var loggedError string
	recordError := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == "error" {
			loggedError = attribute.Value.String()
			cancel()
		}
		return attribute
	}
	follower := check(client.New(m.Genesis, client.Options{Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: recordError}))}))
	defer follower.Close()
	for _, err := range follower.ListBids(ctx, m.trader, client.ListOptions{FirstRound: 1, Follow: true}) {
		require.ErrorIs(t, err, context.Canceled)
	}
	require.Contains(t, loggedError, "the gateways may need an upgrade")
}
