// Package bidtree computes the Merkle trees of closed rounds from the bid log and
// caches the recent ones.
//
// A tree is not part of the replicated state, because computing a large one while
// applying a close would delay acknowledgements.
package bidtree

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The cache holds about 60 MB at most.
const (
	maxCachedTrees = 64
	maxCachedBids  = bidlog.MaxRoundBids + 100_000
)

type entry struct {
	round network.Round
	// bidCount is guarded by the cache's mutex, and is 0 until the tree is built.
	bidCount int
	getTree  func() (*proof.BidTree, error)
}

// Cache is safe for concurrent use.
type Cache struct {
	log *bidlog.Log
	// publicBuilds keeps callers without a credential to one build at a time.
	publicBuilds *semaphore.Weighted

	mutex        sync.Mutex
	entries      []*entry // The most recently used is last.
	preparations map[network.Round]*preparation
	// loadCount is that of the log when entries and preparations were read.
	loadCount uint64
}

// NewCache returns an empty cache of the trees of log.
func NewCache(log *bidlog.Log) *Cache {
	return &Cache{log: log, publicBuilds: semaphore.NewWeighted(1), preparations: map[network.Round]*preparation{}}
}

// WaitBidSet waits for the close of round and returns its bid set, also after its bids have expired.
func (c *Cache) WaitBidSet(ctx context.Context, round network.Round) (proof.BidSet, error) {
	c.prepareUntilClosed(ctx, round)
	return c.waitBidSet(ctx, round, false)
}

// WaitRoot is WaitBidSet for the unsigned root.
func (c *Cache) WaitRoot(ctx context.Context, round network.Round) (proof.BidRoot, error) {
	set, err := c.WaitBidSet(ctx, round)
	return set.GetRoot(), err
}

// WaitPublicRoot is WaitRoot for a caller without a credential.
func (c *Cache) WaitPublicRoot(ctx context.Context, round network.Round) (proof.BidRoot, error) {
	set, err := c.waitBidSet(ctx, round, true)
	return set.GetRoot(), err
}

func (c *Cache) waitBidSet(ctx context.Context, round network.Round, public bool) (proof.BidSet, error) {
	if round > c.log.GetProgress().SettledThrough {
		tree, err := c.waitTree(ctx, round, public)
		if err == nil {
			return tree.ComputeBidSet(round), nil
		}
		if !errors.Is(err, bidlog.ErrExpired) {
			return proof.BidSet{}, err
		}
	}
	return c.log.ReadBidSet(ctx, round)
}

// WaitInclusion waits for the close of round and shows that bidHash is or is not
// in it. The root is unsigned. It fails with bidlog.ErrExpired after the retention.
func (c *Cache) WaitInclusion(ctx context.Context, round network.Round, bidHash network.Hash) (proof.Inclusion, error) {
	tree, err := c.waitTree(ctx, round, true)
	if err != nil {
		return proof.Inclusion{}, err
	}
	return proof.Inclusion{Root: tree.ComputeRoot(round), Leaves: tree.Prove(bidHash)}, nil
}

func (c *Cache) waitTree(ctx context.Context, round network.Round, public bool) (*proof.BidTree, error) {
	if err := errors.Join(c.log.WaitClosed(ctx, round), c.log.GetProgress().CheckRetained(round)); err != nil {
		return nil, err
	}
	if cached := c.findEntry(round, !public); cached != nil {
		return cached.getTree()
	}
	if err := c.publicBuilds.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.publicBuilds.Release(1)
	return c.findEntry(round, true).getTree()
}

// findEntry returns the entry of a closed round, or nil if it has none and create is not set.
func (c *Cache) findEntry(round network.Round, create bool) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clearIfStateReplaced()
	var found *entry
	if index := slices.IndexFunc(c.entries, func(cached *entry) bool { return cached.round == round }); index >= 0 {
		found = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	} else if create {
		found = &entry{round: round}
		found.getTree = sync.OnceValues(func() (*proof.BidTree, error) { return c.buildTree(found) })
	} else {
		return nil
	}
	c.entries = append(c.entries, found)
	return found
}

// clearIfStateReplaced requires the mutex.
func (c *Cache) clearIfStateReplaced() {
	if loadCount := c.log.GetLoadCount(); loadCount != c.loadCount {
		c.entries, c.loadCount = nil, loadCount
		clear(c.preparations)
	}
}

func (c *Cache) buildTree(built *entry) (*proof.BidTree, error) {
	prepared := c.takePreparation(built.round)
	prepared.mutex.Lock()
	defer prepared.mutex.Unlock()
	err := c.addNewLeaves(prepared, built.round)
	c.recordBuild(built, prepared.builder.GetCount(), err)
	if err != nil {
		return nil, err
	}
	return prepared.builder.BuildTree(), nil
}

// recordBuild forgets a failed entry, and evicts the least recently used ones beyond the limits.
func (c *Cache) recordBuild(built *entry, bidCount int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	built.bidCount = bidCount
	c.entries = slices.DeleteFunc(c.entries, func(cached *entry) bool { return cached == built && err != nil })
	total := 0
	for index, cached := range slices.Backward(c.entries) {
		if total += cached.bidCount; total > maxCachedBids || len(c.entries)-index > maxCachedTrees {
			c.entries = slices.Delete(c.entries, 0, index+1)
			return
		}
	}
}
