package client

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// maxSettlementQueries about one round are in flight at once.
	maxSettlementQueries = 4
	// The round's bid hashes replace the queries of the waiting bids if that is at most hashesPerWaitingBid for each.
	hashesPerWaitingBid = 1024
)

// settlements finds out whether closed rounds hold the bids that were unanswered at their trigger.
//
// In an overload those are all bids in flight, and a query costs a gateway far more than a refusal. With one query
// each, they would keep it overloaded. So many bids of one round share its list of hashes. Its zero value is ready.
type settlements struct {
	mutex  sync.Mutex
	rounds map[settlementKey]*roundSettlement
}

type settlementKey struct {
	auctionIdentity network.Hash
	round           network.Round
}

// roundSettlement exists while a bid of its round waits.
type roundSettlement struct {
	waitingCount atomic.Int64
	queries      *semaphore.Weighted
	// listed is a verified inclusion with all bid hashes. One bid tries to fetch them, and the others query singly until then.
	listed          atomic.Pointer[proof.Inclusion]
	hasTriedListing atomic.Bool
}

func (s *settlements) joinRound(key settlementKey) (joined *roundSettlement, leave func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if joined = s.rounds[key]; joined == nil {
		if s.rounds == nil {
			s.rounds = map[settlementKey]*roundSettlement{}
		}
		joined = &roundSettlement{queries: semaphore.NewWeighted(maxSettlementQueries)}
		s.rounds[key] = joined
	}
	joined.waitingCount.Add(1)
	return joined, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if joined.waitingCount.Add(-1) == 0 {
			delete(s.rounds, key)
		}
	}
}

// settleBid waits for the close of round, and returns whether it holds the bid with bidHash, and its verified root.
func (c bidScope) settleBid(ctx context.Context, round network.Round, bidHash network.Hash) (isIncluded bool, _ proof.BidRoot, _ error) {
	shared, leave := c.settlements.joinRound(settlementKey{c.getAuctionIdentity(), round})
	defer leave()
	if err := shared.queries.Acquire(ctx, 1); err != nil {
		return false, proof.BidRoot{}, context.Cause(ctx)
	}
	defer shared.queries.Release(1)
	if listed := shared.listed.Load(); listed != nil {
		_, isIncluded = slices.BinarySearchFunc(listed.BidHashes, bidHash, func(a, b network.Hash) int { return bytes.Compare(a[:], b[:]) })
		return isIncluded, listed.Root, nil
	}
	isIncluded, inclusion, err := c.fetchInclusion(ctx, round, bidHash, true)
	if err != nil {
		return false, proof.BidRoot{}, err
	}
	count := uint64(shared.waitingCount.Load())
	// The gateways refuse the hashes of a marked round to a client that has not accepted marks.
	isWorthListing := count > 2*maxSettlementQueries && count*hashesPerWaitingBid >= inclusion.Root.BidCount && !inclusion.Root.MayBeIncomplete
	if isWorthListing && !shared.hasTriedListing.Swap(true) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if c.addBidHashes(ctx, inclusion) == nil {
			shared.listed.Store(inclusion)
		}
	}
	return isIncluded, inclusion.Root, nil
}
