package checker

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// ReleaseDeadline is the bound of promise 3.
const ReleaseDeadline = 3 * time.Second

// MaxOpenedAtDelay bounds how late a proof may date its round, also with one wrong registry clock.
const MaxOpenedAtDelay = time.Second

// maxFreeSpaceDelay bounds how long after space was freed a refusal for disk space may still arrive.
const maxFreeSpaceDelay = 3 * time.Second

// Violation is one broken promise.
type Violation struct {
	// Check names the rule, such as "early_release".
	Check  string `json:"check"`
	Detail string `json:"detail"`
	// Market is empty for the default market.
	Market string `json:"market,omitempty"`
}

// firstObservation is the first time that any client saw a round's release.
type firstObservation struct {
	release network.Release
	seenAt  Instant
}

type checker struct {
	*History
	firstObservations map[network.Round]firstObservation
	// defaultMarket is nil if the run has no record of it.
	defaultMarket *History
	// openings holds the first opening of each round, and the first after each recovery that has marked it.
	openings map[network.Round][]*Opening
	// markedRounds have a valid mark in any answer. markedOpenings have one for their own bids.
	markedRounds   map[network.Round]bool
	markedOpenings map[*Opening]bool

	mutex      sync.Mutex
	violations []Violation
}

// Check returns every violation in the histories of one run's markets.
func Check(histories ...*History) (violations []Violation) {
	// All markets share each round's key, so what a client of one has seen counts in every other.
	observations := map[network.Round]firstObservation{}
	var checkers []*checker
	for _, history := range histories {
		c := &checker{History: history, firstObservations: observations, openings: map[network.Round][]*Opening{}}
		c.markedRounds, c.markedOpenings = map[network.Round]bool{}, map[*Opening]bool{}
		if index := slices.IndexFunc(histories, func(other *History) bool { return other.Market == "" }); index >= 0 {
			c.defaultMarket = histories[index]
		}
		c.assignOpeningGenerations()
		c.collectFirstObservations()
		checkers = append(checkers, c)
	}
	var checks sync.WaitGroup
	for _, c := range checkers {
		checks.Go(c.checkMarket)
	}
	checks.Wait()
	for _, c := range checkers {
		violations = append(violations, c.violations...)
	}
	return violations
}

func (c *checker) checkMarket() {
	c.checkAssignments()
	c.checkReleases()
	c.checkQueries()
	c.checkStreams()
	c.collectMarks()
	c.checkSubmissions()
	c.checkMarkBounds()
	c.checkOpenings()
	c.checkOpeningDeadlines()
	c.checkFollowUps()
	c.checkProofs()
	c.checkAnchors()
	if c.InvalidShareCount > 0 {
		c.report("invalid_share", "nodes found %d invalid shares, although no keyper lied", c.InvalidShareCount)
	}
	for _, crash := range c.Crashes {
		c.report("crash", "%s", crash)
	}
}

func (c *checker) report(check, format string, values ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.violations = append(c.violations, Violation{check, fmt.Sprintf(format, values...), c.Market})
}

func (c *checker) findAssignment(round network.Round) *Assignment {
	for index := range c.Assignments {
		if assignment := &c.Assignments[index]; assignment.FirstRound <= round && round <= assignment.LastRound {
			return assignment
		}
	}
	return nil
}

func (c *checker) checkAssignments() {
	for index, first := range c.Assignments {
		for _, second := range c.Assignments[:index] {
			overlaps := first.FirstRound <= second.LastRound && second.FirstRound <= first.LastRound
			if overlaps && (first.Epoch != second.Epoch || first.PublicKey != second.PublicKey) {
				c.report("assignment_changed", "round %d is assigned to epoch %d with key %s and to epoch %d with key %s",
					max(first.FirstRound, second.FirstRound), first.Epoch, first.PublicKey, second.Epoch, second.PublicKey)
			}
		}
	}
}
