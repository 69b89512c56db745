package client

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// A reset discards the partial uploads of all requests on an HTTP/2 connection. On a slow uplink that can recur in every
// round, so that a large request never completes. So a request that a reset has interrupted is repeated on a connection
// that it shares only with requests that have the same earliest round.

// roundTransports holds the transports of such requests. It is safe for concurrent use.
type roundTransports struct {
	mutex   sync.Mutex
	entries map[roundTransportKey]*roundTransport
}

type roundTransportKey struct {
	template *http.Transport
	round    network.Round
}

type roundTransport struct {
	transport        *http.Transport
	requestCount     int
	closeConnections context.CancelFunc
}

// acquireTransport returns the copy of template for round. Its connections close once every ctx that acquired it has ended.
func (r *roundTransports) acquireTransport(ctx context.Context, template *http.Transport, round network.Round) *http.Transport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := roundTransportKey{template, round}
	entry := r.entries[key]
	if entry == nil {
		lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
		entry = &roundTransport{transport: template.Clone(), closeConnections: cancel}
		entry.transport.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
			conn, err := template.DialContext(ctx, protocol, address)
			if err == nil {
				context.AfterFunc(lifetime, func() { _ = conn.Close() })
			}
			return conn, err
		}
		r.entries[key] = entry
	}
	entry.requestCount++
	context.AfterFunc(ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if entry.requestCount--; entry.requestCount == 0 {
			delete(r.entries, key)
			entry.closeConnections()
		}
	})
	return entry.transport
}
