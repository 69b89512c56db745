package segment

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The bids of an auction's closing round are a segment like those of a round, whose ID has a key of package setkey.
// It differs only where rounds rely on expiring in order:
//
//   - It is never settled, so its extent stays in the view until ExpireAuction.
//   - It has a file of its own, because it would keep a pack for months.
//   - The ID index omits it, for the same reason. The replicated state has its IDs.

// auctionRemovalDelay outlasts the flush of the state, so that after a crash the stored state does not name a removed file.
const auctionRemovalDelay = 30 * time.Second

// isAuctionIn reports whether key is a set of an auction whose number is in numbers.
func isAuctionIn(numbers roundset.Set, key network.Round) bool {
	return setkey.IsAuction(key) && numbers.Contains(network.Round(setkey.GetNumber(key)))
}

// holdsRound reports whether id has the bids of a round.
func (id ID) holdsRound() bool { return id.Kind == KindBids && !setkey.IsAuction(id.Round) }

// ExpireAuction ends the retention of an auction, all of whose sets with bids must be in keys. Run deletes their files.
func (s *Store) ExpireAuction(number auction.Number, keys []network.Round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.view.ExpiredAuctions = s.view.ExpiredAuctions.Union(roundset.New(network.Round(number), network.Round(number)))
	for _, key := range keys {
		delete(s.view.Extents, GetBidsID(key))
	}
}

// IsAuctionExpired reports whether key is a set of an auction that has expired in the applied state.
func (s *Store) IsAuctionExpired(key network.Round) bool {
	return setkey.IsAuction(key) && isAuctionIn(s.getSegmentView(ID{}).ExpiredAuctions, key)
}

// removableAuctions delays the removal of expired auctions by auctionRemovalDelay.
type removableAuctions struct {
	// numbers has been expired for that long, and observed was at observedAt.
	numbers, observed roundset.Set
	observedAt        time.Time
}

// update takes the applied View.ExpiredAuctions, which a recovery can reduce. It reports whether numbers has changed.
func (r *removableAuctions) update(expired roundset.Set, isDiskFull bool) (hasChanged bool) {
	previous := r.numbers
	if isDiskFull || time.Since(r.observedAt) >= auctionRemovalDelay {
		r.numbers, r.observed, r.observedAt = r.observed, expired, time.Now()
	}
	r.numbers = r.numbers.Intersect(expired)
	return !slices.Equal(r.numbers, previous)
}
