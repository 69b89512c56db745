package checker

import (
	"fmt"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// ReleaseDeadline is the bound of promise 3.
const ReleaseDeadline = 3 * time.Second

// MaxOpenedAtDelay bounds how late a proof may date its round, also with one wrong registry clock.
const MaxOpenedAtDelay = time.Second

// Violation is one broken promise.
type Violation struct {
	// Check names the rule, such as "early_release".
	Check  string `json:"check"`
	Detail string `json:"detail"`
}

// firstObservation is the first time that any client saw a round's release.
type firstObservation struct {
	release network.Release
	seenAt  Instant
}

type checker struct {
	*History
	firstObservations map[network.Round]firstObservation
	// openedBids holds the first opening of each round.
	openedBids map[network.Round][]OpenedBid

	mutex      sync.Mutex
	violations []Violation
}

// Check returns every violation in history.
func Check(history *History) []Violation {
	c := &checker{History: history, firstObservations: map[network.Round]firstObservation{}, openedBids: map[network.Round][]OpenedBid{}}
	c.checkAssignments()
	c.collectFirstObservations()
	c.checkReleases()
	c.checkQueries()
	c.checkStreams()
	c.checkSubmissions()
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
	return c.violations
}

func (c *checker) report(check, format string, values ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.violations = append(c.violations, Violation{check, fmt.Sprintf(format, values...)})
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
