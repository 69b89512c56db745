package anchoring

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundlimit"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	coverageInterval = time.Second
	// These counts apply at a period of 1 s, and grow with the rate of rounds.
	coverageRoundCount = 60
	// Anchoring is failing while failureCount of the last failureRoundCount rounds have no anchor.
	// An election costs fewer, and needs no operator.
	failureCount      = 3
	failureRoundCount = 10
)

// nodeActivity finds the registry nodes that are connected but omit one kind of message. It compares them with each other,
// because none sends it while no bid set is offered. It is safe for concurrent use.
type nodeActivity struct {
	mutex sync.Mutex
	// roundCount counts the rises of highestRound, and lastCounts has its value at each node's last message.
	highestRound network.Round
	roundCount   int
	lastCounts   map[network.Identity]int
}

func (a *nodeActivity) recordMessage(sender network.Identity, round network.Round) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if round > a.highestRound {
		a.highestRound, a.roundCount = round, a.roundCount+1
	}
	a.lastCounts[sender] = a.roundCount
}

// countMissedRounds returns how many rounds other nodes have reported since the last message of sender.
func (a *nodeActivity) countMissedRounds(sender network.Identity) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if _, isKnown := a.lastCounts[sender]; !isKnown {
		a.lastCounts[sender] = a.roundCount // A new member has missed none of the earlier rounds.
	}
	return a.roundCount - a.lastCounts[sender]
}

// coverageMonitor reports how many recent rounds were anchored.
type coverageMonitor struct {
	service *Service
	// latest is nil while anchors are off or no round is scheduled.
	latest atomic.Pointer[tuvalov1.AnchorStatus]
	// firstRound is the first one that was still open when this gateway had a trigger and a margin.
	firstRound network.Round
}

func registerCoverageMonitor(service *Service) {
	monitor := &coverageMonitor{service: service}
	service.runtime.Go("anchor coverage", func(ctx context.Context) error {
		for wakeup.Sleep(ctx, coverageInterval) {
			monitor.latest.Store(monitor.measureCoverage())
		}
		return nil
	})
	service.runtime.OnStatus(func(status *tuvalov1.NodeStatus) {
		status.Anchors = monitor.latest.Load()
		if cause := status.GetAnchors().GetFailureCause(); cause != "" {
			status.Warnings = append(status.Warnings, "rounds are not being anchored: "+cause)
		}
	})
	promauto.With(service.runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_gateway_spare_anchor_signers", Help: "Reachable registry nodes that countersign and sync, minus the number that an anchor needs.",
	}, func() float64 {
		signerCount, threshold := monitor.countSigners()
		if threshold == 0 {
			return math.NaN()
		}
		return float64(signerCount - threshold)
	})
}

// countSigners returns a threshold of 0 if the next round is not scheduled.
func (m *coverageMonitor) countSigners() (signerCount, threshold int) {
	firstScheduled, _ := m.service.follower.GetScheduledRange()
	entry, err := m.service.follower.GetEntry(max(m.service.getTriggeredRound()+1, firstScheduled))
	if err != nil {
		return 0, 0
	}
	maxMissedCount := roundlimit.Scale(failureCount, m.service.runtime.Chain.Genesis.GetPeriod())
	for _, member := range entry.Epoch.Roster.Registries {
		missedCount := max(m.service.collectors.signers.countMissedRounds(member.Identity), m.service.collectors.holders.countMissedRounds(member.Identity))
		if m.service.runtime.Mesh.IsConnected(member.Identity) && missedCount <= maxMissedCount {
			signerCount++
		}
	}
	return signerCount, proof.GetAnchorThreshold(entry.Epoch.Roster)
}

func (m *coverageMonitor) measureCoverage() *tuvalov1.AnchorStatus {
	triggered, progress := m.service.getTriggeredRound(), m.service.log.GetProgress()
	signerCount, threshold := m.countSigners()
	if progress.Cutoff.Margin == 0 || triggered == 0 || threshold == 0 {
		m.firstRound = 0
		return nil
	}
	if m.firstRound == 0 {
		firstScheduled, _ := m.service.follower.GetScheduledRange()
		m.firstRound = max(max(triggered, progress.ClosedThrough)+1, firstScheduled)
	}
	// The triggered round is left out, because its countersignatures may be in transit.
	period := m.service.runtime.Chain.Genesis.GetPeriod()
	first := max(m.firstRound, triggered-min(triggered, roundlimit.Scale[network.Round](coverageRoundCount, period)))
	return summarizeCoverage(m.listAnchored(first, triggered), period, signerCount, threshold)
}

// listAnchored tells for each round from first to before end whether it has an anchor.
func (m *coverageMonitor) listAnchored(first, end network.Round) (isAnchored []bool) {
	for round := first; round < end; round++ {
		isAnchored = append(isAnchored, m.service.decisions.find(round).Anchor != nil)
	}
	if !slices.Contains(isAnchored, false) {
		return isAnchored
	}
	// Another gateway may have assembled and stored the others. The store reports its own failures.
	if stored, err := m.service.readWithoutRepair(first, len(isAnchored)); err == nil {
		for index := range stored {
			isAnchored[index] = isAnchored[index] || stored[index].Anchor != nil
		}
	}
	return isAnchored
}

func summarizeCoverage(isAnchored []bool, period time.Duration, signerCount, threshold int) *tuvalov1.AnchorStatus {
	status := &tuvalov1.AnchorStatus{RoundCount: uint32(len(isAnchored)), SignerCount: uint32(signerCount), Threshold: uint32(threshold)}
	recentCount, missingCount := min(len(isAnchored), roundlimit.Scale(failureRoundCount, period)), 0
	for index, hasAnchor := range isAnchored {
		if hasAnchor {
			status.AnchoredCount++
		} else if index >= len(isAnchored)-recentCount {
			missingCount++
		}
	}
	if signerCount < threshold {
		status.FailureCause = fmt.Sprintf("an anchor needs %d registry nodes, and %d are reachable, sign and sync", threshold, signerCount)
	} else if missingCount >= roundlimit.Scale(failureCount, period) {
		status.FailureCause = fmt.Sprintf("%d of the last %d rounds have no anchor", missingCount, recentCount)
	}
	return status
}
