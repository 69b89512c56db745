// Package auctions shows a gateway its own market's part of the auction log, by the set keys of package setkey.
//
// Every result comes from final records, so it is true. It may be out of date unless WaitCurrent precedes it.
package auctions

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrCancelled ends a wait for the key of a cancelled auction.
var ErrCancelled = errors.New("the auction is cancelled, so its bids never open")

// Catalog is safe for concurrent use.
type Catalog struct {
	log      *auctionlog.Copy
	marketID network.Hash
	// WaitCurrent returns once the catalog shows every change that was acknowledged before the call.
	WaitCurrent func(context.Context) error

	mutex sync.Mutex
	// setKeys holds the sets of the records up to lastIndex.
	setKeys   roundset.Set
	lastIndex uint64
}

// NewCatalog returns the catalog of marketID in log. waitCurrent is that of the auctionlog.Log.
func NewCatalog(log *auctionlog.Copy, marketID network.Hash, waitCurrent func(context.Context) error) *Catalog {
	return &Catalog{log: log, marketID: marketID, WaitCurrent: waitCurrent}
}

// FindByKey returns the auction that has the set key, or nil.
func (c *Catalog) FindByKey(key network.Round) (found *auction.Auction) {
	c.log.View(func(state *auction.State) { found = setkey.FindAuction(state, c.marketID, key) })
	return found
}

// FindByName returns nil if the market has no auction with name.
func (c *Catalog) FindByName(name string) (found *auction.Auction) {
	c.log.View(func(state *auction.State) { found = state.FindAuction(c.marketID, name) })
	return found
}

// CheckKey fails with auction.ErrKeyLost if found is pending, and the keypers have given up its key.
func (c *Catalog) CheckKey(found *auction.Auction) (err error) {
	c.log.View(func(state *auction.State) {
		if state.IsKeyLost(found) {
			err = fmt.Errorf("%w: the committee that had it was lost before its handover, so auction %q takes no bids and never opens", auction.ErrKeyLost, found.Name)
		}
	})
	return err
}

// IsKeyErased is auction.State.IsKeyErased. It is also true if CheckKey fails.
func (c *Catalog) IsKeyErased(found *auction.Auction) (isErased bool) {
	c.log.View(func(state *auction.State) { isErased = state.IsKeyErased(found) })
	return isErased
}

// GetLastRecordRound returns the round in which found, a result of this catalog, was last changed or locked.
func (c *Catalog) GetLastRecordRound(found *auction.Auction) network.Round {
	return c.log.ReadRecord(found.RecordIndexes[len(found.RecordIndexes)-1]).Round
}

// FindSigningID is setkey.FindSigningID for this market.
func (c *Catalog) FindSigningID(key network.Round) (network.Hash, error) {
	return setkey.FindSigningID(c.log.View, c.marketID, key)
}

// ListAuctions returns at most maxCount selected auctions whose numbers are above after, in that order.
func (c *Catalog) ListAuctions(after auction.Number, maxCount int, isSelected func(*auction.Auction) bool) (page []*auction.Auction) {
	c.log.View(func(state *auction.State) {
		for listed := range state.ListAuctions(after) {
			if len(page) == maxCount {
				return
			} else if listed.MarketID == c.marketID && isSelected(listed) {
				page = append(page, listed)
			}
		}
	})
	return page
}

// ListSets returns the keys of the auctions' sets that close in rounds.
func (c *Catalog) ListSets(rounds roundset.Set) (keys roundset.Set) {
	all := c.updateSetKeys()
	for _, span := range setkey.SelectAuctions(setkey.AddAuctions(rounds)) {
		keys = append(keys, all.IntersectRange(span)...)
	}
	return keys
}

func (c *Catalog) updateSetKeys() roundset.Set {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var added []network.Round
	for lastIndex := c.log.GetIndex(); c.lastIndex < lastIndex; c.lastIndex++ {
		for _, operation := range c.log.ReadRecord(c.lastIndex + 1).Operations {
			if change, isChange := operation.(*auction.Change); isChange && change.MarketID == c.marketID && change.ClosingRound > 0 {
				added = append(added, setkey.Make(change.Auction, change.ClosingRound))
			}
		}
	}
	if len(added) > 0 {
		c.setKeys = c.setKeys.Union(roundset.CollectRounds(added))
	}
	return c.setKeys
}

// WaitUntil returns the first state of the auction with number that isAwaited accepts.
func (c *Catalog) WaitUntil(ctx context.Context, number auction.Number, isAwaited func(*auction.Auction) bool) (*auction.Auction, error) {
	for {
		var current *auction.Auction
		var index uint64
		c.log.View(func(state *auction.State) {
			current = state.GetAuction(number)
			index, _ = state.GetHead()
		})
		if current != nil && isAwaited(current) {
			return current, nil
		}
		if err := c.log.WaitIndex(ctx, index+1); err != nil {
			return nil, fmt.Errorf("wait for a change of auction %d: %w", number, err)
		}
	}
}

// WaitLocked returns the auction with number once it is locked. It fails with ErrCancelled if it never will be.
func (c *Catalog) WaitLocked(ctx context.Context, number auction.Number) (*auction.Auction, error) {
	final, err := c.WaitUntil(ctx, number, func(current *auction.Auction) bool { return !current.IsPending() })
	if err == nil && final.Lock == nil {
		return nil, ErrCancelled
	}
	return final, err
}
