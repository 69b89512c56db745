package retention

import (
	"cmp"
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
)

// commandTimeout bounds a pass. The next one starts from the stored state.
const commandTimeout = 10 * time.Second

// AuctionExpirer starts and ends the retention of auctions' bids.
type AuctionExpirer struct {
	Log      *bidlog.Log
	Auctions *auctions.Catalog
	// GetReleasedLock returns the lock up to which this gateway holds every key.
	GetReleasedLock func() auction.LockNumber
}

// RunPass is a task of the leader.
func (e AuctionExpirer) RunPass(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	retained, err := e.Log.ListRetainedAuctions()
	var ended []auction.Number
	for _, stored := range retained {
		if stored.IsDue {
			// An auction whose bids are unreadable must not hold up the others.
			err = cmp.Or(e.Log.ExpireAuction(ctx, stored), err)
		} else if !stored.HasEnded && e.hasEnded(e.Auctions.FindByKey(stored.SetKeys[0])) {
			ended = append(ended, stored.Number)
		}
	}
	if len(ended) > 0 {
		err = cmp.Or(e.Log.EndAuctions(ctx, ended), err)
	}
	return err
}

// hasEnded waits for the key and not for the opening round, because a late lock must not shorten the time in which the bids can be opened.
func (e AuctionExpirer) hasEnded(current *auction.Auction) bool {
	return current != nil && (current.Status == auction.StatusCancelled || current.Lock != nil && current.Lock.Number <= e.GetReleasedLock())
}
