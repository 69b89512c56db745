package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/rs/cors"

	"github.com/tuvalo-exchange/tuvalo/internal/node/fairshare"
	"github.com/tuvalo-exchange/tuvalo/internal/node/loglimit"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/networkmark"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/rawtcp"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Limits of the public and admin listeners.
const (
	// MaxRequestSize leaves room for 4 MiB of bids as base64 in JSON.
	MaxRequestSize = 6 << 20
	// maxQuerySize bounds a request that carries no list.
	maxQuerySize   = freeBytes
	requestTimeout = 30 * time.Second
	idleTimeout    = 2 * time.Minute
)

// HandlerOptions applies to every Connect handler, except that BulkHandlerOptions
// applies to a service whose requests carry lists.
var HandlerOptions, BulkHandlerOptions = newHandlerOptions(maxQuerySize), newHandlerOptions(MaxRequestSize)

// newHandlerOptions disables compression: messages are mostly ciphertext, keys and signatures.
func newHandlerOptions(maxSize int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxSize), connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(retryableCancellation{}), protolimit.HandlerOption)
}

// listen binds the address of the configuration key name.
func (r *Runtime) listen(name, address string, bind func(string) (net.Listener, error)) (net.Listener, error) {
	listener, err := bind(address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	// The listener's server closes it too, unless setup fails first.
	r.OnClose(func() error { listener.Close(); return nil })
	return listener, nil
}

func (r *Runtime) addHTTPServers(limits connectionLimits) error {
	var publicTLS, adminTLS *tls.Config
	if r.Config.TLSCertificateFile != "" {
		var err error
		if publicTLS, err = r.newTLSConfig(); err != nil {
			return err
		}
		if !isLoopbackAddress(r.Config.AdminListen) {
			adminTLS = publicTLS.Clone()
		}
	}
	// Any origin may call the public listener: no call relies on a cookie.
	crossOrigin := cors.New(cors.Options{AllowedHeaders: []string{"*"}, ExposedHeaders: []string{"*"}, MaxAge: 7200})
	evictable, exempt := limits.dividePublic(r.Role)
	if err := r.addHTTPServer("public_listen", r.Config.PublicListen, crossOrigin.Handler(r.Public), publicTLS, evictable, exempt); err != nil {
		return err
	}
	return r.addHTTPServer("admin_listen", r.Config.AdminListen, guardAdmin(r.Admin), adminTLS, limits.admin, 0)
}

// guardAdmin lets remote clients read only metrics and health checks. The Host
// and origin checks stop a web page in the operator's browser from acting as a
// local client.
func guardAdmin(next http.Handler) http.Handler {
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		path := request.URL.Path
		isLocal := isLoopbackAddress(request.RemoteAddr) && network.IsLoopbackHost((&url.URL{Host: request.Host}).Hostname())
		if !isLocal && path != "/metrics" && path != "/healthz" && path != "/readyz" {
			http.Error(writer, "operator calls are accepted only from loopback, with a loopback host name", http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	}))
}

func (r *Runtime) addHTTPServer(name, address string, handler http.Handler, tlsConfig *tls.Config, maxConnections, maxExemptConnections int) error {
	listener, err := r.listen(name, address, r.Env.ListenHTTP)
	if err != nil {
		return err
	}
	if paced, isPaced := listener.(*rawtcp.PacedListener); isPaced && name == "public_listen" {
		r.GetInputDelay = paced.GetDelay
	}
	newPool := func(resource string, capacity int64) *fairshare.Pool {
		return newLimit(strings.TrimSuffix(name, "_listen"), resource, capacity, r.Metrics, r.Log)
	}
	limited, connections := limitRequests(handler, newPool), newPool("connections", int64(maxConnections))
	limited.exemptConnections = fairshare.NewQuota(int64(maxExemptConnections))
	r.Go(name, func(ctx context.Context) error {
		return serveHTTP(ctx, listener, proxyerror.MarkResponses(networkmark.MarkResponses(r.Chain.ID, limited)), connections, tlsConfig, r.Log)
	})
	return nil
}

// serveHTTP serves until ctx ends, then cancels every request and waits for its handler.
func serveHTTP(
	ctx context.Context, listener net.Listener, handler http.Handler, connections *fairshare.Pool,
	tlsConfig *tls.Config, log *slog.Logger,
) error {
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.RWMutex
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			growStack(false)
			requests.RLock()
			defer requests.RUnlock()
			if ctx.Err() != nil {
				http.Error(writer, "the node is shutting down", http.StatusServiceUnavailable)
				return
			}
			handler.ServeHTTP(writer, request)
		}),
		BaseContext:    func(net.Listener) context.Context { return ctx },
		TLSConfig:      tlsConfig,
		Protocols:      &protocols,
		ReadTimeout:    requestTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: 16 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 2048, MaxReadFrameSize: 64 << 10, SendPingTimeout: requestTimeout, WriteByteTimeout: requestTimeout,
			MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 4<<20 - 1,
		},
		ErrorLog: loglimit.NewHTTPErrorLog(log),
	}
	limitConnections(server, connections)
	context.AfterFunc(ctx, func() { server.Close() })
	var err error
	if tlsConfig != nil {
		err = server.ServeTLS(RetryingListener{listener}, "", "")
	} else {
		err = server.Serve(RetryingListener{listener})
	}
	cancel()
	requests.Lock()
	defer requests.Unlock()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// growStack gives a new goroutine the 16 KiB that a Connect handler needs. The runtime's cost of growing a stack
// is per frame, and it would otherwise grow twice, the second time with 35 frames. See journal/single-bid-requests.md.
//
//go:noinline
func growStack(isFrameUsed bool) {
	if isFrameUsed {
		var frame [8 << 10]byte
		runtime.KeepAlive(&frame)
	}
}
