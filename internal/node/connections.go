package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/fairshare"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/congestion"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/rawtcp"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxPublicConnections bounds the connections' memory, at about 50 KiB each.
	maxPublicConnections = 32_768
	// maxReservedDescriptors are kept for files, the admin listener and peers' handshakes.
	maxReservedDescriptors = 6144
	descriptorsPerPeer     = 4
)

// connectionLimits divides the process's file descriptors. A node that cannot open a file has to stop, so the
// connections that anyone can make must never take them all.
type connectionLimits struct{ public, admin, peerHandshakes int }

// dividePublic returns the limits of the connections that can be evicted and of the exchange's, which only a gateway has.
func (l connectionLimits) dividePublic(role network.Role) (evictable, exempt int) {
	if role == network.RoleGateway {
		exempt = min(l.public/3, maxPublicConnections)
	}
	return min(l.public-exempt, maxPublicConnections), exempt
}

func deriveConnectionLimits(roster *network.Roster) (connectionLimits, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return connectionLimits{}, fmt.Errorf("read the limit on open files: %w", err)
	}
	total := int(min(limit.Cur, 1<<20))
	peerCount := len(roster.Keypers) + len(roster.Registries) + len(roster.ListAllMembers(network.RoleGateway))
	unreserved := total - min(total/2, maxReservedDescriptors) - descriptorsPerPeer*peerCount
	return connectionLimits{
		public:         max(unreserved, total/16),
		admin:          min(max(total/32, 4), 256),
		peerHandshakes: total / 8,
	}, nil
}

// newLimit returns a pool whose use and evictions show in the metrics and the log.
func newLimit(listener, resource string, capacity int64, metrics prometheus.Registerer, log *slog.Logger) *fairshare.Pool {
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"listener": listener, "resource": resource}, metrics))
	evictions := factory.NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_http_evictions_total", Help: "Connections or requests that were ended to make room for others.",
	})
	pool := fairshare.NewPool(capacity, func(client fairshare.Client) {
		evictions.Inc()
		log.Warn("a listener is at its limit and evicts the client that holds the most",
			"listener", listener, "resource", resource, "limit", capacity, "client", client)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_http_limit_utilization", Help: "Fraction of a listener's limit that is in use."},
		func() float64 { return float64(pool.GetUsed()) / float64(capacity) })
	return pool
}

// connection is what the requests of one accepted connection share.
type connection struct {
	socket *congestion.BidConn
	client fairshare.Client
	lease  *fairshare.Lease
	// uncountedResponses have been left to the server to send since the connection was last idle.
	uncountedResponses atomic.Int32

	mutex sync.Mutex
	// releaseQuota is set while the connection is exempt from eviction.
	releaseQuota func()
	isClosed     bool
}

// tryExempt moves the connection from its lease to the first owner that uses it, and reports whether quota had room.
func (c *connection) tryExempt(quota *fairshare.Quota, owner any) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.releaseQuota == nil && !c.isClosed {
		if !quota.TryAcquire(owner, 1) {
			return false
		}
		c.releaseQuota = func() { quota.Release(owner, 1) }
		c.lease.Release()
		rawtcp.StopPacing(c.socket.Conn)
	}
	return true
}

func (c *connection) releaseLimits() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lease.Release()
	if c.releaseQuota != nil {
		c.releaseQuota()
	}
	c.releaseQuota, c.isClosed = nil, true
}

type connectionKey struct{}

// limitConnections makes each connection of server hold one unit of pool.
func limitConnections(server *http.Server, pool *fairshare.Pool) {
	var connections sync.Map // net.Conn to *connection.
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		socket := conn
		if stream, isTLS := conn.(*tls.Conn); isTLS {
			socket = stream.NetConn() // Closing the TLS stream would wait to send an alert.
		}
		client := fairshare.ParseClient(conn.RemoteAddr().String())
		accepted := &connection{socket: congestion.NewBidConn(socket), client: client, lease: pool.NewLease(client, func() { socket.Close() })}
		connections.Store(conn, accepted)
		accepted.lease.Grow(1)
		return context.WithValue(ctx, connectionKey{}, accepted)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		value, found := connections.Load(conn)
		if !found {
			return
		}
		switch changed := value.(*connection); state {
		case http.StateClosed, http.StateHijacked:
			changed.releaseLimits()
			connections.Delete(conn)
		case http.StateActive:
			changed.lease.SetBusy(true)
		default:
			changed.lease.SetBusy(false)
			changed.uncountedResponses.Store(0)
		}
	}
}

// LimitOpenerConnections gives server the connection limits of a gateway's public listener. The result takes the
// connection of the request that has ctx out of the competition between anonymous clients, while owner has room for it.
func LimitOpenerConnections(server *http.Server, roster *network.Roster, metrics prometheus.Registerer, log *slog.Logger,
) (exemptConnection func(ctx context.Context, owner any), err error) {
	limits, err := deriveConnectionLimits(roster)
	evictable, exempt := limits.dividePublic(network.RoleGateway)
	limitConnections(server, newLimit("listen", "connections", int64(evictable), metrics, log))
	quota := fairshare.NewQuota(int64(exempt))
	return func(ctx context.Context, owner any) { ctx.Value(connectionKey{}).(*connection).tryExempt(quota, owner) }, err
}

// allowUncountedResponse reports whether the request that has ctx may stop counting before its response has left.
// The server can then end the stream in the same frame as the body. A client that does not read gains only a few.
func allowUncountedResponse(ctx context.Context) bool {
	const maxPerConnection = 2
	source, found := ctx.Value(connectionKey{}).(*connection)
	return found && source.uncountedResponses.Load() < maxPerConnection && source.uncountedResponses.Add(1) <= maxPerConnection
}

// GetClient returns the address from which the request that has ctx came.
func GetClient(ctx context.Context) fairshare.Client {
	if source, found := ctx.Value(connectionKey{}).(*connection); found {
		return source.client
	}
	return fairshare.Client{}
}
