// Package dialer opens TCP connections to host names whose DNS or addresses may be partly dead.
//
// net.Dialer spends one deadline on the lookup and then on each address in turn, and forgets
// everything when that deadline passes. A caller that retries with a short timeout then never
// connects. Here each dial profits from the earlier ones:
//
//   - A lookup outlives the dial that started it, and its result is kept. Every dial asks again, but
//     waits only briefly before it uses the kept addresses, so a slow or dead DNS delays no known host.
//   - A late lookup is hedged at the other nameservers. Their addresses are tried, but only the first one's replace any (lookup.go).
//   - Addresses are tried in parallel with staggered starts, as in RFC 8305. One that has failed is tried last (host.go).
//
// A kept address may have passed to another owner, so the caller must authenticate the remote end.
package dialer

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// staleDelay is how long a dial waits for its lookup before it uses the addresses of an earlier one.
	staleDelay = 50 * time.Millisecond
	// movedHostTimeout is how long a dial waits for its lookup in all, if every earlier address has failed.
	movedHostTimeout = time.Second
	// attemptDelay is how long a pending attempt holds back the next address or nameserver.
	attemptDelay = 250 * time.Millisecond
	// maxHostCount exceeds the hosts of any roster. At this count the dialer forgets them all.
	maxHostCount = 4096
)

// Dialer is safe for concurrent use. Share one among all connections of a node or client.
type Dialer struct {
	connect dialFunc
	resolve resolveFunc

	mutex sync.Mutex
	hosts map[string]*host
}

// New returns a Dialer that uses the system's resolver. control is that of net.Dialer, and may be nil.
func New(control func(protocol, address string, socket syscall.RawConn) error) *Dialer {
	return &Dialer{connect: (&net.Dialer{Control: control}).DialContext, resolve: resolveQuery, hosts: map[string]*host{}}
}

// WrapSockets passes the result of each attempt to connect through wrap. Call it before the first dial.
func (d *Dialer) WrapSockets(wrap func(net.Conn, error) (net.Conn, error)) {
	connect := d.connect
	d.connect = func(ctx context.Context, protocol, address string) (net.Conn, error) {
		return wrap(connect(ctx, protocol, address))
	}
}

// DialContext is that of net.Dialer for the protocol "tcp". Only ctx limits the time to connect.
func (d *Dialer) DialContext(ctx context.Context, protocol, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(name); err != nil || parseErr == nil || name == "" {
		return d.connect(ctx, protocol, address)
	}
	target := d.getHost(address)
	pending := target.startLookup(d.resolve, name)
	timeout := lookupTimeout
	if _, isKnown := target.selectAddress(nil); isKnown {
		timeout = staleDelay
	}
	wakeup.Wait(ctx, pending.hasAnswer, timeout)
	conn, err := raceAddresses(ctx, target, pending, func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
		return d.connect(ctx, protocol, net.JoinHostPort(ip.String(), port))
	})
	if conn == nil && err == nil {
		return nil, &net.OpError{Op: "dial", Net: protocol, Err: pending.getError(ctx, name)}
	}
	return conn, err
}

func (d *Dialer) getHost(address string) *host {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hosts[address] == nil {
		if len(d.hosts) == maxHostCount {
			clear(d.hosts)
		}
		d.hosts[address] = &host{}
	}
	return d.hosts[address]
}

type attempt struct {
	ip   netip.Addr
	conn net.Conn
	err  error
}

// raceAddresses returns the first connection to an address of target, or the first error.
// Both are nil if target has no address. Addresses that pending delivers meanwhile join the race.
func raceAddresses(
	ctx context.Context, target *host, pending *lookup, connect func(context.Context, netip.Addr) (net.Conn, error),
) (_ net.Conn, firstErr error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var started []netip.Addr
	var winner netip.Addr
	defer func() { target.recordRace(started, winner) }()

	results, failureCount := make(chan attempt), 0
	lookupDone, lookupDeadline := pending.done, time.After(movedHostTimeout)
	for ctx.Err() == nil {
		if pending.isDone() {
			lookupDone, lookupDeadline = nil, nil
		}
		if ip, found := target.selectAddress(started); found {
			started = append(started, ip)
			attempts.Go(func() {
				conn, err := connect(ctx, ip)
				if err == nil {
					err = target.trackConnection(pending, ip, conn)
				}
				select {
				case results <- attempt{ip, conn, err}:
				case <-ctx.Done():
					if err == nil {
						conn.Close()
					}
				}
			})
		} else if failureCount == len(started) && lookupDone == nil {
			return nil, firstErr
		}
		select {
		case result := <-results:
			if result.err == nil {
				winner = result.ip
				return watchConnection(result.conn, func() { target.demoteAddress(result.ip) }), nil
			}
			failureCount, firstErr = failureCount+1, cmp.Or(firstErr, result.err)
		case <-lookupDone:
		case <-lookupDeadline:
			lookupDone = nil
		case <-time.After(attemptDelay):
		case <-ctx.Done():
		}
	}
	if len(started) == 0 {
		return nil, nil
	}
	return nil, cmp.Or[error](firstErr, &net.OpError{Op: "dial", Net: "tcp", Addr: &net.IPAddr{IP: started[0].AsSlice()}, Err: ctx.Err()})
}

type socketConn interface {
	net.Conn
	syscall.Conn
}

// watchedConn finds an address that accepts connections but never answers, as a proxy without a backend does.
type watchedConn struct {
	socketConn
	hasRead   atomic.Bool
	onSilence func()
}

// watchConnection calls onSilence if conn is closed before it has delivered a byte.
func watchConnection(conn net.Conn, onSilence func()) net.Conn {
	if socket, isSocket := conn.(socketConn); isSocket {
		return &watchedConn{socketConn: socket, onSilence: sync.OnceFunc(onSilence)}
	}
	return conn
}

func (c *watchedConn) Read(buffer []byte) (int, error) {
	count, err := c.socketConn.Read(buffer)
	if count > 0 {
		c.hasRead.Store(true)
	}
	return count, err
}

func (c *watchedConn) Close() error {
	if !c.hasRead.Load() {
		c.onSilence()
	}
	return c.socketConn.Close()
}
