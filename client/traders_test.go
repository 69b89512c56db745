package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestDelayedEnrolmentNeverUndoesALaterRevocation(t *testing.T) {
	cluster, ctx := devnettest.Start(t, devnet.Options{RegistryCount: 1}), devnettest.NewContext(t)
	// The client reaches every node through this proxy, which holds back the next enrolment on request.
	forward := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", request.In.Host
	}}
	var onHold atomic.Pointer[func()]
	delayed := make(chan *http.Request, 1)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/EnrollTraders") || onHold.Load() == nil {
			forward.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body) // A truncated copy fails when it is delivered.
		held := request.Clone(ctx)
		held.Body = io.NopCloser(bytes.NewReader(body))
		delayed <- held
		(*onHold.Swap(nil))()
		<-request.Context().Done()
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	defer proxy.Close()
	connection, err := client.New(cluster.Genesis, client.Options{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", proxy.Listener.Addr().String())
	}})
	require.NoError(t, err)
	defer connection.Close()
	exchange, err := connection.NewExchange(cluster.ExchangeKey)
	require.NoError(t, err)

	for index, isAbandoned := range []bool{false, true} {
		trader := client.Trader{Identity: network.Identity{9, byte(index)}}
		enrolment, cancel := context.WithCancel(ctx)
		onHold.Store(new(func() {
			if isAbandoned {
				cancel()
			}
		}))
		// Unless the caller gives up, a hedge enrols the trader.
		err := exchange.EnrollTraders(enrolment, trader)
		require.Equal(t, isAbandoned, err != nil)
		require.Equal(t, isAbandoned, errors.Is(err, client.ErrUnknownOutcome))
		cancel()
		wasEnrolled, err := exchange.RevokeTradersAndReport(ctx, trader.Identity)
		require.NoError(t, err)
		require.Equal(t, []bool{!isAbandoned}, wasEnrolled)

		response := httptest.NewRecorder()
		forward.ServeHTTP(response, <-delayed)
		require.Equal(t, http.StatusOK, response.Code, response.Body)
		traders, err := exchange.ListTraders(ctx)
		require.NoError(t, err)
		require.NotContains(t, traders, trader)

		wasEnrolled, err = exchange.EnrollTradersAndReport(ctx, trader)
		require.NoError(t, err)
		require.Equal(t, []bool{false}, wasEnrolled)
	}
}
