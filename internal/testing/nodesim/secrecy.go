package nodesim

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	watchedBidInterval = 500 * time.Millisecond
	watchedBidTimeout  = 20 * time.Second
)

// watchedBid records where the SDK has written a bid.
type watchedBid struct {
	*bid.Sealed
	// endOffsets holds the end of the bid's first copy on each connection.
	endOffsets map[*tappedConn]int
}

func (b *watchedBid) wasReceived() bool {
	for connection, offset := range b.endOffsets {
		if connection.writtenCount-simnet.CountUnreadBytes(connection.Conn) >= offset {
			return true
		}
	}
	return false
}

// tappedConn passes what is written to onWrite. The simulated clients use no TLS.
type tappedConn struct {
	net.Conn
	writtenCount int
	onWrite      func(*tappedConn, []byte)
}

func (c *tappedConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.writtenCount += count
	c.onWrite(c, data[:count])
	return count, err
}

// watchSecrecy bids shortly before each trigger time. After the release, the SDK must not write a bid
// that no gateway has received: the gateway would refuse it, and could decrypt it.
func (s *simulation) watchSecrecy(ctx context.Context, _ *client.Client, exchange *client.Exchange) error {
	_, trader, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	enrolTrader := func() error { return exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(trader)}) }
	if err := retryUntilDone(ctx, enrolTrader); err != nil {
		return err
	}
	var pending []*watchedBid
	checkWrite := func(connection *tappedConn, data []byte) {
		for _, watched := range pending {
			if !bytes.Contains(data, watched.ID[:]) {
				continue
			}
			hasKey := func(member *machine) bool { return member.getStatus().GetReleasedRound() >= uint64(watched.Round) }
			if slices.ContainsFunc(s.cluster.machines, hasKey) && !watched.wasReceived() {
				s.reportViolation("bid_exposed", "the SDK wrote a bid that no gateway had, after the release of its round %d", watched.Round)
			}
			if watched.endOffsets[connection] == 0 {
				watched.endOffsets[connection] = connection.writtenCount
			}
		}
	}
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		connection, err := s.cluster.clientHost.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return &tappedConn{Conn: connection, onWrite: checkWrite}, nil
	}
	tapped, err := client.Connect(ctx, s.cluster.genesis, client.Options{Dial: dial, AcceptIncomplete: s.plan.mayRecover()})
	if err != nil {
		return err
	}
	defer tapped.Close()
	var submissions sync.WaitGroup
	defer submissions.Wait()
	for ; time.Now().Before(s.healsAt); time.Sleep(rand.N(2 * watchedBidInterval)) {
		submissions.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, watchedBidTimeout)
			defer cancel()
			if sealed, err := s.cluster.markets[0].sealBid(ctx, tapped, trader, s.plan.scenario.Network.Period.Duration); err == nil {
				watched := &watchedBid{sealed, map[*tappedConn]int{}}
				pending = append(pending, watched)
				_, _ = tapped.Submit(ctx, sealed) // Any outcome is allowed.
				pending = slices.DeleteFunc(pending, func(other *watchedBid) bool { return other == watched })
			}
		})
	}
	return nil
}
