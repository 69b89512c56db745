package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/internal/node/fairshare"
)

// Limits on the requests that one listener has in progress. HTTP/2 alone would
// allow MaxConcurrentStreams of them on each connection.
const (
	maxOpenRequests   = 24_576
	maxExemptRequests = 49_152
	// maxUnleasedRequests bounds the exempt requests, and the evicted ones whose handlers have not returned yet.
	maxUnleasedRequests = 65_536
	// maxBufferedBytes bounds the request bodies, and separately the writes that wait for their readers.
	maxBufferedBytes = 128 << 20
	// freeBytes of a body or a write are not charged, so small calls never compete with large ones.
	freeBytes = 4 << 10
)

var errEvicted = errors.New("the request was ended to make room for other clients")

// requestLimiter bounds the memory that the clients of a listener can hold.
type requestLimiter struct {
	next                                  http.Handler
	requests, requestBytes, responseBytes *fairshare.Pool
	// These bound what ExemptFromEviction takes out of the pools.
	exemptConnections, exemptRequests, exemptRequestBytes *fairshare.Quota
	writeTimeout                                          time.Duration
	handlerCount                                          atomic.Int64
}

func limitRequests(next http.Handler, newPool func(resource string, capacity int64) *fairshare.Pool) *requestLimiter {
	return &requestLimiter{
		next: next, writeTimeout: requestTimeout, requests: newPool("requests", maxOpenRequests),
		requestBytes: newPool("request_bytes", maxBufferedBytes), responseBytes: newPool("response_bytes", maxBufferedBytes),
		exemptConnections: fairshare.NewQuota(maxPublicConnections), exemptRequests: fairshare.NewQuota(maxExemptRequests),
		exemptRequestBytes: fairshare.NewQuota(maxBufferedBytes),
	}
}

// limitedRequest is the ResponseWriter that a handler gets.
type limitedRequest struct {
	http.ResponseWriter
	controller *http.ResponseController
	limiter    *requestLimiter
	client     fairshare.Client
	cancel     context.CancelFunc
	lease      *fairshare.Lease
	body       chargedBody
	// hasDeadline is set while the handler has its own write deadline.
	hasDeadline bool
	// owner is set once the request is exempt from eviction.
	owner     any
	isEvicted atomic.Bool
}

type limitedRequestKey struct{}

func (l *requestLimiter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	defer l.handlerCount.Add(-1)
	if l.handlerCount.Add(1) > maxOpenRequests+maxUnleasedRequests {
		panic(http.ErrAbortHandler)
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	limited := &limitedRequest{
		ResponseWriter: writer, controller: http.NewResponseController(writer), limiter: l, client: GetClient(ctx), cancel: cancel,
	}
	limited.lease = l.requests.NewLease(limited.client, limited.evict)
	limited.lease.Grow(1)
	defer limited.releaseLimits()
	limited.body = chargedBody{ReadCloser: request.Body, request: limited}
	defer limited.body.releaseBytes()

	isMultiplexed := request.ProtoMajor == 2
	if isMultiplexed && request.Method != http.MethodPost {
		// An unread body would occupy the connection's receive buffer.
		request.Body.Close()
	}
	if isStream(request) {
		// Without this, nginx holds a stream's messages back until they fill its buffer.
		writer.Header().Set("X-Accel-Buffering", "no")
	}
	charged := request.WithContext(context.WithValue(ctx, limitedRequestKey{}, limited))
	charged.Body = &limited.body
	l.next.ServeHTTP(limited, charged)
	// The errors below mean that the client is gone.
	_ = limited.controller.SetWriteDeadline(time.Now().Add(l.writeTimeout))
	if limited.isEvicted.Load() {
		// The status may have been sent, so only a reset tells the client.
		panic(http.ErrAbortHandler)
	}
	if isMultiplexed && !allowUncountedResponse(ctx) {
		// The server's own flush would come after the request has stopped counting.
		request.Body.Close()
		_ = limited.controller.Flush()
	}
}

func isStream(request *http.Request) bool {
	contentType := request.Header.Get("Content-Type")
	return strings.HasPrefix(contentType, "application/connect+") || strings.HasPrefix(contentType, "application/grpc") ||
		request.Header.Get("Accept") == "text/event-stream"
}

// ExemptFromEviction takes the request that has ctx, and its connection, out of the competition between anonymous
// clients, and charges them to owner, which must be comparable. Call it once the caller has proved to be the exchange,
// before reading the body. It returns a Connect error if owner has used up its share. The caller bounds the responses.
func ExemptFromEviction(ctx context.Context, owner any) error {
	limited, found := ctx.Value(limitedRequestKey{}).(*limitedRequest)
	if !found {
		return nil
	}
	if source, found := ctx.Value(connectionKey{}).(*connection); found && !source.tryExempt(limited.limiter.exemptConnections, owner) {
		return newQuotaError("connections")
	}
	if !limited.limiter.exemptRequests.TryAcquire(owner, 1) {
		return newQuotaError("open requests")
	}
	limited.owner = owner
	limited.lease.Release()
	return nil
}

func newQuotaError(resource string) error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("this credential has used up its share of the node's %s", resource))
}

