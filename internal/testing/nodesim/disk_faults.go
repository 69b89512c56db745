package nodesim

import (
	"fmt"
	"time"
)

// maxTimelySyncDelay is the bound in docs/design/testing.md for what cannot happen without a sync: a commit or a confirmation.
const maxTimelySyncDelay = 250 * time.Millisecond

// maxStartSyncDelay is the bound for a start, which takes many syncs in a row.
const maxStartSyncDelay = maxHealthySyncDelay + 30*time.Millisecond

func (m *machine) hasTimelyDisk() bool { return m.slowDiskCount == 0 }

func (s *simulation) slowDisks(current *step) {
	s.delaySyncs(current, s.drawTargets(current), drawDuration(current.random, 10*time.Millisecond, 5*time.Second))
}

func (s *simulation) delaySyncs(current *step, targets machines, delay time.Duration) {
	addDelay := func(increment time.Duration) {
		for _, member := range targets {
			member.syncDelay += increment
			member.disk.SetSyncDelay(member.syncDelay)
		}
	}
	addDelay(delay)
	for _, member := range targets.filter(func(member *machine) bool { return member.syncDelay > maxTimelySyncDelay }) {
		member.slowDiskCount++
		defer func() {
			member.slowDiskCount--
			s.updateOutages()
		}()
	}
	s.holdFault(current, fmt.Sprintf("sync delay of %s at %s", delay, targets), nil)
	// The fault lasts until the syncs in progress have ended.
	var longestDelay time.Duration
	for _, member := range targets {
		longestDelay = max(longestDelay, member.syncDelay)
	}
	addDelay(-delay)
	time.Sleep(longestDelay)
}

func (s *simulation) fillDisks(current *step) {
	targets := s.drawTargets(current).filter(func(member *machine) bool { return !member.hasFullDisk })
	if len(targets) == 0 {
		return
	}
	setFull := func(isFull bool) {
		for _, member := range targets {
			member.hasFullDisk = isFull
			member.disk.SetFull(isFull)
		}
	}
	setFull(true)
	s.holdFault(current, fmt.Sprintf("full disk at %s", targets), targets)
	setFull(false)
	s.updateOutages()
}
