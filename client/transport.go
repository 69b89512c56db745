package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/congestion"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/dialer"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/networkmark"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// An HTTP/2 connection that has been silent for pingInterval is closed unless it answers a ping
	// within maxPingTimeout. On an uncongested link, watchedConn closes it sooner.
	pingInterval   = time.Second
	maxPingTimeout = 10 * time.Second
	// discardInterval bounds the handshakes that a merely slow node causes over HTTP/1.1.
	discardInterval = time.Second
)

// schemeTransport negotiates the HTTP version over TLS, because a proxy may speak only HTTP/1.1. Plain HTTP
// leads to a node on loopback, which is known to speak HTTP/2. One http.Transport cannot do both.
type schemeTransport struct {
	secure, plain *http.Transport
	// networkID is in hex.
	networkID string
	// acceptHeaders are set to "true" in each request.
	acceptHeaders []string
	backlog       *uplinkBacklog
	// isPinned is set if TLS authenticates the node itself, so that no proxy can have written a response.
	isPinned bool
	// usesHTTP1 is set by the first such response. discards limits discardUncheckedConnections.
	usesHTTP1 atomic.Bool
	discards  rate.Sometimes
	isolated  roundTransports
}

func newDefaultDial() func(ctx context.Context, protocol, address string) (net.Conn, error) {
	tcp := dialer.New(nil)
	return func(ctx context.Context, protocol, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		return tcp.DialContext(ctx, protocol, address)
	}
}

// newHTTPClient requires options.Dial.
func newHTTPClient(networkID network.Hash, options Options) *http.Client {
	if options.Proxy == nil {
		options.Proxy = http.ProxyFromEnvironment
	}
	backlog := new(uplinkBacklog)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		dialedAt := time.Now()
		conn, err := options.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		dialAgain := func(ctx context.Context) (net.Conn, error) { return options.Dial(ctx, network, address) }
		return &watchedConn{Conn: congestion.NewBidConn(conn), socket: conn, backlog: backlog, dialedAt: dialedAt, dialAgain: dialAgain}, nil
	}
	newTransport := func() *http.Transport {
		return &http.Transport{
			Protocols:           new(http.Protocols),
			TLSClientConfig:     options.TLS.Clone(),
			DialContext:         dial,
			TLSHandshakeTimeout: connectTimeout,
			IdleConnTimeout:     time.Minute,
			MaxIdleConnsPerHost: maxActiveBatches,
			DisableCompression:  true,
			// Failover waits for a ping only if the connections to all nodes have died together.
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: maxPingTimeout},
		}
	}
	transport := &schemeTransport{secure: newTransport(), plain: newTransport(), networkID: networkID.String(), backlog: backlog}
	if options.AcceptIncomplete {
		transport.acceptHeaders = append(transport.acceptHeaders, tuvalov1.AcceptIncompleteHeader)
	}
	if options.AcceptUnwitnessed {
		transport.acceptHeaders = append(transport.acceptHeaders, tuvalov1.AcceptUnwitnessedHeader)
	}
	transport.discards.Interval = discardInterval
	transport.isolated.entries = map[roundTransportKey]*roundTransport{}
	transport.plain.Protocols.SetUnencryptedHTTP2(true)
	transport.secure.Protocols.SetHTTP2(true)
	transport.secure.Protocols.SetHTTP1(true)
	transport.secure.Proxy = options.Proxy
	// A node must not be able to send a request, or the exchange's token, elsewhere.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, CheckRedirect: refuseRedirect}
}

func (t *schemeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := t.secure
	if request.URL.Scheme == "http" {
		transport = t.plain
	}
	if gate, hasGate := request.Context().Value(uploadGateKey{}).(*uploadGate); hasGate && gate.isolatedRound != 0 {
		transport = t.isolated.acquireTransport(request.Context(), transport, gate.isolatedRound)
	}
	for _, name := range t.acceptHeaders {
		request = request.Clone(request.Context())
		request.Header.Set(name, "true")
	}
	var watched atomic.Pointer[watchedConn]
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { watched.Store(watchConnection(info.Conn)) }}
	request = request.WithContext(httptrace.WithClientTrace(request.Context(), trace))
	applyUploadGate(request)
	startedAt := time.Now()
	response, err := transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK {
		t.backlog.addAnsweredRequest(startedAt, max(request.ContentLength, 0))
		if conn := watched.Load(); conn != nil {
			conn.addAnsweredRequest(time.Since(startedAt))
		}
	}
	if err == nil && response.ProtoMajor == 1 {
		t.usesHTTP1.Store(true)
	}
	if err != nil || t.isPinned {
		return response, err
	}
	if err := networkmark.CheckResponse(t.networkID, response); err != nil {
		return nil, markInvalid(err)
	}
	return proxyerror.FilterResponse(response)
}

// discardUncheckedConnections closes the idle connections if they use HTTP/1.1, which has no ping that would find dead ones.
func (t *schemeTransport) discardUncheckedConnections() {
	if t.usesHTTP1.Load() {
		t.discards.Do(t.secure.CloseIdleConnections)
	}
}

// CloseIdleConnections is what http.Client's method of that name calls.
func (t *schemeTransport) CloseIdleConnections() {
	t.secure.CloseIdleConnections()
	t.plain.CloseIdleConnections()
}
