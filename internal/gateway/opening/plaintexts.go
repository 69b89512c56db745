package opening

import (
	"context"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Bid is an opened bid.
type Bid struct {
	// Index is the bid's position in its round's log order.
	Index      uint64
	Trader     network.Identity
	ID         bid.ID
	Hash       network.Hash
	ReceivedAt proof.ReceiptTime
	bid.Result
}

// OpenStripe waits for the round's key and passes the stripe's bids to deliver, on the calling goroutine.
func (s *Service) OpenStripe(ctx context.Context, stripe Stripe, deliver func([]Bid) error) (summary Summary, err error) {
	err = s.useRound(ctx, stripe.Round, func(ctx context.Context, state *roundState) error {
		keyed := newKeyStream(s, stripe, state)
		opener, err := state.roundKey.WaitOpener(ctx)
		for err == nil {
			switch status, changed := state.getStatus(); {
			case keyed.hasChunkBelow(status.BidCount):
				var bids []Bid
				if bids, err = s.openChunk(ctx, keyed, status.BidCount, opener); len(bids) > 0 {
					err = deliver(bids)
				}
			case status.GetSummary() != nil:
				summary = *status.GetSummary()
				summary.BidCount = keyed.cursor.bidCount
				return nil
			default:
				err = waitForChange(ctx, changed)
			}
		}
		return err
	})
	return summary, err
}

// openChunk decrypts the next chunk of keyed.
func (s *Service) openChunk(ctx context.Context, keyed *keyStream, endIndex uint64, opener *bid.Opener) ([]Bid, error) {
	round := keyed.state.round
	indexes, keys, err := keyed.readChunk(ctx, endIndex)
	if err != nil {
		return nil, err
	}
	bodies, err := s.readBodies(ctx, round, indexes)
	if err != nil {
		return nil, err
	}
	opened := make([]Bid, len(indexes))
	var failed []*Bid
	var failedSealed []*bid.Sealed
	for i, index := range indexes {
		sealed, err := bid.Parse(bodies[i].Sealed)
		if err != nil {
			return nil, fmt.Errorf("round %d: stored bid %d: %w", round, index, err)
		}
		opened[i] = Bid{Index: index, Trader: sealed.Trader, ID: sealed.ID, Hash: bodies[i].Hash, ReceivedAt: bodies[i].ReceivedAt}
		if opened[i].Payload, err = sealed.Decrypt(bid.Key(keys[i*keypool.KeySize:])); err != nil {
			failed, failedSealed = append(failed, &opened[i]), append(failedSealed, sealed)
		}
	}
	finalKeys, err := s.pool.DeriveFinalKeys(ctx, keyed.getPriority(len(failed)), opener, failedSealed)
	if err != nil {
		return nil, fmt.Errorf("open round %d: %w", round, err)
	}
	for i, key := range finalKeys {
		failed[i].Payload, err = failedSealed[i].Decrypt(key)
		failed[i].Invalid = errors.Is(err, bid.ErrInvalid)
	}
	return opened, nil
}
