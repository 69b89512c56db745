package nodesim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	consumerName = "reader"
	// The consumer is added within lastConsumerOffset, and makes its only advance within maxAdvanceDelay from then.
	lastConsumerOffset, maxAdvanceDelay = 15 * time.Second, 20 * time.Second
	// expiryDelay lets the gateways delete what they consider expired.
	expiryDelay = 5 * time.Second
)

// runConsumer adds a consumer that passes a few rounds and then stalls. Whatever it has not passed must still open after its retention.
func (s *simulation) runConsumer(random *rand.Rand) {
	gateways := drawElement(random, s.cluster.markets...)
	time.Sleep(drawDuration(random, 100*time.Millisecond, lastConsumerOffset))
	s.requireProgress(s.useMarket(gateways, func(ctx context.Context, _ *client.Client, exchange *client.Exchange) error {
		var added client.Consumer
		if err := retryUntilDone(ctx, func() (err error) {
			added, err = exchange.AddConsumer(ctx, consumerName, 0)
			return err
		}); err != nil {
			return err
		}
		s.printEvent("the %s have a consumer at round %d", gateways.name, added.NextRound)
		addedAt, nextRound := time.Now(), added.NextRound
		time.Sleep(time.Duration(random.Int64N(int64(maxAdvanceDelay))))
		passedRound := s.cluster.genesis.GetDueRound(time.Now())
		// After a recovery the consumer may be gone, and the gateways must then keep its rounds all the same.
		if lease, err := exchange.AcquireConsumer(ctx, consumerName, func() {}); err == nil {
			nextRound = max(nextRound, passedRound+1)
			lease.Advance(nextRound)
			s.printEvent("the consumer's advance to round %d returns %.150q", nextRound, fmt.Sprint(lease.Release(ctx, exchange)))
		}
		// A consumer protects only the rounds within whose retention it was added.
		nextRound = max(nextRound, s.cluster.genesis.GetDueRound(addedAt.Add(-s.plan.bidRetention))+1)
		s.finalChecks = append(s.finalChecks, func() error {
			return s.useMarket(gateways, func(ctx context.Context, _ *client.Client, exchange *client.Exchange) error {
				return s.checkRetention(ctx, exchange, gateways, nextRound)
			})
		})
		return nil
	}))
}

func (s *simulation) checkRetention(ctx context.Context, exchange *client.Exchange, gateways *group, nextRound network.Round) error {
	requireRetained := func(name string, dueRound network.Round, open func() error) error {
		// The limit of the wait bounds the run's length.
		time.Sleep(min(time.Until(s.cluster.genesis.GetTriggerTime(dueRound).Add(s.plan.bidRetention+expiryDelay)), 2*expiryDelay))
		return retryUntilDone(ctx, func() error {
			err := open()
			if errors.Is(err, client.ErrExpired) {
				s.reportViolation("expired_before_consumer", "%s has expired, but a consumer has not passed round %d: %q", name, nextRound, err)
				return nil
			}
			return err
		})
	}
	err := requireRetained(fmt.Sprint("round ", nextRound), nextRound, func() error {
		_, err := exchange.OpenRound(ctx, nextRound)
		return err
	})
	for _, auction := range gateways.auctions {
		lock := slices.IndexFunc(auction.Views, func(view checker.AuctionView) bool { return view.Status == checker.StatusLocked })
		if auction.Opening != nil && auction.Views[lock].OpeningRound >= nextRound {
			err = errors.Join(err, requireRetained(auction.Name, auction.Views[lock].OpeningRound, func() error {
				_, err := exchange.OpenAuction(ctx, auction.Name)
				return err
			}))
		}
	}
	return err
}
