package client

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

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

// maxCopyDelay leaves most of a default call's timeout to another gateway if the first is silent.
const maxCopyDelay = 4 * time.Second

// copyPacer delays the further copies of an interrupted request. They would all restart at once, on an uplink that is probably congested.
type copyPacer chan struct{}

func newCopyPacer() copyPacer { return make(copyPacer, 1) }

// waitForSlot returns at once for the first copy. Another waits until that has failed, ctx has ended, or
// a quarter of timeUntilDue or maxCopyDelay has passed. The caller passes the error of its copy to finishCopy.
func (p copyPacer) waitForSlot(ctx context.Context, timeUntilDue time.Duration) (finishCopy func(error)) {
	select {
	case p <- struct{}{}:
		return func(err error) {
			if err != nil {
				<-p
			}
		}
	case <-time.After(min(timeUntilDue/4, maxCopyDelay)):
	case <-ctx.Done():
	}
	return func(error) {}
}
