package release

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A member verifies a backlog's releases last, seconds after the gateways have served them. Its attestation
// therefore states when it had received a release and a gateway had reported serving it, not when it had verified it.
// A lying gateway can move that time no earlier than the arrival, when it could have served the release. See journal/bugs/late-opened-at-in-a-backlog.md.

// minArrivalAge exempts the rounds that are served soon after their arrival.
const minArrivalAge = 50 * time.Millisecond

// A gateway reports its progress through a backlog once per reportInterval. Those of named markets can be hundreds, and so take marketReportInterval.
const (
	reportInterval       = 150 * time.Millisecond
	marketReportInterval = 400 * time.Millisecond
)

// Arrival states that the node had the valid releases of Rounds at Time, and of every earlier round that they wait for.
// By then a gateway had also reported that it serves them.
type Arrival struct {
	Rounds roundset.Range
	Time   time.Time
}

type recentRelease struct {
	network.Release
	receivedAt time.Time
}

// servingReport states that a gateway served every round up to last before receivedAt.
type servingReport struct {
	last       network.Round
	receivedAt time.Time
}

type arrivalState struct {
	// round is the last that listArrivals has passed, and time that of its Arrival.
	round network.Round
	time  time.Time
	// reports ascend in both fields.
	reports []servingReport

	// At a gateway, needsReport is set once a round of a backlog has finished since reportedAt.
	needsReport bool
	reportedAt  time.Time
}

// recordServingReport learns from the ranges of a gateway, which serves every round before its first hole.
func (m *Machine) recordServingReport(now time.Time, sender *peer) {
	a := &m.arrivals
	if sender.isKeyper || len(m.scheduled) == 0 || len(a.reports) == backlogWindow {
		return
	}
	first := max(m.scheduled[0].First, m.erasedThrough+1)
	held := sender.advertised.Intersect(roundset.New(first, m.trigger))
	if len(held) == 0 || held[0].First != first || held[0].Last <= m.releasedThrough || !m.isAnyGateway(sender.identity) {
		return
	}
	if len(a.reports) == 0 || held[0].Last > a.reports[len(a.reports)-1].last {
		a.reports, m.output.HasUnverifiedReleases = append(a.reports, servingReport{held[0].Last, now}), true
	}
}

func (m *Machine) isAnyGateway(node network.Identity) bool {
	return m.config.IsGateway(node) || m.config.IsInNamedMarket(node)
}

// reportServedRounds sends the keypers a gateway's ranges sooner than its heartbeats would.
func (m *Machine) reportServedRounds(now time.Time) {
	a, interval := &m.arrivals, reportInterval
	if a.needsReport && m.config.IsInNamedMarket(m.config.Self) {
		interval = marketReportInterval
	}
	if !a.needsReport || !m.isDue(now, a.reportedAt.Add(interval)) {
		return
	}
	a.needsReport, a.reportedAt = false, now
	if m.config.IsLocks || !m.isAnyGateway(m.config.Self) {
		return
	}
	for _, target := range m.peers {
		if target.isKeyper && target.connected {
			target.getOutbox()
		}
	}
}

// listArrivals outputs the arrivals of the newly served rounds. A round that the node has passed
// over, whose arrival it does not remember, or that no gateway has reported, counts as having arrived now.
func (m *Machine) listArrivals(now time.Time) {
	last := &m.arrivals
	if m.releasedThrough-last.round > backlogWindow {
		last.round, last.time = m.releasedThrough, now
	}
	for last.round < m.releasedThrough {
		last.round++
		for len(last.reports) > 0 && last.reports[0].last < last.round {
			last.reports = last.reports[1:]
		}
		if release := &m.recent[last.round%backlogWindow]; release.Round != last.round || release.receivedAt.IsZero() || len(last.reports) == 0 {
			last.time = now
		} else {
			last.time = slices.MaxFunc([]time.Time{last.time, release.receivedAt, last.reports[0].receivedAt}, time.Time.Compare)
		}
		if count := len(m.output.Arrivals); count > 0 && m.output.Arrivals[count-1].Time.Equal(last.time) {
			m.output.Arrivals[count-1].Rounds.Last = last.round
		} else if now.Sub(last.time) >= minArrivalAge {
			m.output.Arrivals = append(m.output.Arrivals, Arrival{roundset.Range{First: last.round, Last: last.round}, last.time})
		}
	}
}
