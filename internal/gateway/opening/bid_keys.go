package opening

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// KeyMessage is one step of StreamKeys.
type KeyMessage struct {
	// SealedBids[i] has the position Indexes[i] in the round's log order.
	SealedBids [][]byte
	Indexes    []uint64
	// Keys holds the concatenated keys of the earliest sealed bids that have none yet.
	Keys []byte
	// Summary follows the last sealed bid.
	Summary *Summary
}

// StreamKeys passes the stripe's sealed bids to deliver as they are committed, and their keys
// once the round key is known. It calls deliver on the calling goroutine and decrypts nothing.
func (s *Service) StreamKeys(ctx context.Context, stripe Stripe, deliver func(KeyMessage) error) error {
	return s.runStream(ctx, stripe, &keyOutput{s, stripe.Round, deliver})
}

// DeriveKeys waits for the key and the close of round, and returns the concatenated keys of the bids at indexes, which must ascend.
func (s *Service) DeriveKeys(ctx context.Context, round network.Round, indexes []uint64) (keys []byte, err error) {
	output := &keyOutput{s, round, func(message KeyMessage) error {
		keys = append(keys, message.Keys...)
		return nil
	}}
	err = s.useStream(Stripe{Round: round}, output, func(current *stream) error { return current.runIndexes(ctx, indexes) })
	return keys, err
}

type keyOutput struct {
	service *Service
	round   network.Round
	deliver func(KeyMessage) error
}

func (o *keyOutput) handleLoaded(bids []pendingBid) error {
	indexes := listIndexes(bids)
	bodies, err := o.service.Log.ReadBodies(o.round, indexes)
	if err != nil {
		return err
	}
	return o.deliver(KeyMessage{SealedBids: bodies, Indexes: indexes})
}

func (o *keyOutput) handleKeyed(_ context.Context, _ *bid.Opener, bids []pendingBid) error {
	keys := make([]byte, 0, len(bids)*len(bid.Key{}))
	for i := range bids {
		key := bids[i].getKey()
		keys = append(keys, key[:]...)
	}
	return o.deliver(KeyMessage{Keys: keys})
}

func (o *keyOutput) handleSummary(summary Summary) error {
	return o.deliver(KeyMessage{Summary: &summary})
}
