package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const maxCachedSealers = 64

// sealerCache shares each round's sealer, whose set-up costs a pairing, among all traders.
type sealerCache struct {
	mutex   sync.Mutex
	sealers map[bid.Target]func() (*bid.Sealer, error)
}

func (s *sealerCache) getSealer(target bid.Target, marketID network.Hash) (*bid.Sealer, error) {
	s.mutex.Lock()
	create := s.sealers[target]
	if create == nil {
		if len(s.sealers) == maxCachedSealers {
			delete(s.sealers, slices.MinFunc(slices.Collect(maps.Keys(s.sealers)), func(a, b bid.Target) int { return cmp.Compare(a.Round, b.Round) }))
		}
		create = sync.OnceValues(func() (*bid.Sealer, error) { return bid.NewMarketSealer(target, marketID) })
		s.sealers[target] = create
	}
	s.mutex.Unlock()
	return create()
}

// Prepare verifies the epoch of round and does the expensive part of sealing,
// which needs no payload. The result is fresh, and seals any number of the trader's bids for
// that round.
func (c *Client) Prepare(ctx context.Context, trader ed25519.PrivateKey, round network.Round) (*bid.Encapsulation, error) {
	if err := checkKey(trader); err != nil {
		return nil, err
	}
	sealer, err := c.selectRounds().fetchSealer(ctx, round)
	if err != nil {
		return nil, err
	}
	return c.markIfDue(ctx, sealer.Encapsulate(trader), round)
}

// markIfDue makes Submit refuse the bids of prepared once their key may be public. The
// refusal waits until then, so that a caller handles a late bid in one place.
func (c *Client) markIfDue(ctx context.Context, prepared *bid.Encapsulation, round network.Round) (*bid.Encapsulation, error) {
	isDue, err := c.isRoundDue(ctx, round)
	if err != nil {
		return nil, err
	} else if isDue {
		return prepared.MarkExposed(), nil
	}
	return prepared.WithDueCheck(func() bool { return c.triggers.isDueNow(c.genesis, round) }), nil
}

func (c bidScope) fetchSealer(ctx context.Context, round network.Round) (*bid.Sealer, error) {
	if c.auction != nil {
		// A closing round may be far beyond the schedule, and c.auction older than the version that has it.
		return c.sealers.getSealer(c.getAuctionTarget(round), c.auction.Identity)
	}
	entry, err := c.GetScheduleEntry(ctx, round)
	if err != nil {
		return nil, err
	}
	return c.sealers.getSealer(bid.NewTarget(c.GetChain().ID, entry.Epoch, round), c.GetChain().MarketID)
}

// Seal encrypts payload to round under a new bid ID. It reuses a recent encapsulation of the trader for that round.
func (c *Client) Seal(ctx context.Context, trader ed25519.PrivateKey, round network.Round, payload []byte) (*bid.Sealed, error) {
	return c.selectRounds().sealPayload(ctx, trader, round, payload)
}

func (c bidScope) sealPayload(ctx context.Context, trader ed25519.PrivateKey, round network.Round, payload []byte) (*bid.Sealed, error) {
	if len(payload) > bid.MaxPayloadSize {
		return nil, &RefusalError{Reason: ErrOversized, Message: fmt.Sprintf("payload has %d bytes, expected at most %d", len(payload), bid.MaxPayloadSize)}
	}
	if err := checkKey(trader); err != nil {
		return nil, err
	}
	key := encapsulationKey{sha256.Sum256(trader), round, c.getAuctionIdentity()}
	encapsulate := c.encapsulations.getEntry(key)
	if encapsulate == nil {
		sealer, err := c.fetchSealer(ctx, round)
		if err != nil {
			return nil, err
		}
		// The shared function only computes, so that no call waits for the context of another.
		trader := slices.Clone(trader)
		encapsulate = c.encapsulations.addEntry(key, sync.OnceValue(func() *bid.Encapsulation { return sealer.Encapsulate(trader) }))
	}
	prepared, err := c.markIfDue(ctx, encapsulate(), round)
	if err != nil {
		return nil, err
	}
	return prepared.Seal(bid.NewID(), payload)
}

// encapsulationCache lets a trader's bids for one round share an encapsulation, and so one pairing at the opening.
// That exposes no payload: a bid names its trader and round in the clear, each has its own nonce, and the round key
// opens refused and unsent bids in any case.
type encapsulationCache struct {
	mutex   sync.Mutex
	entries map[encapsulationKey]func() *bid.Encapsulation
}

type encapsulationKey struct {
	// keyHash, unlike the private key, is harmless if a Client is printed.
	keyHash         [sha256.Size]byte
	round           network.Round
	auctionIdentity network.Hash
}

const maxCachedEncapsulations = 1 << 15

func (e *encapsulationCache) getEntry(key encapsulationKey) func() *bid.Encapsulation {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.entries[key]
}

// addEntry returns the entry that a concurrent call has added for key, or else encapsulate.
func (e *encapsulationCache) addEntry(key encapsulationKey, encapsulate func() *bid.Encapsulation) func() *bid.Encapsulation {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if existing := e.entries[key]; existing != nil {
		return existing
	}
	if e.entries == nil {
		e.entries = map[encapsulationKey]func() *bid.Encapsulation{}
	}
	if len(e.entries) < maxCachedEncapsulations {
		e.entries[key] = encapsulate
	}
	return encapsulate
}

// expireEntries empties the cache regularly and when ctx ends, because it holds traders' keys and bid keys.
func (e *encapsulationCache) expireEntries(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wakeup.Sleep(ctx, 10*time.Second)
		e.mutex.Lock()
		e.entries = nil
		e.mutex.Unlock()
	}
}
