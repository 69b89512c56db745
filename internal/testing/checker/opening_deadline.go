package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// OpeningDeadline is the bound of promise 8, without the time of a round's own pairings and bytes.
	OpeningDeadline = 3 * time.Second
	// These two rates define that time: about one core with AVX-512, and a link of 100 Mbit/s.
	pairingDuration = 100 * time.Microsecond
	byteDuration    = 80 * time.Nanosecond
)

// checkOpeningDeadlines checks that each released round opened in time (promise 8).
//
// The stream delivers rounds in order, so none of its deadlines precedes that of the previous round. Outside a
// backlog, a round must also meet its own deadline, on the stream or separately. The times of pairings and
// bytes add up only within a backlog. Otherwise a network that falls further behind with every round would pass.
func (c *checker) checkOpeningDeadlines() {
	outages := listOpeningOutages(c.History)
	separateTimes := map[network.Round]Instant{}
	for _, opening := range c.Openings {
		if opening.IsSeparate {
			separateTimes[opening.Release.Round] = opening.ReceivedAt
		}
	}
	var liveDeadline, backlogDeadline, backlogEnd Instant
	for _, opening := range c.Openings {
		if !opening.Live {
			continue
		}
		round := opening.Release.Round
		due, releasedAt := c.GetTriggerTime(round), c.firstObservations[round].seenAt
		workDuration := time.Duration(len(opening.Bids))*pairingDuration + time.Duration(opening.ByteCount)*byteDuration
		start := skipOutages(outages, releasedAt, OpeningDeadline+workDuration)
		ownDeadline := start.Add(OpeningDeadline + workDuration)
		liveDeadline = max(liveDeadline, ownDeadline)
		if isInBacklog := skipOutages(outages, due, OpeningDeadline) > due || start < backlogEnd; isInBacklog {
			backlogDeadline, backlogEnd = max(backlogDeadline, start.Add(OpeningDeadline)).Add(workDuration), opening.ReceivedAt
		} else {
			backlogDeadline = 0
		}
		excess := opening.ReceivedAt.Sub(max(liveDeadline, backlogDeadline))
		if backlogDeadline == 0 {
			excess = max(excess, min(opening.ReceivedAt, cmp.Or(separateTimes[round], opening.ReceivedAt)).Sub(ownDeadline))
		}
		if excess > 0 {
			c.report("late_opening", "round %d with %d bids opened %s after its release, which is %s late",
				round, len(opening.Bids), opening.ReceivedAt.Sub(releasedAt).Round(time.Millisecond), excess.Round(time.Millisecond))
		}
	}
}

// listOpeningOutages returns when the conditions of promise 8 did not hold in any of markets, in order of the starts.
func listOpeningOutages(markets ...*History) (outages []Outage) {
	for _, market := range markets {
		outages = slices.Concat(outages, market.Outages, market.GatewayOutages, market.listRecoveryOutages())
	}
	return sortOutages(outages)
}

func sortOutages(outages []Outage) []Outage {
	slices.SortFunc(outages, func(first, second Outage) int { return cmp.Compare(first.Start, second.Start) })
	return outages
}
