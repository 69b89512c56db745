package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The bounds of docs/guides/recovery.md on the rounds that a recovery marks.
const (
	// A close or a bid puts the rounds within these times of its own at risk.
	markedTimeBefore = 15 * time.Second
	markedTimeAfter  = 30 * time.Second
	// commitStoreDelay allows for the last closes, which a survivor that has restarted no longer knows to be committed.
	commitStoreDelay = time.Second
)

// checkMarkBounds keeps a recovery from excusing a loss by marking every round.
func (c *checker) checkMarkBounds() {
	unexplained := maps.Clone(c.markedRounds)
	for _, recovery := range c.Recoveries {
		for _, round := range recovery.MarkedRounds {
			unexplained[round] = true
		}
	}
	for _, recovery := range c.Recoveries {
		mayMark := c.newMarkFilter(recovery)
		maps.DeleteFunc(unexplained, func(round network.Round, _ bool) bool { return mayMark(round) })
	}
	if rounds := slices.Sorted(maps.Keys(unexplained)); len(rounds) > 0 {
		c.report("unnecessary_mark", "%d rounds between %d and %d are marked, although no recovery can have lost a bid of them",
			len(rounds), rounds[0], rounds[len(rounds)-1])
	}
}

// checkAuctionMarks allows a mark only on a closing round that a recovery may mark as a round, or that a bid may have reserved before one.
func (c *checker) checkAuctionMarks(auction *Auction) {
	for _, round := range auction.Opening.MarkedRounds {
		if !slices.ContainsFunc(c.Recoveries, func(recovery Recovery) bool {
			return c.newMarkFilter(recovery)(round) || slices.ContainsFunc(auction.Bids, func(bid Bid) bool {
				return bid.Round == round && bid.SentAt < max(recovery.StartedAt, recovery.LeaderAt)
			})
		}) {
			c.report("unnecessary_auction_mark", "closing round %d of auction %s is marked, although no recovery can have lost a bid of it", round, auction.Name)
		}
	}
}

// newMarkFilter returns a function that reports whether recovery may mark a round.
func (c *checker) newMarkFilter(recovery Recovery) func(network.Round) bool {
	var earliest Instant
	if closed := c.findSurvivorClose(recovery); closed > 1 {
		earliest = c.GetTriggerTime(closed - 1).Add(-c.CutoffMargin - commitStoreDelay)
	}
	latest, bidRounds := recovery.LostAt.Add(c.ClockTolerance+c.CutoffMargin+markedTimeAfter), map[network.Round]bool{}
	for _, bid := range c.Bids {
		// A gateway reserves a bid's round also while it has no leader.
		if bid.SentAt < max(recovery.StartedAt, recovery.LeaderAt) {
			bidRounds[bid.Round] = true
		}
	}
	return func(round network.Round) bool {
		due := c.GetTriggerTime(round)
		if due <= latest {
			return due >= earliest
		}
		for bidRound := range bidRounds {
			if offset := due.Sub(c.GetTriggerTime(bidRound)); -markedTimeBefore < offset && offset < markedTimeAfter {
				return true
			}
		}
		return false
	}
}

// mayHaveLostBid reports whether a recovery between the answer to bid and openedAt may have had no copy of it.
// A survivor that has closed a round holds all its bids, also if the round is marked.
func (c *checker) mayHaveLostBid(bid *Bid, openedAt Instant) bool {
	return slices.ContainsFunc(c.Recoveries, func(recovery Recovery) bool {
		return bid.AnsweredAt < recovery.StartedAt && recovery.StartedAt <= openedAt && bid.Round > c.findSurvivorClose(recovery)
	})
}

// findSurvivorClose returns the last round that a survivor has shown to be closed before the loss, or 0.
func (c *checker) findSurvivorClose(recovery Recovery) (closed network.Round) {
	addClose := func(node string, round network.Round, seenAt Instant) {
		if node != "" && seenAt < recovery.LostAt && !slices.Contains(recovery.LostNames, node) {
			closed = max(closed, round)
		}
	}
	for _, opening := range c.Openings {
		addClose(opening.Node, opening.Release.Round, opening.getBidsTime())
	}
	for _, followUp := range c.FollowUps {
		addClose(followUp.Node, followUp.ClosedRound, followUp.AnsweredAt)
	}
	return closed
}
