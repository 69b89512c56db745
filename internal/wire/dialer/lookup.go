package dialer

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// lookupTimeout is what the resolver's defaults need for three nameservers: two attempts of 5 s at each.
const lookupTimeout = 30 * time.Second

// query is one way to resolve a name.
type query struct {
	// family is "ip" for both families, or "ip4".
	family string
	// skippedCount is the number of nameservers that are passed over.
	skippedCount int
	// isHedge selects a resolver of its own, because one resolver merges concurrent lookups of a name.
	isHedge bool
}

type resolveFunc func(ctx context.Context, name string, q query) ([]netip.Addr, error)

// hedgedQueries start attemptDelay apart. The resolver alone would wait 5 s in each of these cases.
var hedgedQueries = []query{
	{family: "ip"},
	{"ip", 1, true},  // The first nameserver is down.
	{"ip", 2, true},  // So is the second.
	{"ip", 0, true},  // A packet was lost.
	{"ip4", 0, true}, // A firewall drops AAAA queries.
}

// resolveHedged returns what the system's resolver would: the answer of the first nameserver that works. A later nameserver may
// have another view of the zone, so its addresses only go to onFallback, unless the first query fails without denying the name.
func resolveHedged(resolve resolveFunc, name string, onFallback func([]netip.Addr)) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	type answer struct {
		query
		addresses []netip.Addr
		err       error
	}
	answers := make(chan answer, len(hedgedQueries))
	for index, q := range hedgedQueries {
		go func() {
			if q.isHedge && !wakeup.Sleep(ctx, time.Duration(index)*attemptDelay) {
				return
			}
			if addresses, err := resolve(ctx, name, q); err == nil || !q.isHedge {
				answers <- answer{q, addresses, err}
			}
		}()
	}
	var fallback []netip.Addr
	for {
		var dnsError *net.DNSError
		switch next := <-answers; {
		case next.skippedCount > 0 && fallback == nil:
			fallback = next.addresses
			onFallback(fallback)
		case next.skippedCount > 0:
		case next.err != nil && fallback != nil && (!errors.As(next.err, &dnsError) || !dnsError.IsNotFound):
			return fallback, nil
		default:
			return next.addresses, next.err
		}
	}
}

func resolveQuery(ctx context.Context, name string, q query) ([]netip.Addr, error) {
	resolver := net.DefaultResolver
	if q.isHedge {
		dial := resolver.Dial // A program that uses the SDK may have redirected its queries.
		if dial == nil {
			dial = new(net.Dialer).DialContext
		}
		resolver = &net.Resolver{PreferGo: true, Dial: skipNameservers(q.skippedCount, dial)}
	}
	addresses, err := resolver.LookupNetIP(ctx, q.family, name)
	for index, ip := range addresses {
		addresses[index] = ip.Unmap()
	}
	return addresses, err
}

type dialFunc = func(ctx context.Context, protocol, address string) (net.Conn, error)

// skipNameservers returns a net.Resolver's Dial that fails for the first count nameservers, so that the resolver moves on at once.
func skipNameservers(count int, dial dialFunc) dialFunc {
	var mutex sync.Mutex
	var skipped []string
	return func(ctx context.Context, protocol, nameserver string) (net.Conn, error) {
		mutex.Lock()
		if len(skipped) < count && !slices.Contains(skipped, nameserver) {
			skipped = append(skipped, nameserver)
		}
		isSkipped := slices.Contains(skipped, nameserver)
		mutex.Unlock()
		if isSkipped {
			return nil, errors.New("another query asks this nameserver")
		}
		return dial(ctx, protocol, nameserver)
	}
}
