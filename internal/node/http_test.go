package node

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// pipeListener is an in-memory listener, which synctest can wait on.
type pipeListener struct {
	connections chan net.Conn
	ctx         context.Context
}

func (l pipeListener) Close() error   { return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	l.connections <- server
	return client, nil
}

// runWithResponse passes test the response of handler, once for each HTTP version.
func runWithResponse(t *testing.T, handler http.HandlerFunc, test func(t *testing.T, response *http.Response, handled <-chan struct{})) {
	for name, enable := range map[string]func(*http.Protocols, bool){"HTTP1": (*http.Protocols).SetHTTP1, "HTTP2": (*http.Protocols).SetUnencryptedHTTP2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				listener, handled := pipeListener{make(chan net.Conn), ctx}, make(chan struct{})
				var server sync.WaitGroup
				defer server.Wait()
				defer cancel()
				server.Go(func() {
					_ = serveHTTP(ctx, listener, limitRequests(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						defer close(handled)
						handler(writer, request)
					}), newSilentPool), newSilentPool("connections", 1), nil, slog.New(slog.DiscardHandler)) // The listener may close before the server.
				})
				transport := &http.Transport{Protocols: &http.Protocols{}, DialContext: listener.dial}
				enable(transport.Protocols, true)
				defer transport.CloseIdleConnections()
				response, err := (&http.Client{Transport: transport}).Get("http://node.invalid/")
				if err != nil {
					t.Fatal(err)
				}
				defer response.Body.Close()
				test(t, response, handled)
			})
		})
	}
}

func TestStalledReaderOfAnyResponseIsDropped(t *testing.T) {
	runWithResponse(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, 8<<20)) // More than an HTTP/2 client's window.
	}, func(t *testing.T, _ *http.Response, handled <-chan struct{}) {
		select {
		case <-handled:
		case <-time.After(2 * requestTimeout):
			t.Error("the handler is still writing")
		}
	})
}

func TestIdleStreamOutlivesTheServerTimeouts(t *testing.T) {
	runWithResponse(t, func(writer http.ResponseWriter, request *http.Request) {
		if http.NewResponseController(writer).Flush() != nil {
			return
		}
		select {
		case <-time.After(time.Hour):
			_, _ = io.WriteString(writer, "late")
		case <-request.Context().Done():
		}
	}, func(t *testing.T, response *http.Response, _ <-chan struct{}) {
		if body, err := io.ReadAll(response.Body); string(body) != "late" {
			t.Errorf("got %q and error %v", body, err)
		}
	})
}
