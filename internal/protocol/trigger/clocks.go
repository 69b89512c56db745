package trigger

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// ClockQueryTimeout is how long a query waits for the answers that would expose a wrong clock.
	ClockQueryTimeout = 2 * time.Second
	// clockSkew is the difference between two correct clocks that a query does not wait to resolve.
	clockSkew = 5 * time.Millisecond
)

// ClockQuery collects the raw clocks of the registry nodes, for a node that cannot trust its own.
//
// The clocks must be raw: one slow peer can hold back the agreed time of a correct
// node, and with it that node's ticks and probe answers.
type ClockQuery struct {
	roster *network.Roster
	// samples has at most one sample per node, in ascending order of Wall.
	samples  []Sample
	answered map[network.Identity]bool
}

// NewClockQuery returns a query of the registry nodes of roster. The caller sends the requests afterwards.
func NewClockQuery(roster *network.Roster) *ClockQuery {
	return &ClockQuery{roster: roster, answered: map[network.Identity]bool{}}
}

// AddSample records the first answer of node. An answer under a later roster version does not
// count, because the clocks of removed nodes need no longer be correct.
func (q *ClockQuery) AddSample(node network.Identity, sample Sample) {
	if q.answered[node] || !isRegistry(q.roster, node) || sample.RosterVersion > q.roster.Version {
		return
	}
	q.answered[node], q.samples = true, append(q.samples, sample)
	slices.SortStableFunc(q.samples, func(a, b Sample) int { return a.Wall.Compare(b.Wall) })
}

// countWrongClocks returns the largest number of wrong clocks that the registry tolerates.
func (q *ClockQuery) countWrongClocks() int {
	return len(q.roster.Registries) - q.roster.GetRegistryMajority()
}

// GetUpperBound returns a time that is not before the true time at which the query started.
// ok is false while all answers could be wrong.
//
// With f wrong clocks, the f+1 lowest answers include a correct one. The bound is the highest of
// them, so each further answer can only lower it.
func (q *ClockQuery) GetUpperBound() (bound time.Time, ok bool) {
	if len(q.samples) <= q.countWrongClocks() {
		return time.Time{}, false
	}
	return q.samples[q.countWrongClocks()].Wall, true
}

// IsConfirmed reports whether a correct clock is within the query's duration of the upper bound.
// Until then the bound may be that of a fast clock, and further answers are worth waiting for.
func (q *ClockQuery) IsConfirmed() bool {
	_, ok := q.GetUpperBound()
	return ok && q.includesCorrectClock(func(sample Sample) bool { return sample.mayReach(q.samples[q.countWrongClocks()]) })
}

// FindNearestSample returns the most precise of the answers that agree with a correct clock.
func (q *ClockQuery) FindNearestSample() (nearest Sample, found bool) {
	for _, candidate := range q.samples {
		agrees := func(other Sample) bool { return other.mayReach(candidate) && candidate.mayReach(other) }
		if q.includesCorrectClock(agrees) && (!found || candidate.GetRoundTrip() < nearest.GetRoundTrip()) {
			nearest, found = candidate, true
		}
	}
	return nearest, found
}

// includesCorrectClock reports whether more answers match than can be wrong.
func (q *ClockQuery) includesCorrectClock(matches func(Sample) bool) bool {
	closeCount := 0
	for _, sample := range q.samples {
		if matches(sample) {
			closeCount++
		}
	}
	return closeCount > q.countWrongClocks()
}
