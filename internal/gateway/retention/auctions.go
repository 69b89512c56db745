package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// commandTimeout bounds a pass. The next one starts from the stored state.
const commandTimeout = 10 * time.Second

// AuctionExpirer starts and ends the retention of auctions' bids.
type AuctionExpirer struct {
	Log      *bidlog.Log
	Auctions *auctions.Catalog
	// GetReleasedLock returns the lock up to which this gateway holds every key.
	GetReleasedLock func() auction.LockNumber
	// GetLostLocks returns the locks whose keys this gateway cannot get.
	GetLostLocks func() roundset.Set
	// DiscardLostSet discards the set with key if every gateway has lost it.
	DiscardLostSet func(ctx context.Context, key network.Round) (isDiscarded bool, err error)
}

// RunPass is a task of the leader.
func (e AuctionExpirer) RunPass(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	progress := e.Log.GetProgress()
	retained, err := e.Log.ListRetainedAuctions(e.listMarkedSets()...)
	var ended []auction.Number
	for _, stored := range retained {
		// The stored end can be too early: an earlier version may have committed it, or a leader from before a recovery.
		if stored.IsDue && e.hasEndedBy(stored, progress.ExpiredThrough) {
			// An auction whose bids are unreadable must not hold up the others.
			err = cmp.Or(e.expireAuction(ctx, stored), err)
		} else if !stored.HasEnded && e.hasEndedBy(stored, progress.ClosedThrough) {
			ended = append(ended, stored.Number)
		}
	}
	if len(ended) > 0 {
		err = cmp.Or(e.Log.EndAuctions(ctx, ended), err)
	}
	return err
}

// expireAuction marks a set whose root nobody can compute any more. Its bids would be deleted now in any case.
func (e AuctionExpirer) expireAuction(ctx context.Context, due bidlog.RetainedAuction) error {
	err := e.Log.ExpireAuction(ctx, due)
	for range due.SetKeys {
		unreadable, isUnreadable := errors.AsType[*bidlog.UnreadableSetError](err)
		if !isUnreadable {
			break
		}
		if isDiscarded, discardErr := e.DiscardLostSet(ctx, unreadable.Key); !isDiscarded {
			return errors.Join(err, discardErr)
		}
		err = e.Log.ExpireAuction(ctx, due)
	}
	return err
}

// listMarkedSets omits the keys that a recovery has marked although no auction has them.
func (e AuctionExpirer) listMarkedSets() []network.Round {
	marked := setkey.SelectAuctions(e.Log.GetIncompleteRounds())
	if len(marked) == 0 {
		return nil
	}
	return slices.Collect(e.Auctions.ListSets(roundset.New(1, setkey.MaxRound)).Intersect(marked).All())
}

// hasEndedBy reports whether the auction was opened or cancelled in round or earlier. Consumers protect an auction only through that round.
// It also waits for the key, because a late lock must not shorten the time in which the bids can be opened.
func (e AuctionExpirer) hasEndedBy(stored bidlog.RetainedAuction, round network.Round) bool {
	switch current := e.Auctions.FindByKey(stored.SetKeys[0]); {
	case current == nil:
		return false
	case current.Status == auction.StatusCancelled:
		return e.Auctions.GetLastRecordRound(current) <= round
	default:
		return current.Lock != nil && current.Lock.OpeningRound <= round &&
			(current.Lock.Number <= e.GetReleasedLock() || e.GetLostLocks().Contains(network.Round(current.Lock.Number)))
	}
}
