package session

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// placement gives a new bid its round and its order. That may need a query, so Submit only queues it, and each bid's timeout runs from its own call.
type placement struct {
	ctx          context.Context
	selector     RoundSelector
	number       uint64
	pendingCount int
	queuedAt     time.Time
	// appended is closed once the bid and its predecessors have their positions in the journal.
	appended chan struct{}

	// placed is closed after the fields below are set.
	placed   chan struct{}
	round    network.Round
	err      error
	position *client.Position
	// predecessors has the appended channels, or nil, of the bids that the journal must hold before this one.
	predecessors [2]chan struct{}
}

// placeBids serves s.placements in order, until that is closed.
//
// A bid that the journal lacks after a crash gets a number above its successors'. So a bid is journaled after the earlier ones of
// its round, and after all whose round a repeated call may select anew. A slow seal for another round number does not delay it.
func (s *Session) placeBids(rounds roundResolver) {
	var lastRelative chan struct{}
	closingRounds := closingRoundResolver{auction: s.auction}
	lastOfRound, sweepCount := map[network.Round]chan struct{}{}, MaxPendingBids
	for p := range s.placements {
		if p.err = context.Cause(p.ctx); p.err == nil {
			// The check is first, so that it does not use up the time until the next round's cutoff.
			p.err = s.checkJournal(p.ctx)
		}
		if p.round = p.selector.number; p.err == nil && s.auction != nil {
			p.round, p.err = closingRounds.resolveRound(p.ctx, p.queuedAt)
		} else if p.err == nil {
			p.round, p.err = rounds.resolveRound(p.ctx, p.selector, p.pendingCount)
		}
		p.position, p.predecessors = s.sequence.ReservePosition(p.round, p.number), [2]chan struct{}{lastRelative, lastOfRound[p.round]}
		if lastOfRound[p.round] = p.appended; p.selector.number == 0 {
			lastRelative = p.appended
		}
		if len(lastOfRound) > sweepCount {
			maps.DeleteFunc(lastOfRound, func(_ network.Round, appended chan struct{}) bool { return isClosed(appended) })
			sweepCount = len(lastOfRound) + MaxPendingBids
		}
		close(p.placed)
	}
}

// closingRoundResolver lets queued bids share one result. For a halted or closed auction, each call of FindClosingRound is a round trip.
type closingRoundResolver struct {
	auction *client.Auction
	// startedAt is that of the latest call that has returned a round or a refusal.
	startedAt time.Time
	round     network.Round
	refusal   error
}

// resolveRound returns the result of a call that has started after queuedAt, and so shows every change that was acknowledged before the bid.
func (r *closingRoundResolver) resolveRound(ctx context.Context, queuedAt time.Time) (network.Round, error) {
	if r.startedAt.After(queuedAt) {
		return r.round, r.refusal
	}
	startedAt := time.Now()
	round, err := r.auction.FindClosingRound(ctx)
	if _, isRefusal := errors.AsType[*client.RefusalError](err); err == nil || isRefusal && ctx.Err() == nil {
		r.startedAt, r.round, r.refusal = startedAt, round, err
	}
	return round, err
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// waitForPredecessors follows placed.
func (p *placement) waitForPredecessors() {
	for _, appended := range p.predecessors {
		if appended != nil {
			<-appended
		}
	}
}
