package release

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A member verifies a backlog's releases last, seconds after the gateways have served them. Its attestation
// therefore states when it had received a release, not when it had verified it. See journal/bugs/late-opened-at-in-a-backlog.md.

// minArrivalAge exempts the rounds that are served soon after their arrival.
const minArrivalAge = 50 * time.Millisecond

// Arrival states that the node had the valid releases of Rounds at Time, and of every earlier round that they wait for.
// From then on it needed no other node to serve them.
type Arrival struct {
	Rounds roundset.Range
	Time   time.Time
}

type recentRelease struct {
	network.Release
	receivedAt time.Time
}

// arrivalState holds the last round that listArrivals has passed, and the time of its Arrival.
type arrivalState struct {
	round network.Round
	time  time.Time
}

// listArrivals outputs the arrivals of the newly served rounds. A round that the node
// has passed over, or whose arrival it does not remember, counts as having arrived now.
func (m *Machine) listArrivals(now time.Time) {
	last := &m.arrivals
	if m.releasedThrough-last.round > backlogWindow {
		*last = arrivalState{m.releasedThrough, now}
	}
	for last.round < m.releasedThrough {
		last.round++
		if release := &m.recent[last.round%backlogWindow]; release.Round != last.round || release.receivedAt.IsZero() {
			last.time = now
		} else if release.receivedAt.After(last.time) {
			last.time = release.receivedAt
		}
		if count := len(m.output.Arrivals); count > 0 && m.output.Arrivals[count-1].Time.Equal(last.time) {
			m.output.Arrivals[count-1].Rounds.Last = last.round
		} else if now.Sub(last.time) >= minArrivalAge {
			m.output.Arrivals = append(m.output.Arrivals, Arrival{roundset.Range{First: last.round, Last: last.round}, last.time})
		}
	}
}
