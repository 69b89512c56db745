package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestReleaseDeadlineOfABacklog(t *testing.T) {
	// Times are seconds, and round n is due at second n/10.
	toInstant := func(seconds float64) Instant { return Instant(seconds * float64(time.Second)) }
	outageUntil := func(end float64) []Outage { return []Outage{{Start: toInstant(0.05), End: toInstant(end)}} }
	releaseAtRate := func(start, roundsPerSecond float64) func(float64) float64 {
		return func(round float64) float64 { return max(round/10, start+round/roundsPerSecond) }
	}
	interrupted := func(resumedAt float64) func(float64) float64 {
		return func(round float64) float64 {
			if round <= 3000 {
				return 600 + round/2001
			}
			return max(round/10, resumedAt+(round-3000)/2001)
		}
	}
	twoOutages := append(outageUntil(600), Outage{Start: toInstant(601.5), End: toInstant(620)})
	for name, test := range map[string]struct {
		outages        []Outage
		getReleaseTime func(round float64) float64
		// firstLateRound is empty if the promise holds.
		firstLateRound string
	}{
		"short backlog within 3 s":        {outageUntil(180), func(round float64) float64 { return max(round/10, 182.99) }, ""},
		"short backlog beyond 3 s":        {outageUntil(60), func(round float64) float64 { return max(round/10, 63.01) }, "round 1 "},
		"ten minutes within 3 s":          {outageUntil(600), releaseAtRate(600, 2001), ""},
		"ten minutes beyond 3 s":          {outageUntil(600), releaseAtRate(600, 1990), "round 5971 "},
		"twenty minutes in proportion":    {outageUntil(1200), releaseAtRate(1200, 2001), ""},
		"long backlog that starts late":   {outageUntil(600), releaseAtRate(603, 10_000), "round 1 "},
		"backlog without an outage":       {nil, releaseAtRate(600, 2001), "round 1 "},
		"interrupted backlog":             {twoOutages, interrupted(620), ""},
		"backlog that resumes late":       {twoOutages, interrupted(623), "round 3001 "},
		"stall after a backlog has ended": {outageUntil(600), func(round float64) float64 { return max(600+round/2001, round/10+3.01*min(max(round-6499, 0), 1)) }, "round 6500 "},
	} {
		t.Run(name, func(t *testing.T) {
			history := &History{Genesis: network.Genesis{Time: time.UnixMilli(100), PeriodMillis: 100}, Outages: test.outages, FirstRound: 1, LastRound: 7000}
			stream := Stream{Timely: true}
			for round := history.FirstRound; round <= history.LastRound; round++ {
				stream.Deliveries = append(stream.Deliveries, Delivery{Release: network.Release{Round: round}, ReceivedAt: toInstant(test.getReleaseTime(float64(round)))})
			}
			history.Streams = append(history.Streams, stream)
			c := &checker{History: history}
			c.checkStreams()
			if test.firstLateRound == "" {
				require.Empty(t, c.violations)
				return
			}
			require.NotEmpty(t, c.violations)
			require.Contains(t, c.violations[0].Detail, test.firstLateRound)
		})
	}
}

func TestEveryRoundOfATenMinuteOutageAtTheDefaultPeriodHasThreeSeconds(t *testing.T) {
	outage := Outage{Start: Instant(time.Second / 2), End: Instant(600 * time.Second)}
	for delay, expectedCount := range map[time.Duration]int{ReleaseDeadline: 0, ReleaseDeadline + time.Millisecond: 600} {
		history := &History{Genesis: network.Genesis{Time: time.UnixMilli(1000), PeriodMillis: 1000}, Outages: []Outage{outage}, FirstRound: 1, LastRound: 600}
		stream := Stream{Timely: true}
		for round := history.FirstRound; round <= history.LastRound; round++ {
			stream.Deliveries = append(stream.Deliveries, Delivery{Release: network.Release{Round: round}, ReceivedAt: outage.End.Add(delay)})
		}
		history.Streams = append(history.Streams, stream)
		c := &checker{History: history}
		c.checkStreams()
		require.Len(t, c.violations, expectedCount, "after %s", delay)
	}
}
