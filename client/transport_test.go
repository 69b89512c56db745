package client

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// droppableConn discards what is written once its generation has passed, as a NAT does that has lost its state.
type droppableConn struct {
	net.Conn
	generation        int32
	currentGeneration *atomic.Int32
}

func (c droppableConn) Write(data []byte) (int, error) {
	if c.generation < c.currentGeneration.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestCallLeavesSilentlyDroppedConnections(t *testing.T) {
	t.Parallel()
	for name, isHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var generation atomic.Int32
			options := Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				return droppableConn{conn, generation.Load(), &generation}, err
			}}
			var members []network.Member
			for range 3 {
				server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					writer.Header().Set("Content-Type", "application/proto")
				}))
				server.EnableHTTP2 = isHTTP2
				server.StartTLS()
				defer server.Close()
				options.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
				members = append(members, network.Member{URL: server.URL})
			}
			fetchStatus := func(ctx context.Context, node *endpoint) (any, error) {
				return node.node.GetStatus(ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{}))
			}
			nodes := newEndpointPool(func() *network.Chain { return new(network.Chain) }, options).orderGroups([][]network.Member{members})
			for _, node := range nodes {
				_, err := fetchStatus(t.Context(), node)
				require.NoError(t, err)
			}
			generation.Add(1)
			// The limit allows for a loaded machine, and is below the timeout of an attempt.
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			_, err := callNodes(ctx, &Client{lifetime: ctx}, callPlan{listNodes: func() []*endpoint { return nodes }}, fetchStatus)
			require.NoError(t, err)
		})
	}
}

func TestBusyClientLeavesASilentlyDroppedConnection(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	var generation atomic.Int32
	httpClient := newHTTPClient(network.Hash{}, Options{
		TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return droppableConn{conn, generation.Load(), &generation}, err
		},
	})
	defer httpClient.CloseIdleConnections()
	upload := func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, bytes.NewReader(make([]byte, 4<<10)))
		require.NoError(t, err)
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	for start := time.Now(); time.Since(start) < 1500*time.Millisecond; {
		require.NoError(t, upload())
	}
	generation.Add(1)
	droppedAt := time.Now()
	require.Error(t, upload())
	require.Less(t, time.Since(droppedAt), 8*time.Second, "the limit allows for a loaded machine, and is below maxPingTimeout")
}

// delayedConn delays its next write by delay, as the queue of a slow uplink does.
type delayedConn struct {
	net.Conn
	delay *atomic.Int64
}

func (c delayedConn) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(c.delay.Swap(0))) // The link's latency.
	return c.Conn.Write(data)
}

func TestPingTimeoutAllowsForASlowLink(t *testing.T) {
	t.Parallel()
	for name, link := range map[string]struct {
		handshakeDelay time.Duration
		uploadSize     int
	}{"queued upload": {0, 128 << 10}, "long round trip": {2 * time.Second, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
			}))
			server.EnableHTTP2 = true
			server.StartTLS()
			defer server.Close()
			var delay, dialCount atomic.Int64
			httpClient := newHTTPClient(network.Hash{}, Options{
				TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
				Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
					dialCount.Add(1)
					conn, err := new(net.Dialer).DialContext(ctx, network, address)
					return delayedConn{conn, &delay}, err
				},
			})
			defer httpClient.CloseIdleConnections()
			for _, writeDelay := range []time.Duration{link.handshakeDelay, 3500 * time.Millisecond} {
				delay.Store(int64(writeDelay))
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, bytes.NewReader(make([]byte, link.uploadSize)))
				require.NoError(t, err)
				response, err := httpClient.Do(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
			}
			require.EqualValues(t, 1, dialCount.Load())
		})
	}
}
