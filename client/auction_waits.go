package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxAuctionPolls bounds a client's long polls for auctions that are not due to be locked. Each takes a connection of every gateway's proxy.
	maxAuctionPolls = 8
	// maxAuctionQueries bounds the concurrent calls of GetAuction, with which each wait for an auction starts.
	// As many again may be repeating a query that a gateway has answered with "unavailable".
	maxAuctionQueries = 32
	// auctionListInterval is how late the other waits see a change. It is far below the ten seconds between a lock and its opening.
	auctionListInterval = time.Second
)

// sharedQuery lets one caller ask while the others wait for its result. Its zero value is ready for use.
type sharedQuery[T any] struct {
	initialize sync.Once
	// querying guards the other fields.
	querying  *semaphore.Weighted
	startedAt time.Time
	result    T
	err       error
}

// fetchResult returns the result of a query that has started after notBefore, or else that of findCached, which may be nil.
func (q *sharedQuery[T]) fetchResult(
	ctx context.Context, notBefore time.Time, findCached func() (T, bool), query func(context.Context) (T, error),
) (result T, err error) {
	q.initialize.Do(func() { q.querying = semaphore.NewWeighted(1) })
	if q.querying.Acquire(ctx, 1) != nil {
		return result, context.Cause(ctx)
	}
	defer q.querying.Release(1)
	if q.startedAt.After(notBefore) {
		return q.result, q.err
	} else if findCached != nil {
		if cached, found := findCached(); found {
			return cached, nil
		}
	}
	startedAt := time.Now()
	// One caller's deadline is no result for the others.
	if result, err = query(ctx); err == nil || !isExpired(ctx) {
		q.startedAt, q.result, q.err = startedAt, result, err
	}
	return result, err
}

// auctionWaits bounds the requests of a client's waits for auctions.
type auctionWaits struct {
	polls, queries, retries *semaphore.Weighted
	// pendingVersions maps the number of each pending auction to its version. It omits one whose key is lost, so that its poll starts and fails.
	pendingVersions sharedQuery[map[uint64]uint64]
}

// waitPollable returns once the caller may start a long poll for a's next version. It calls release after that poll.
// Beyond maxAuctionPolls, that is when a shared list shows a change. A gateway's list is unverified, so it can delay a poll only until the lock is due.
func (a *Auction) waitPollable(ctx context.Context) (release func()) {
	c, waits := a.client, &a.client.auctionWaits
	if waits.polls.TryAcquire(1) {
		return func() { waits.polls.Release(1) }
	}
	ctx, unbind := c.bindContext(ctx)
	defer unbind()
	ctx, cancel := context.WithTimeout(ctx, c.measureTimeUntilDue(ctx, a.ChangeDeadline))
	defer cancel()
	for notBefore := time.Now(); wakeup.Sleep(ctx, auctionListInterval); notBefore = time.Now() {
		if versions, err := waits.pendingVersions.fetchResult(ctx, notBefore, nil, c.fetchPendingVersions); err == nil {
			if version, isPending := versions[a.Number]; !isPending || version > a.Version {
				break
			}
		}
	}
	return func() {}
}

func (c *Client) fetchPendingVersions(ctx context.Context) (map[uint64]uint64, error) {
	listed, err := c.ListAuctions(ctx, true)
	versions := make(map[uint64]uint64, len(listed))
	for _, summary := range listed {
		if !summary.IsKeyLost {
			versions[summary.Number] = summary.Version
		}
	}
	return versions, err
}

// measureTimeUntilDue is estimateTimeUntilDue after a query that shows a slow local clock. Without an answer, that clock counts as correct.
func (c *Client) measureTimeUntilDue(ctx context.Context, round network.Round) time.Duration {
	if c.triggers.estimateTimeUntilDue(c.genesis, round) > 0 {
		ctx, cancel := context.WithTimeout(ctx, firstProgressTimeout)
		defer cancel()
		_ = c.refreshObservation(ctx)
	}
	return c.triggers.estimateTimeUntilDue(c.genesis, round)
}

// WaitClose follows the auction until closingRound is due, or until the auction is locked or cancelled. It returns the last version that it has seen.
func (a *Auction) WaitClose(ctx context.Context, closingRound network.Round) (*Auction, error) {
	if !a.IsPending() {
		return a, nil
	}
	untilClose, cancel := context.WithTimeout(ctx, a.client.measureTimeUntilDue(ctx, closingRound))
	defer cancel()
	for a.IsPending() {
		next, err := a.WaitChange(untilClose)
		if err != nil && isExpired(untilClose) {
			return a, context.Cause(ctx)
		} else if err != nil {
			return nil, err
		}
		a = next
	}
	return a, nil
}
