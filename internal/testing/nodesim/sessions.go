package nodesim

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/session"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A session sends bursts whose requests are under way together. Its rate makes the gateways refuse many of the bids.
const (
	sessionBurstSize     = 4
	sessionBidSpacing    = 5 * time.Millisecond
	maxSessionPause      = 1500 * time.Millisecond
	sessionLeadTime      = 2 * time.Second
	sessionBidsPerSecond = 6
)

type sessionBid struct {
	round  network.Round
	answer *session.Pending
}

// runSession bids through all steps. In the end, the trader's list must agree with the answers and with their order.
func (s *simulation) runSession(random *rand.Rand) {
	gateways, endsAt := drawElement(random, s.cluster.markets...), time.Now().Add(lastStepOffset)
	s.requireProgress(s.useMarket(gateways, func(ctx context.Context, connection *client.Client, exchange *client.Exchange) error {
		_, trader, _ := ed25519.GenerateKey(nil) // The default source never fails.
		enrolment := client.Trader{Identity: network.GetIdentity(trader), BidsPerSecond: sessionBidsPerSecond}
		if err := retryUntilDone(ctx, func() error { return exchange.EnrollTraders(ctx, enrolment) }); err != nil {
			return err
		}
		opened, err := session.Open(connection, trader, session.Options{})
		if err != nil {
			return err
		}
		var bids []sessionBid
		for ; time.Now().Before(endsAt); time.Sleep(drawDuration(random, sessionBidSpacing, maxSessionPause)) {
			round := s.cluster.genesis.GetDueRound(time.Now().Add(sessionLeadTime)) + 1
			// This record, which matches no stored bid, explains the marks around its round.
			gateways.operatorBids = append(gateways.operatorBids, checker.Bid{ID: bid.NewID(), SentAt: checker.Now(), Round: round})
			for range sessionBurstSize {
				request := session.Bid{ClientID: strconv.Itoa(len(bids)), Round: session.SelectRound(round)}
				bids = append(bids, sessionBid{round, opened.Submit(ctx, request)})
				time.Sleep(sessionBidSpacing)
			}
		}
		time.Sleep(sessionLeadTime)
		s.addFinalCheck(gateways, func(ctx context.Context, connection *client.Client) error {
			return s.checkSession(ctx, connection, trader, bids)
		})
		return opened.Close()
	}))
}

func (s *simulation) checkSession(ctx context.Context, connection *client.Client, trader ed25519.PrivateKey, bids []sessionBid) error {
	if len(bids) == 0 {
		return nil
	}
	var gaps roundset.Set
	listIndexes := map[bid.ID]int{}
	for receipt, err := range connection.ListBids(ctx, trader, client.ListOptions{FirstRound: bids[0].round}) {
		if gap, isGap := errors.AsType[*client.ListGapError](err); isGap {
			if gap.AuctionNumber == 0 {
				gaps = gaps.Union(roundset.New(gap.FirstRound, gap.LastRound))
			}
		} else if err != nil {
			return err
		} else {
			listIndexes[receipt.BidID] = len(listIndexes)
		}
	}
	s.printEvent("the list has %d of the session's %d bids, and gaps of %d rounds", len(listIndexes), len(bids), gaps.Count())
	lastIndex := -1
	for number, submitted := range bids {
		var id bid.ID
		result, err := submitted.answer.Wait()
		if unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](err); isUnknown {
			id = unknown.Bid.ID
		} else if err == nil {
			id = result.Receipt.BidID
		}
		index, isListed := listIndexes[id]
		switch delete(listIndexes, id); {
		case !isListed && err == nil && !gaps.Contains(submitted.round):
			s.reportViolation("lost_bid", "the list lacks the session's acknowledged bid %d, and has no gap at its round %d", number, submitted.round)
		case isListed && index < lastIndex:
			s.reportViolation("session_order", "round %d holds the session's bid %d before an earlier one", submitted.round, number)
		case isListed:
			lastIndex = index
		}
	}
	if len(listIndexes) > 0 {
		s.reportViolation("refused_bid_opened", "the list has %d bids that the session has reported as not stored", len(listIndexes))
	}
	return nil
}
