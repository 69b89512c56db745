package client

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const maxCachedSealers = 64

// sealerCache shares each round's sealer, whose set-up costs a pairing, among all traders.
type sealerCache struct {
	mutex   sync.Mutex
	sealers map[network.Round]func() (*bid.Sealer, error)
}

func (s *sealerCache) getSealer(target bid.Target) (*bid.Sealer, error) {
	s.mutex.Lock()
	create := s.sealers[target.Round]
	if create == nil {
		if len(s.sealers) == maxCachedSealers {
			delete(s.sealers, slices.Min(slices.Collect(maps.Keys(s.sealers))))
		}
		create = sync.OnceValues(func() (*bid.Sealer, error) { return bid.NewSealer(target) })
		s.sealers[target.Round] = create
	}
	s.mutex.Unlock()
	return create()
}

// Prepare verifies the epoch of round and does the expensive part of sealing,
// which needs no payload. The result seals any number of the trader's bids for
// that round.
func (c *Client) Prepare(ctx context.Context, trader ed25519.PrivateKey, round network.Round) (*bid.Encapsulation, error) {
	if err := checkKey(trader); err != nil {
		return nil, err
	}
	entry, err := c.GetScheduleEntry(ctx, round)
	if err != nil {
		return nil, err
	}
	sealer, err := c.sealers.getSealer(bid.NewTarget(c.GetChain().ID, entry.Epoch, round))
	if err != nil {
		return nil, err
	}
	return sealer.Encapsulate(trader), nil
}

// Seal encrypts payload to round with a fresh encapsulation and a new bid ID.
func (c *Client) Seal(ctx context.Context, trader ed25519.PrivateKey, round network.Round, payload []byte) (*bid.Sealed, error) {
	if len(payload) > bid.MaxPayloadSize {
		return nil, &RefusalError{Reason: ErrOversized, Message: fmt.Sprintf("payload has %d bytes, expected at most %d", len(payload), bid.MaxPayloadSize)}
	}
	prepared, err := c.Prepare(ctx, trader, round)
	if err != nil {
		return nil, err
	}
	return prepared.Seal(bid.NewID(), payload)
}
