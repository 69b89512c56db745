package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOpeningDeadline(t *testing.T) {
	// Times are seconds, and round n is due and released at second n.
	toInstant := func(seconds float64) Instant { return Instant(seconds * float64(time.Second)) }
	outage := []Outage{{Start: toInstant(9.5), End: toInstant(40)}}
	openBacklog := func(secondsPerRound float64) func(float64) float64 {
		return func(round float64) float64 {
			if round < 10 {
				return round
			}
			return max(round, 42+(round-10)*secondsPerRound)
		}
	}
	for name, test := range map[string]struct {
		bidCount       int
		gatewayOutages []Outage
		getOpeningTime func(round float64) float64
		// firstLateRound is empty if the promise holds.
		firstLateRound string
	}{
		"own pairings extend the deadline": {5000, nil, func(round float64) float64 { return round + 3.49 }, ""},
		"beyond own pairings":              {5000, nil, func(round float64) float64 { return round + 3.51 }, "round 1 "},
		"collapse":                         {600, nil, func(round float64) float64 { return round * 1.35 }, "round 9 "},
		"growing lag of large rounds":      {50_000, nil, func(round float64) float64 { return round * 1.15 }, "round 54 "},
		"backlog":                          {5000, outage, openBacklog(0.4), ""},
		"backlog without an outage":        {5000, nil, openBacklog(0.4), "round 10 "},
		"backlog that does not drain":      {100, outage, openBacklog(1), "round 12 "},
		"stall after a backlog": {5000, outage, func(round float64) float64 {
			if round >= 50 {
				return max(round, 54)
			}
			return openBacklog(0.01)(round)
		}, "round 50 "},
	} {
		t.Run(name, func(t *testing.T) {
			history := &History{Genesis: network.Genesis{Time: time.Unix(1, 0), PeriodMillis: 1000}, GatewayOutages: test.gatewayOutages}
			c := &checker{History: history, firstObservations: map[network.Round]firstObservation{}}
			bids := make([]OpenedBid, test.bidCount)
			for round := network.Round(1); round <= 70; round++ {
				c.firstObservations[round] = firstObservation{seenAt: history.GetTriggerTime(round)}
				history.Openings = append(history.Openings, Opening{
					Release: network.Release{Round: round}, Live: true, Bids: bids, ReceivedAt: toInstant(test.getOpeningTime(float64(round))),
				})
			}
			c.checkOpeningDeadlines()
			if test.firstLateRound == "" {
				require.Empty(t, c.violations)
				return
			}
			require.NotEmpty(t, c.violations)
			require.Contains(t, c.violations[0].Detail, test.firstLateRound)
		})
	}
}

func TestRoundBehindALargeOneKeepsItsOwnDeadline(t *testing.T) {
	// Round 1 may take 53 s, and the stream delivers round 2 with it.
	for separateDelay, expectedCount := range map[time.Duration]int{0: 1, OpeningDeadline: 0, OpeningDeadline + 1: 1} {
		history := &History{Genesis: network.Genesis{Time: time.Unix(1, 0), PeriodMillis: 1000}}
		c := &checker{History: history, firstObservations: map[network.Round]firstObservation{}}
		for round := network.Round(1); round <= 2; round++ {
			c.firstObservations[round] = firstObservation{seenAt: history.GetTriggerTime(round)}
			history.Openings = append(history.Openings, Opening{Release: network.Release{Round: round}, Live: true, ReceivedAt: history.GetTriggerTime(50)})
		}
		if history.Openings[0].Bids = make([]OpenedBid, 500_000); separateDelay > 0 {
			history.Openings = append(history.Openings, Opening{Release: network.Release{Round: 2}, IsSeparate: true, ReceivedAt: history.GetTriggerTime(2).Add(separateDelay)})
		}
		c.checkOpeningDeadlines()
		require.Len(t, c.violations, expectedCount, "separate opening after %s", separateDelay)
	}
}
