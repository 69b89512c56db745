package anchoring

import (
	"context"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// auctionPreparationLead is how long before its cutoff a gateway starts to hash the set of an auction. Unlike a round's
// bids, those may all be on the disk by then.
const auctionPreparationLead = 5 * time.Second

// runAuctionOffers offers every set of an auction, also an empty one. Each has its own goroutine, so a large set delays no other, and no round.
func (s *Service) runAuctionOffers(ctx context.Context) error {
	var offers sync.WaitGroup
	defer offers.Wait()
	leadRoundCount := network.Round(auctionPreparationLead/s.runtime.Chain.Genesis.GetPeriod()) + 1
	for started := (roundset.Set{}); wakeup.Sleep(ctx, offerInterval); {
		progress, triggered := s.log.GetProgress(), s.getTriggeredRound()
		if progress.Cutoff.Margin == 0 || triggered == 0 {
			continue
		}
		upcoming := s.auctions.ListSets(roundset.New(triggered+1, progress.ClosedThrough+leadRoundCount))
		for key := range upcoming.Subtract(started).All() {
			offers.Go(func() { s.offerAtClose(ctx, key) })
		}
		started = upcoming
	}
	return nil
}

// canStore reports whether the log's format has a place for a decision on the set that has key.
func (r replica) canStore(key network.Round) bool {
	return !setkey.IsAuction(key) || r.group.GetActiveFormat() >= bidlog.AuctionFormat
}