func (r *limitedRequest) releaseLimits() {
	r.lease.Release()
	if r.owner != nil {
		r.limiter.exemptRequests.Release(r.owner, 1)
	}
}

// evict ends whatever the handler waits for.
func (r *limitedRequest) evict() {
	r.isEvicted.Store(true)
	r.cancel()
	past := time.Unix(1, 0)
	_, _ = r.controller.SetReadDeadline(past), r.controller.SetWriteDeadline(past) // They fail if the client is gone.
}

// Write charges a large write while it blocks, and ends it after the write timeout.
func (r *limitedRequest) Write(data []byte) (int, error) {
	if len(data) <= freeBytes {
		return r.ResponseWriter.Write(data)
	}
	if !r.hasDeadline {
		_ = r.setWriteDeadline(time.Now().Add(r.limiter.writeTimeout)) // The write reports a closed connection.
		// HTTP/2 resets a stream at its deadline even if nothing is being written.
		defer r.setWriteDeadline(time.Time{}) //nolint:errcheck // As above.
	}
	if r.owner == nil {
		lease := r.limiter.responseBytes.NewLease(r.client, r.evict)
		defer lease.Release()
		if !lease.Grow(int64(len(data))) {
			return 0, errEvicted
		}
	}
	return r.ResponseWriter.Write(data)
}

// Flush implements http.Flusher, which Connect requires for streams.
func (r *limitedRequest) Flush() { _ = r.controller.Flush() }

// SetWriteDeadline is what http.ResponseController calls.
func (r *limitedRequest) SetWriteDeadline(deadline time.Time) error {
	r.hasDeadline = !deadline.IsZero()
	return r.setWriteDeadline(deadline)
}

// setWriteDeadline never lifts the deadline of an eviction.
func (r *limitedRequest) setWriteDeadline(deadline time.Time) error {
	err := r.controller.SetWriteDeadline(deadline)
	if r.isEvicted.Load() {
		r.evict()
		return errEvicted
	}
	return err
}

// chargedBody charges the bytes that have arrived, so a request that only announces a large body takes nothing from others.
type chargedBody struct {
	io.ReadCloser
	request   *limitedRequest
	lease     *fairshare.Lease
	readBytes int
	// exemptBytes are charged to the request's owner.
	exemptBytes int64
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.readBytes += count; b.readBytes <= freeBytes {
		return count, err
	}
	if owner := b.request.owner; owner != nil {
		if !b.request.limiter.exemptRequestBytes.TryAcquire(owner, int64(count)) {
			return 0, newQuotaError("request bytes")
		}
		b.exemptBytes += int64(count)
		return count, err
	}
	if b.lease == nil {
		b.lease = b.request.limiter.requestBytes.NewLease(b.request.client, b.request.evict)
	}
	if !b.lease.Grow(int64(count)) {
		return 0, errEvicted
	}
	if errors.Is(err, io.EOF) {
		b.lease.SetBusy(true) // Unfinished uploads are evicted first.
	}
	return count, err
}

func (b *chargedBody) releaseBytes() {
	if b.lease != nil {
		b.lease.Release()
	}
	if b.exemptBytes > 0 {
		b.request.limiter.exemptRequestBytes.Release(b.request.owner, b.exemptBytes)
	}
}
