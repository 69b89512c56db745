package checker

import (
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// collectFirstObservations checks that all clients saw one release per round (promise 2).
func (c *checker) collectFirstObservations() {
	add := func(source string, release network.Release, seenAt Instant) {
		first, seen := c.firstObservations[release.Round]
		if seen && first.release != release {
			c.report("conflicting_release", "round %d: %s returned %+v, another source %+v", release.Round, source, release, first.release)
		}
		if !seen || (seenAt != 0 && seenAt < first.seenAt) {
			c.firstObservations[release.Round] = firstObservation{release, seenAt}
		}
	}
	for _, stream := range c.Streams {
		for _, delivery := range stream.Deliveries {
			add(stream.Name, delivery.Release, delivery.ReceivedAt)
		}
	}
	for _, query := range c.Queries {
		if query.Release != nil {
			add(query.Node, *query.Release, query.AnsweredAt)
		}
	}
	for _, opening := range c.Openings {
		add("the exchange", opening.Release, opening.ReceivedAt)
	}
	for _, proof := range c.Proofs {
		add(proof.Node, proof.Release, 0)
	}
}

// checkReleases checks that each release is genuine and appeared only when it could have.
func (c *checker) checkReleases() {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for round, first := range c.firstObservations {
		group.Go(func() error {
			if assignment := c.findAssignment(round); assignment == nil {
				c.report("invalid_release", "round %d has a release but no assignment", round)
			} else if err := c.verifyRelease(assignment, first.release); err != nil {
				c.report("invalid_release", "round %d: %v", round, err)
			}
			return nil
		})
		if first.seenAt == 0 {
			continue
		}
		due := c.GetTriggerTime(round)
		if early := due.Sub(first.seenAt); early > c.ClockTolerance {
			c.report("early_release", "round %d was seen %s before its trigger time", round, early)
		}
		for _, outage := range c.Outages {
			if outage.BelowThreshold && outage.Start < due && first.seenAt < outage.End {
				c.report("release_below_threshold", "round %d was released while fewer than a threshold of keypers were up", round)
			}
		}
	}
	_ = group.Wait() // No task returns an error.
}

// checkQueries checks that a round that anyone has seen is never denied (promise 2).
func (c *checker) checkQueries() {
	for _, query := range c.Queries {
		first := c.firstObservations[query.Round]
		switch {
		case query.Release != nil && query.Release.Round != query.Round:
			c.report("wrong_round", "%s answered round %d with round %d", query.Node, query.Round, query.Release.Round)
		case query.Release == nil && !query.Retryable && first.seenAt != 0 && first.seenAt < query.SentAt:
			c.report("release_denied", "%s denied round %d after a client had seen it: %s", query.Node, query.Round, query.Error)
		}
	}
}

// getBacklogRoundDuration returns the proportion in which promise 3 lets a backlog take time:
// ReleaseDeadline for the rounds of ten minutes, and at most 1 s for 600 rounds.
func (h *History) getBacklogRoundDuration() time.Duration {
	return min(time.Duration(h.Genesis.PeriodMillis)*time.Millisecond/(10*time.Minute/ReleaseDeadline), time.Second/600)
}

// checkStreams checks order, completeness and the deadline (promise 3).
//
// From an outage's end, a round has ReleaseDeadline or getBacklogRoundDuration for each round up to itself, whichever is longer.
// That includes the rounds that become due behind the backlog, because rounds are released in order.
func (c *checker) checkStreams() {
	backlogRoundDuration := c.getBacklogRoundDuration()
	for _, stream := range c.Streams {
		expected := c.FirstRound
		var backlogEnd Instant
		for _, delivery := range stream.Deliveries {
			round := delivery.Release.Round
			if round != expected {
				c.report("out_of_order", "%s received round %d, expected round %d", stream.Name, round, expected)
			}
			expected = round + 1
			earliest := c.GetEarliestRelease(round)
			// A further outage interrupts a long backlog, whose remaining rounds then count from the end of that one.
			backlogEnd = skipOutages(c.Outages, max(backlogEnd, earliest), backlogRoundDuration).Add(backlogRoundDuration)
			if excess := delivery.ReceivedAt.Sub(max(earliest.Add(ReleaseDeadline), backlogEnd)); stream.Timely && excess > c.ClockTolerance {
				c.report("late_release", "%s received round %d after %s, which is %s late",
					stream.Name, round, delivery.ReceivedAt.Sub(earliest).Round(time.Millisecond), excess.Round(time.Millisecond))
			}
		}
		if (stream.Timely || stream.Final) && expected <= c.LastRound {
			c.report("missing_release", "%s never received rounds %d to %d", stream.Name, expected, c.LastRound)
		}
	}
}
