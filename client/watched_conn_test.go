package client

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

func TestEarlierDelayDoesNotExtendThePingTimeout(t *testing.T) {
	for name, delays := range map[string]struct{ handshake, response time.Duration }{
		"slow handshake": {handshake: 4 * time.Second},
		"slow response":  {response: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const usualDelay = 20 * time.Millisecond
				listener := &pipeListener{connections: make(chan net.Conn, 1), closed: make(chan struct{})}
				server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					_, _ = io.Copy(io.Discard, request.Body)
					delay, _ := time.ParseDuration(request.URL.RawQuery)
					wakeup.Sleep(request.Context(), delay)
				})}
				server.Protocols.SetUnencryptedHTTP2(true)
				go server.Serve(listener) //nolint:errcheck // It ends with ErrServerClosed.
				defer server.Close()
				var generation atomic.Int32
				httpClient := newHTTPClient(Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
					wakeup.Sleep(ctx, delays.handshake+usualDelay)
					conn, err := listener.dial(ctx, protocol, address)
					return droppableConn{conn, generation.Load(), &generation}, err
				}})
				upload := func(responseDelay time.Duration) error {
					url, body := "http://node/?"+responseDelay.String(), bytes.NewReader(make([]byte, 256<<10))
					request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, body)
					require.NoError(t, err)
					response, err := httpClient.Do(request)
					if err != nil {
						return err
					}
					return response.Body.Close()
				}
				for range 200 {
					require.NoError(t, upload(usualDelay))
				}
				for range 2 {
					require.NoError(t, upload(delays.response))
				}
				generation.Add(1)
				droppedAt := time.Now()
				require.Error(t, upload(0))
				require.LessOrEqual(t, time.Since(droppedAt), pingInterval+minPingTimeout)
			})
		})
	}
}

func TestUploadToASilentNodeKeepsNoOtherDeadConnectionOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{connections: make(chan net.Conn, 1), closed: make(chan struct{})}
		server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
		server.Protocols.SetUnencryptedHTTP2(true)
		go server.Serve(listener) //nolint:errcheck // It ends with ErrServerClosed.
		defer server.Close()
		var generation atomic.Int32
		httpClient := newHTTPClient(Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
			wakeup.Sleep(ctx, time.Millisecond)
			conn, err := listener.dial(ctx, protocol, address)
			return droppableConn{conn, generation.Load(), &generation}, err
		}})
		upload := func(host string, byteCount int) error {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+host, bytes.NewReader(make([]byte, byteCount)))
			response, err := httpClient.Do(request)
			if err != nil {
				return err
			}
			return response.Body.Close()
		}
		require.NoError(t, upload("gateway", 0))
		generation.Add(1)
		uploaded := make(chan error, 1)
		go func() { uploaded <- upload("gateway", 256<<10) }()
		synctest.Wait()
		require.NoError(t, upload("keyper", 0))

		generation.Add(1)
		droppedAt := time.Now()
		require.Error(t, upload("keyper", 0))
		silence := time.Since(droppedAt)
		require.Error(t, <-uploaded)
		require.Less(t, silence, 3*time.Second)
	})
}
