package releasedriver

import (
	"maps"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// MaxReports is the number of recent rounds that GetReports covers.
	MaxReports = 120
	// earlyReports is the number of rounds above the trigger whose arrivals are kept.
	earlyReports = 8
)

// Arrival is the set of message types that have arrived from one keyper for one round.
// They are unverified.
type Arrival uint8

// The elements of an Arrival. The first two are 1 shifted by the release.Stage.
const (
	ArrivalKeyShare Arrival = 1 << iota
	ArrivalSignatureShare
	ArrivalAttestation
)

// Report describes a recent round as this node saw it.
type Report struct {
	Round      network.Round
	Released   bool
	ReleasedAt time.Time
	// Latency is the time from the node's receipt of the trigger to the verified release.
	Latency  time.Duration
	Arrivals map[network.Identity]Arrival

	// triggeredAt is zero if the trigger came while the node was down.
	triggeredAt time.Time
}

// reportLog is a ring of the reports around the trigger.
type reportLog struct {
	mutex   sync.Mutex
	trigger network.Round
	reports [MaxReports + earlyReports]Report
}

// getReport returns nil for a round outside the ring.
func (l *reportLog) getReport(round network.Round) *Report {
	if round > l.trigger+earlyReports || round+MaxReports <= l.trigger {
		return nil
	}
	report := &l.reports[round%network.Round(len(l.reports))]
	if report.Round != round || report.Arrivals == nil {
		*report = Report{Round: round, Arrivals: map[network.Identity]Arrival{}}
	}
	return report
}

func (l *reportLog) addTrigger(round network.Round, receivedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.trigger
	l.trigger = max(round, previous)
	// The first trigger after a start says nothing about when its round fell due.
	if previous == 0 && round > 1 {
		return
	}
	// After an outage of the registry, one trigger covers many rounds.
	for due := max(previous, round-min(round, MaxReports)) + 1; due <= round; due++ {
		l.getReport(due).triggeredAt = receivedAt
	}
}

func (l *reportLog) addArrival(round network.Round, from network.Identity, arrival Arrival) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if report := l.getReport(round); report != nil {
		report.Arrivals[from] |= arrival
	}
}

// addRelease returns the round's latency if the node saw the round fall due.
func (l *reportLog) addRelease(round network.Round, now time.Time) (latency time.Duration, isLive bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report := l.getReport(round)
	if report == nil || report.Released || report.triggeredAt.IsZero() {
		return 0, false
	}
	report.Released, report.ReleasedAt, report.Latency = true, now, now.Sub(report.triggeredAt)
	return report.Latency, true
}

// GetReports returns the reports of the latest count rounds, up to the trigger,
// in ascending order. It omits the rounds that the node did not see fall due.
func (r *Releaser) GetReports(count int) (reports []Report) {
	r.reports.mutex.Lock()
	defer r.reports.mutex.Unlock()
	trigger := r.reports.trigger
	for round := trigger + 1 - min(trigger, network.Round(min(max(count, 0), MaxReports))); round <= trigger; round++ {
		if report := *r.reports.getReport(round); !report.triggeredAt.IsZero() {
			report.Arrivals = maps.Clone(report.Arrivals)
			reports = append(reports, report)
		}
	}
	return reports
}
