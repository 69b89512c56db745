package client

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// bidHashCache holds the bid hashes of the last round with an absence, so that many checks of one round fetch them once.
type bidHashCache struct {
	mutex sync.Mutex
	last  *cachedBidHashes
}

type cachedBidHashes struct {
	root     network.Hash
	bidCount uint64
	// fetching guards hashes.
	fetching *semaphore.Weighted
	hashes   []network.Hash
}

func (c *bidHashCache) getEntry(root proof.BidRoot) *cachedBidHashes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last == nil || c.last.root != root.Root || c.last.bidCount != root.BidCount {
		c.last = &cachedBidHashes{root: root.Root, bidCount: root.BidCount, fetching: semaphore.NewWeighted(1)}
	}
	return c.last
}

// completeAbsence adds the bid hashes without which inclusion proves no absence; see proof.ErrUnprovenAbsence.
func (c bidScope) completeAbsence(ctx context.Context, inclusion *proof.Inclusion) error {
	if inclusion.HasAllLeaves() {
		return nil
	}
	cached := c.bidHashes.getEntry(inclusion.Root)
	if err := cached.fetching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer cached.fetching.Release(1)
	if inclusion.BidHashes = cached.hashes; cached.hashes != nil {
		return nil
	}
	err := c.addBidHashes(ctx, inclusion)
	cached.hashes = inclusion.BidHashes
	return err
}
