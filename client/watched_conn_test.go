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
	"github.com/tuvalo-exchange/tuvalo/network"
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
				httpClient := newHTTPClient(network.Hash{}, Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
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

// droppableLink is a client whose existing connections can all be dropped silently. Use it in a synctest bubble.
type droppableLink struct {
	t          *testing.T
	client     *http.Client
	generation atomic.Int32
}

func startDroppableLink(t *testing.T) *droppableLink {
	listener := &pipeListener{connections: make(chan net.Conn, 1), closed: make(chan struct{})}
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
	})}
	server.Protocols.SetUnencryptedHTTP2(true)
	go server.Serve(listener) //nolint:errcheck // It ends with ErrServerClosed.
	t.Cleanup(func() { _ = server.Close() })
	link := &droppableLink{t: t}
	link.client = newHTTPClient(network.Hash{}, Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		wakeup.Sleep(ctx, time.Millisecond)
		conn, err := listener.dial(ctx, protocol, address)
		return droppableConn{conn, link.generation.Load(), &link.generation}, err
	}})
	return link
}

func (l *droppableLink) upload(host string, byteCount int) error {
	request, _ := http.NewRequestWithContext(l.t.Context(), http.MethodPost, "http://"+host, bytes.NewReader(make([]byte, byteCount)))
	response, err := l.client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (l *droppableLink) startUpload(host string, byteCount int) <-chan error {
	result := make(chan error, 1)
	go func() { result <- l.upload(host, byteCount) }()
	synctest.Wait()
	return result
}

func TestUploadToASilentNodeKeepsNoOtherDeadConnectionOpen(t *testing.T) {
	for name, isAfterLastAnswer := range map[string]bool{"before the last answer": false, "after the last answer": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := startDroppableLink(t)
				require.NoError(t, link.upload("gateway", 0))
				link.generation.Add(1)
				if isAfterLastAnswer {
					require.NoError(t, link.upload("keyper", 0))
				}
				uploaded := link.startUpload("gateway", 256<<10)
				if !isAfterLastAnswer {
					require.NoError(t, link.upload("keyper", 0))
				}

				link.generation.Add(1)
				droppedAt := time.Now()
				require.Error(t, link.upload("keyper", 0))
				silence := time.Since(droppedAt)
				require.Error(t, <-uploaded)
				require.Less(t, silence, 3*time.Second)
			})
		})
	}
}

// The first closure resets the uplink's rate, and its bids are then repeated on the other dead connection.
func TestRepeatedUploadsKeepNoDeadConnectionOfABusyClientOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := startDroppableLink(t)
		for range 200 {
			require.NoError(t, link.upload("first", 128<<10))
			require.NoError(t, link.upload("second", 128<<10))
			time.Sleep(20 * time.Millisecond) // In virtual time.
		}
		time.Sleep(pingInterval / 2)
		require.NoError(t, link.upload("second", 0))

		link.generation.Add(1)
		droppedAt := time.Now()
		pending := link.startUpload("second", 128<<10)
		require.Error(t, link.upload("first", 128<<10))
		require.Error(t, link.upload("second", 256<<10))
		silence := time.Since(droppedAt)
		require.Error(t, <-pending)
		require.Less(t, silence, 3*time.Second)
	})
}
