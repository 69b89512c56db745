package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// roundChecker validates the round of a request against the schedule, and measures the calls that open one.
type roundChecker struct {
	follower    *registrysync.Follower
	auctions    *auctions.Catalog
	openSeconds prometheus.Observer
}

// checkRound refuses a round that can never exist.
func (c roundChecker) checkRound(number uint64) (network.Round, error) {
	round := network.Round(number)
	if err := c.follower.GetChain().Genesis.CheckRound(round); err != nil {
		return 0, newArgumentError("%w", err)
	}
	if first, _ := c.follower.GetScheduledRange(); round < first {
		return 0, convertError(fmt.Errorf("round %d is %w, %d", round, registrysync.ErrBeforeSchedule, first))
	}
	return round, nil
}

// serveRound validates the number of a round, calls serve with it, and measures the call.
func (c roundChecker) serveRound(number uint64, serve func(network.Round) error) error {
	round, err := c.checkRound(number)
	if err != nil {
		return err
	}
	triggerAtStart, _ := c.follower.GetTrigger()
	if err := serve(round); err != nil {
		return convertError(err)
	}
	if latest, receivedAt := c.follower.GetTrigger(); triggerAtStart.GetRound() < round && latest.GetRound() >= round {
		// The local wall clock may be wrong, so the trigger's arrival stands for its time.
		laterRounds := time.Duration(latest.GetRound()-round) * c.follower.GetChain().Genesis.GetPeriod()
		c.openSeconds.Observe((time.Since(receivedAt) + laterRounds).Seconds())
	}
	return nil
}

// setRequest names a round, or a closing round of an auction.
type setRequest interface {
	GetRound() uint64
	GetAuction() string
}

// bidSetName is a validated setRequest.
type bidSetName struct {
	// key is that of package setkey.
	key network.Round
	// auction is nil for a round.
	auction *auction.Auction
}

// getIdentity returns the field auction_identity of an answer.
func (n bidSetName) getIdentity() []byte {
	if n.auction == nil {
		return nil
	}
	return n.auction.Identity[:]
}

// checkSet is checkRound for a request that may name an auction.
func (c roundChecker) checkSet(ctx context.Context, auctionName string, roundNumber uint64) (bidSetName, error) {
	if auctionName == "" {
		round, err := c.checkRound(roundNumber)
		return bidSetName{key: round}, err
	}
	round, found := network.Round(roundNumber), c.auctions.FindByName(auctionName)
	if found == nil || !slices.Contains(found.ClosingRounds, round) {
		var err error
		if found, err = c.fetchAuction(ctx, auctionName); err != nil {
			return bidSetName{}, err
		} else if !slices.Contains(found.ClosingRounds, round) {
			return bidSetName{}, connect.NewError(connect.CodeNotFound,
				fmt.Errorf("auction %q has the closing rounds %d, and not %d", auctionName, found.ClosingRounds, round))
		}
	}
	return bidSetName{setkey.Make(found.Number, round), found}, nil
}

// waitForAuctionLog returns once the catalog shows every change that was acknowledged before the call.
func (c roundChecker) waitForAuctionLog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, consistency.ReplicationTimeout)
	defer cancel()
	if err := c.auctions.WaitCurrent(ctx); err != nil {
		return convertError(err)
	}
	return nil
}

// fetchAuction returns the current state of the market's auction with name.
func (c roundChecker) fetchAuction(ctx context.Context, name string) (*auction.Auction, error) {
	if err := c.waitForAuctionLog(ctx); err != nil {
		return nil, err
	}
	found := c.auctions.FindByName(name)
	if found == nil {
		return nil, convertError(fmt.Errorf("%w: %.128q", auction.ErrUnknown, name))
	}
	return found, nil
}

// serveSet is serveRound for a request that may name an auction. It refuses a cancelled one.
func (c roundChecker) serveSet(ctx context.Context, request setRequest, serve func(bidSetName) error) error {
	if request.GetAuction() == "" {
		return c.serveRound(request.GetRound(), func(round network.Round) error { return serve(bidSetName{key: round}) })
	}
	set, err := c.checkSet(ctx, request.GetAuction(), request.GetRound())
	if err == nil && set.auction.Status == auction.StatusCancelled {
		err = auctions.ErrCancelled
	} else if err == nil {
		err = serve(set)
	}
	if err != nil {
		return convertError(err)
	}
	return nil
}
