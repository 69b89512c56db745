// Package congestion selects TCP's congestion control for each connection, by what the connection carries.
//
// CUBIC takes every lost packet for congestion, so between regions with 0.1% loss it carries less than
// 1 MB/s. BBR keeps its rate under loss, but it paces and sometimes pauses, which would delay a round key.
// So connections start with CUBIC, and only distant ones that carry bids or history change to BBR.
// See journal/slow-links.md.
//
// Where the host refuses an algorithm, and on systems other than Linux, a connection keeps the one that it has.
package congestion

import (
	"net"
	"time"

	"golang.org/x/time/rate"
)

// Algorithm is the kernel's name of a congestion control.
type Algorithm string

// The algorithms in use.
const (
	CUBIC Algorithm = "cubic"
	BBR   Algorithm = "bbr"
)

// restartInterval is below the 10 s after which BBR pauses.
const restartInterval = 5 * time.Second

// BidConn is a connection whose load is set by traders, and is usually far below what the link carries.
//
// BBR is made for transfers that fill a link. Once it has left its start-up phase it gains only a quarter in
// eight round trips, so a connection whose estimate has followed a low load needs seconds for a higher one. It
// also sends only four packets per round trip for 200 ms in every 10 s. Restarting it at intervals avoids both.
// The gateways' admission window, and not BBR's estimate, then bounds the queue in the network.
type BidConn struct {
	net.Conn
	restarts rate.Sometimes
}

// NewBidConn wraps an established connection.
func NewBidConn(conn net.Conn) *BidConn {
	return &BidConn{Conn: conn, restarts: rate.Sometimes{Interval: restartInterval}}
}

// PrepareWrite selects or restarts BBR if that is due. Only a caller that bypasses Write needs it.
func (c *BidConn) PrepareWrite() { c.restarts.Do(func() { SelectForThroughput(c.Conn) }) }

func (c *BidConn) Write(buffer []byte) (int, error) {
	c.PrepareWrite()
	return c.Conn.Write(buffer)
}
