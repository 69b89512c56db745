package session

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxQueryAge is how old the current round may be from which an offset counts. Bids within that time share one query.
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
	// queriedAt is when firstOpenRound arrived.
	queriedAt time.Time
}

// resolveRound returns the round of a bid that is the last of pendingCount unanswered ones.
func (r *roundResolver) resolveRound(ctx context.Context, selector RoundSelector, pendingCount int) (network.Round, error) {
	maxAge := min(maxQueryAge, r.client.GetChain().Genesis.GetPeriod()/4)
	switch {
	case selector.number > 0:
		return selector.number, nil
	case selector.isNext:
		round, err := r.client.FindNextRound(ctx, time.Duration(pendingCount)*delayPerPendingBid)
		if err != nil {
			return 0, err
		}
		r.lastNextRound = max(r.lastNextRound, round)
		return r.lastNextRound, nil
	case time.Since(r.queriedAt) > maxAge:
		round, err := r.client.FindRoundAfter(ctx, 1)
		if err != nil {
			return 0, err
		}
		r.firstOpenRound, r.queriedAt = max(r.firstOpenRound, round), time.Now()
	}
	return r.firstOpenRound + network.Round(selector.offset-1), nil
}
