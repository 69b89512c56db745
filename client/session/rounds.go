package session

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxQueryAge is how old the current round may be from which an offset counts. Bids within that time share one query, or its failure.
	maxQueryAge = 50 * time.Millisecond
	// delayPerPendingBid estimates how long a bid waits behind each unanswered one of a burst. See journal/next-round.md.
	delayPerPendingBid = 100 * time.Microsecond
)

// RoundSelector selects a new bid's round, once. The zero value is invalid.
type RoundSelector struct {
	number network.Round
	offset uint64
	isNext bool
}

// SelectRound selects round.
func SelectRound(round network.Round) RoundSelector { return RoundSelector{number: round} }

// SelectRoundAfter selects the result of client.Client.FindRoundAfter. offset must be positive.
func SelectRoundAfter(offset uint64) RoundSelector { return RoundSelector{offset: offset} }

// SelectNextRound selects the first round that the bid can still reach, but never an earlier one than it has selected before.
func SelectNextRound() RoundSelector { return RoundSelector{isNext: true} }

func (s RoundSelector) check(genesis *network.Genesis) error {
	if s.isNext {
		return nil
	}
	return genesis.CheckRound(max(s.number, network.Round(s.offset)))
}

// roundResolver is used in the order of the bids, so that one selector never gives a later bid an earlier round.
type roundResolver struct {
	client                        *client.Client
	lastNextRound, firstOpenRound network.Round
	// queriedAt is when firstOpenRound arrived, and failedAt when queryErr did.
	queriedAt, failedAt time.Time
	queryErr            error
}

// resolveRound returns the round of a bid that is the last of pendingCount unanswered ones.
func (r *roundResolver) resolveRound(ctx context.Context, selector RoundSelector, pendingCount int) (network.Round, error) {
	maxAge := min(maxQueryAge, r.client.GetChain().Genesis.GetPeriod()/4)
	var round network.Round
	var err error
	switch {
	case selector.number > 0:
		return selector.number, nil
	case time.Since(r.failedAt) <= maxAge:
		return 0, r.queryErr
	case selector.isNext:
		if round, err = r.client.FindNextRound(ctx, time.Duration(pendingCount)*delayPerPendingBid); err == nil {
			r.lastNextRound = max(r.lastNextRound, round)
			return r.lastNextRound, nil
		}
	case time.Since(r.queriedAt) > maxAge:
		if round, err = r.client.FindRoundAfter(ctx, 1); err == nil {
			r.firstOpenRound, r.queriedAt = max(r.firstOpenRound, round), time.Now()
		}
	}
	if err == nil {
		return r.firstOpenRound + network.Round(selector.offset-1), nil
	}
	// One caller's cancellation says nothing about the network.
	if ctx.Err() != context.Canceled {
		r.queryErr, r.failedAt = err, time.Now()
	}
	return 0, err
}
