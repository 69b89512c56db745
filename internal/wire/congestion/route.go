package congestion

import (
	"errors"
	"net"
	"time"
)

// The kernel recalls a connection's lowest round trip for five minutes. After its route has become longer, that
// value keeps the connection on CUBIC. A change to BBR would not help, because BBR sizes its window by the same value.
// Only a new connection forgets it. See journal/longer-routes.md.

const (
	routeSampleInterval = 100 * time.Millisecond
	// A route counts as longer once the samples of routeChangeDuration agree, and there are at least minRouteSampleCount.
	routeChangeDuration = 3 * time.Second
	minRouteSampleCount = 8
	// Its round trip is at least minLongerRoundTrip, and longerRouteFactor times the kernel's minimum.
	minLongerRoundTrip = 10 * time.Millisecond
	longerRouteFactor  = 2
	// minRedialAge bounds the cost of taking a steady queue for a longer route.
	minRedialAge = 30 * time.Second
)

// ErrLongerRoute ends a connection that its owner must dial again.
var ErrLongerRoute = errors.New("the route has become longer, and limits the connection's rate")

// routeSample is the kernel's view of a connection at one time.
type routeSample struct {
	// roundTrip is the moving average.
	roundTrip, minRoundTrip time.Duration
	// isWindowFull is set if bytes wait for the congestion window.
	isWindowFull bool
}

// routeMonitor holds the latest run of samples whose round trips are long and within a quarter of each other.
// A queue makes them vary more. Delayed acknowledgements also give long ones, but leave the window unused.
type routeMonitor struct {
	startAge, lowest, highest    time.Duration
	sampleCount, fullWindowCount int
}

// addSample reports whether the route has become longer. age is that of the connection.
func (m *routeMonitor) addSample(age time.Duration, sample routeSample) bool {
	if sample.roundTrip < max(minLongerRoundTrip, longerRouteFactor*sample.minRoundTrip) {
		*m = routeMonitor{}
		return false
	}
	m.lowest, m.highest = min(m.lowest, sample.roundTrip), max(m.highest, sample.roundTrip)
	// Old samples with an unused window must not outweigh a new load.
	if m.highest > m.lowest+m.lowest/4 || age-m.startAge > 2*routeChangeDuration {
		*m = routeMonitor{startAge: age, lowest: sample.roundTrip, highest: sample.roundTrip}
	}
	if m.sampleCount++; sample.isWindowFull {
		m.fullWindowCount++
	}
	return age >= minRedialAge && age-m.startAge >= routeChangeDuration && m.sampleCount >= minRouteSampleCount && m.fullWindowCount >= m.sampleCount/4
}

// RouteCheckedConn fails a write with ErrLongerRoute when a new connection would be faster. It allows one writer at a time.
type RouteCheckedConn struct {
	*BidConn
	openedAt, sampledAt time.Time
	monitor             routeMonitor
	onLongerRoute       func(roundTrip, minRoundTrip time.Duration)
}

// NewRouteCheckedConn is NewBidConn for a connection that is cheap to replace. onLongerRoute precedes the error.
func NewRouteCheckedConn(conn net.Conn, onLongerRoute func(roundTrip, minRoundTrip time.Duration)) *RouteCheckedConn {
	return &RouteCheckedConn{BidConn: NewBidConn(conn), openedAt: time.Now(), onLongerRoute: onLongerRoute}
}

func (c *RouteCheckedConn) Write(buffer []byte) (int, error) {
	if now := time.Now(); now.Sub(c.sampledAt) >= routeSampleInterval {
		c.sampledAt = now
		if sample := readRouteSample(c.Conn); c.monitor.addSample(now.Sub(c.openedAt), sample) {
			c.onLongerRoute(sample.roundTrip, sample.minRoundTrip)
			return 0, ErrLongerRoute
		}
	}
	return c.BidConn.Write(buffer)
}
