package opening

import (
	"context"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Bid is an opened bid.
type Bid struct {
	// Index is the bid's position in its round's log order.
	Index  uint64
	Trader network.Identity
	ID     bid.ID
	Hash   network.Hash
	bid.Result
}

// OpenStripe waits for the round's key and passes the stripe's bids to deliver, on the calling goroutine.
func (s *Service) OpenStripe(ctx context.Context, stripe Stripe, deliver func([]Bid) error) (Summary, error) {
	output := &plaintextOutput{service: s, round: stripe.Round, deliver: deliver}
	err := s.runStream(ctx, stripe, output)
	return output.summary, err
}

type plaintextOutput struct {
	service *Service
	round   network.Round
	deliver func([]Bid) error
	summary Summary
}

func (o *plaintextOutput) handleLoaded([]pendingBid) error { return nil }

func (o *plaintextOutput) handleSummary(summary Summary) error {
	o.summary = summary
	return nil
}

func (o *plaintextOutput) handleKeyed(ctx context.Context, opener *bid.Opener, bids []pendingBid) error {
	indexes := listIndexes(bids)
	bodies, err := o.service.Log.ReadBodies(o.round, indexes)
	if err != nil {
		return err
	}
	opened := make([]Bid, len(bids))
	var failed []*Bid
	var failedSealed []*bid.Sealed
	for i, index := range indexes {
		sealed, err := bid.Parse(bodies[i])
		if err != nil {
			return fmt.Errorf("round %d: stored bid %d: %w", o.round, index, err)
		}
		opened[i] = Bid{Index: index, Trader: sealed.Trader, ID: sealed.ID, Hash: sealed.ComputeHash()}
		if opened[i].Payload, err = sealed.Decrypt(bids[i].getKey()); err != nil {
			failed, failedSealed = append(failed, &opened[i]), append(failedSealed, sealed)
		}
	}
	keys, err := opener.DeriveFinalKeys(failedSealed)
	if err != nil {
		return fmt.Errorf("open round %d: %w", o.round, err)
	}
	for i, key := range keys {
		failed[i].Payload, err = failedSealed[i].Decrypt(key)
		failed[i].Invalid = err != nil
	}
	return o.deliver(opened)
}
