// Package bidtree computes the Merkle trees of closed rounds from the bid log and
// caches the recent ones.
//
// A tree is not part of the replicated state, because computing a large one while
// applying a close would delay acknowledgements.
package bidtree

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/costcache"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The cache holds about 60 MB of trees that nobody reads, and up to three times that while several large rounds are in use.
const (
	maxCachedTrees = 64
	maxCachedBids  = bidlog.MaxRoundBids + 100_000
	maxBusyBids    = 3 * maxCachedBids
)

type entry struct {
	build sync.Once
	tree  *proof.BidTree
	err   error
}

// treeKey keeps a tree of a replaced state from being served for the new one.
type treeKey struct {
	round     network.Round
	loadCount uint64
}

// Cache is safe for concurrent use.
type Cache struct {
	log *bidlog.Log
	// publicBuilds keeps callers without a credential to one build at a time.
	publicBuilds *semaphore.Weighted
	// farRoundCount is added to preparedRoundCount.
	farRoundCount network.Round

	entries costcache.Cache[treeKey, entry]

	mutex        sync.Mutex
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

// WaitHashes waits for the close of round and returns up to count of its sorted bid hashes from index first.
func (c *Cache) WaitHashes(ctx context.Context, round network.Round, first, count uint64) ([]network.Hash, error) {
	tree, err := c.waitTree(ctx, round, true)
	if err != nil {
		return nil, err
	}
	return tree.ListHashes(first, count), nil
}

// waitTree repeats a build that a discard or a replaced state has interrupted, because that may have mixed two sets.
func (c *Cache) waitTree(ctx context.Context, round network.Round, public bool) (*proof.BidTree, error) {
	for {
		loadCount := c.log.GetLoadCount()
		if tree, err := c.waitCachedTree(ctx, round, public); loadCount == c.log.GetLoadCount() {
			return tree, err
		}
	}
}

func (c *Cache) waitCachedTree(ctx context.Context, round network.Round, public bool) (*proof.BidTree, error) {
	if err := errors.Join(c.log.WaitClosed(ctx, round), c.log.GetProgress().CheckRetained(round)); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	c.clearIfStateReplaced()
	key := treeKey{round, c.loadCount}
	c.mutex.Unlock()
	if public && !c.entries.Contains(key) {
		if err := c.publicBuilds.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer c.publicBuilds.Release(1)
	}
	bidCount, err := c.log.ReadBidCount(round)
	if err != nil {
		return nil, err
	}
	var tree *proof.BidTree
	limits := costcache.Limits{Count: maxCachedTrees, IdleSize: maxCachedBids, Size: maxBusyBids}
	c.entries.Use(key, bidCount, bidCount+1, limits, func(cached *entry) {
		cached.build.Do(func() {
			if cached.tree, cached.err = c.buildTree(round); cached.err != nil {
				c.entries.Remove(key)
			}
		})
		tree, err = cached.tree, cached.err
	})
	return tree, err
}

// clearIfStateReplaced requires the mutex.
func (c *Cache) clearIfStateReplaced() {
	if loadCount := c.log.GetLoadCount(); loadCount != c.loadCount {
		c.loadCount = loadCount
		c.entries.Clear()
		clear(c.preparations)
	}
}

func (c *Cache) buildTree(round network.Round) (*proof.BidTree, error) {
	prepared := c.takePreparation(round)
	prepared.mutex.Lock()
	defer prepared.mutex.Unlock()
	if err := c.addNewLeaves(prepared, round); err != nil {
		return nil, err
	}
	return prepared.builder.BuildTree(), nil
}
