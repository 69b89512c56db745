package checker

import (
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

type bidKey struct {
	trader network.Identity
	id     [16]byte
}

// checkSubmissions checks the cutoff and that each refusal was justified.
func (c *checker) checkSubmissions() {
	for index := range c.Bids {
		bid := &c.Bids[index]
		switch seenAt := c.firstObservations[bid.Round].seenAt; {
		case bid.Outcome == OutcomeAcknowledged && seenAt != 0 && seenAt < bid.SentAt:
			c.report("bid_after_key", "bid %x was acknowledged although it was sent %s after the key of round %d was seen", bid.ID, bid.SentAt.Sub(seenAt), bid.Round)
		case bid.Outcome == OutcomeTooLate && bid.AnsweredAt.Add(c.ClockTolerance) < c.GetTriggerTime(bid.Round).Add(-c.CutoffMargin):
			c.report("wrong_refusal", "bid %x was refused as too late before the cutoff of round %d", bid.ID, bid.Round)
		case bid.IsRefusedAsMarked && !c.isMarked(bid.Round, bid.AnsweredAt):
			c.report("wrong_refusal", "bid %x was refused because of a mark, but round %d has none", bid.ID, bid.Round)
		case bid.Outcome == OutcomeRefused, bid.Outcome == OutcomeUnscheduled && !c.mayLackSchedule(bid.AnsweredAt):
			c.report("wrong_refusal", "bid %x for round %d: %s", bid.ID, bid.Round, bid.Error)
		}
	}
}

// mayLackSchedule reports whether the registry could not extend the schedule at some time within ReleaseDeadline before instant.
func (c *checker) mayLackSchedule(instant Instant) bool {
	return slices.ContainsFunc(c.ScheduleOutages, func(outage Outage) bool {
		return outage.Start < instant && instant < outage.End.Add(ReleaseDeadline)
	})
}

// checkOpenings checks that each opening holds exactly what was acknowledged (promise 4).
func (c *checker) checkOpenings() {
	bidsByRound := map[network.Round][]*Bid{}
	traders := map[network.Identity]bool{}
	for index := range c.Bids {
		bid := &c.Bids[index]
		bidsByRound[bid.Round] = append(bidsByRound[bid.Round], bid)
		traders[bid.Trader] = true
	}
	expected, delivered := c.FirstRound, map[network.Round][]*Opening{}
	for index := range c.Openings {
		opening := &c.Openings[index]
		round := opening.Release.Round
		if opening.Live {
			if round != expected {
				c.report("out_of_order", "the exchange received round %d, expected round %d", round, expected)
			}
			expected = round + 1
		}
		mustEqual := func(other *Opening) bool { return !c.mayOpeningsDiffer(other, opening) }
		if !slices.ContainsFunc(c.openings[round], mustEqual) {
			c.openings[round] = append(c.openings[round], opening)
			c.checkOpening(round, opening, bidsByRound[round], traders)
		}
		for _, other := range delivered[round] {
			if mustEqual(other) && !slices.Equal(other.Bids, opening.Bids) {
				c.report("opening_changed", "round %d opened to %d bids and later, at %s, to %d other bids", round, len(other.Bids), opening.Node, len(opening.Bids))
				break
			}
		}
		delivered[round] = append(delivered[round], opening)
	}
	if expected <= c.LastRound {
		c.report("missing_opening", "the exchange never received rounds %d to %d", expected, c.LastRound)
	}
	for round, bids := range bidsByRound {
		if len(c.openings[round]) == 0 {
			c.checkOpening(round, &Opening{}, bids, traders)
		}
	}
}

// mayOpeningsDiffer reports whether two openings of one round are of different generations, and the later one has a mark.
// The stream can deliver the earlier one last.
func (c *checker) mayOpeningsDiffer(first, second *Opening) bool {
	if first.getBidsTime() > second.getBidsTime() {
		first, second = second, first
	}
	return c.mayHaveChanged(first.Release.Round, first.getBidsTime(), second.getBidsTime()) && c.markedOpenings[second]
}

// checkOpening ignores the bids of traders that the history does not know.
func (c *checker) checkOpening(round network.Round, opening *Opening, sent []*Bid, traders map[network.Identity]bool) {
	pending := make(map[bidKey]*Bid, len(sent))
	for _, bid := range sent {
		pending[bidKey{bid.Trader, bid.ID}] = bid
	}
	for _, actual := range opening.Bids {
		key := bidKey{actual.Trader, actual.ID}
		switch bid := pending[key]; {
		case !traders[actual.Trader]:
		case bid == nil:
			c.report("phantom_bid", "round %d holds bid %x, which is a duplicate or was not sent to it", round, actual.ID)
		case bid.Outcome != OutcomeAcknowledged && bid.Outcome != OutcomeUnknown:
			c.report("refused_bid_opened", "round %d holds bid %x, which was refused: %s", round, actual.ID, bid.Error)
		case actual.Invalid || actual.PayloadHash != bid.PayloadHash:
			c.report("wrong_plaintext", "bid %x of round %d did not open to the sealed bytes (invalid: %t)", actual.ID, round, actual.Invalid)
		case c.firstObservations[round].seenAt < bid.SentAt && bid.Outcome == OutcomeUnknown:
			c.report("bid_after_key", "round %d holds bid %x, which was sent after its key was seen", round, actual.ID)
		}
		delete(pending, key)
	}
	for _, bid := range pending {
		if bid.Outcome == OutcomeAcknowledged && (!c.markedOpenings[opening] || !c.mayHaveLostBid(bid, opening.getBidsTime())) {
			c.report("lost_bid", "acknowledged bid %x is not in round %d", bid.ID, round)
		}
	}
}
