package dialer

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// host holds what is known about one name and port. It is safe for concurrent use.
type host struct {
	mutex sync.Mutex
	// addresses are those of the last successful lookup and the fallback of the running one, in the order in which a dial tries them.
	addresses []netip.Addr
	// pending is nil unless a lookup runs.
	pending *lookup
}

// lookup is one resolution of a name, which all concurrent dials share.
type lookup struct {
	// done is closed once err is set, and the host has the addresses.
	done chan struct{}
	err  error
	// hasAnswer is closed after done, or as soon as the host has a fallback nameserver's addresses.
	hasAnswer    chan struct{}
	signalAnswer func()
	// fallback lists the addresses that the host has only from a fallback nameserver.
	fallback []netip.Addr
	// fallbackConns has the connections to those, which would otherwise outlast a refuted address in a pool.
	fallbackConns map[net.Conn]netip.Addr
}

func (l *lookup) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// getError returns why a dial with ctx has got no address for name.
func (l *lookup) getError(ctx context.Context, name string) error {
	if l.isDone() && l.err != nil {
		return l.err
	}
	return &net.DNSError{Name: name, Err: "no nameserver has answered yet", IsTimeout: true, UnwrapErr: ctx.Err()}
}

// startLookup returns the running lookup, or starts one. Its goroutine ends within lookupTimeout.
func (h *host) startLookup(resolve resolveFunc, name string) *lookup {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.pending == nil {
		hasAnswer := make(chan struct{})
		h.pending = &lookup{done: make(chan struct{}), hasAnswer: hasAnswer, signalAnswer: sync.OnceFunc(func() { close(hasAnswer) })}
		go func() { h.finishLookup(resolveHedged(resolve, name, h.addFallback)) }()
	}
	return h.pending
}

// addAddresses requires the mutex. It returns the addresses that were unknown.
func (h *host) addAddresses(resolved []netip.Addr) (added []netip.Addr) {
	for _, ip := range resolved {
		if !slices.Contains(h.addresses, ip) {
			h.addresses, added = append(h.addresses, ip), append(added, ip)
		}
	}
	return added
}

// addFallback lets dials try resolved after the kept addresses, until the running lookup ends.
func (h *host) addFallback(resolved []netip.Addr) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pending.fallback, h.pending.fallbackConns = h.addAddresses(resolved), map[net.Conn]netip.Addr{}
	h.pending.signalAnswer()
}

// finishLookup keeps the order of the addresses that remain. After an error it keeps the earlier ones, because
// a name that has vanished from a broken zone cannot be told from one that was removed on purpose.
func (h *host) finishLookup(resolved []netip.Addr, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.addresses = slices.DeleteFunc(h.addresses, func(ip netip.Addr) bool {
		return !slices.Contains(resolved, ip) && (err == nil || slices.Contains(h.pending.fallback, ip))
	})
	h.addAddresses(resolved)
	for conn, ip := range h.pending.fallbackConns {
		if !slices.Contains(resolved, ip) {
			conn.Close()
		}
	}
	h.pending.err = err
	close(h.pending.done)
	h.pending.signalAnswer()
	h.pending = nil
}

// trackConnection closes conn, now or when source ends, if ip is a fallback address of that lookup and the first nameserver refutes it.
func (h *host) trackConnection(source *lookup, ip netip.Addr, conn net.Conn) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case !slices.Contains(source.fallback, ip):
	case !source.isDone():
		source.fallbackConns[conn] = ip
	case !slices.Contains(h.addresses, ip):
		conn.Close()
		return fmt.Errorf("only a fallback nameserver has returned the address %s", ip)
	}
	return nil
}

// selectAddress returns the first address that is not in started. It alternates the
// families, so that an unreachable one costs one attemptDelay however many addresses it has.
func (h *host) selectAddress(started []netip.Addr) (selected netip.Addr, found bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, ip := range h.addresses {
		switch {
		case slices.Contains(started, ip):
		case len(started) == 0 || ip.Is4() != started[len(started)-1].Is4():
			return ip, true
		case !found:
			selected, found = ip, true
		}
	}
	return selected, found
}

// recordRace moves winner, unless it is the zero value, to the front and the rest of started to the back.
// Without a winner, the later half keeps its position, because the deadline may have cut those attempts short.
func (h *host) recordRace(started []netip.Addr, winner netip.Addr) {
	if !winner.IsValid() {
		started = started[:(len(started)+1)/2]
	}
	for _, ip := range started {
		h.demoteAddress(ip)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.Index(h.addresses, winner); index >= 0 {
		h.addresses = slices.Insert(slices.Delete(h.addresses, index, index+1), 0, winner)
	}
}

// demoteAddress makes ip the last address to be tried.
func (h *host) demoteAddress(ip netip.Addr) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.Index(h.addresses, ip); index >= 0 {
		h.addresses = append(slices.Delete(h.addresses, index, index+1), ip)
	}
}
