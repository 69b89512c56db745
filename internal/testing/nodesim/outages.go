package nodesim

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// outageLog records when the conditions of promises 3 and 8 did not hold. The maps are keyed by the group's name.
type outageLog struct {
	network, leader     []checker.Outage
	gateways, fullDisks map[string][]checker.Outage
	// lastScheduledRound is the highest that any keyper has reported.
	lastScheduledRound network.Round
}

// updateOutages must follow each change of a machine's state.
func (s *simulation) updateOutages() {
	keypers, registry, log, now := s.cluster.keypers, s.cluster.registry, &s.outages, checker.Now()
	update := func(name string, outages []checker.Outage, isOutage bool, current checker.Outage) []checker.Outage {
		if wasOutage := len(outages) > 0 && outages[len(outages)-1].End == 0; wasOutage != isOutage {
			s.printEvent("  %s: %t", name, isOutage)
		}
		return scenario.UpdateOutages(outages, isOutage, current)
	}
	isOutage := !keypers.hasQuorum((*machine).isUsable) || !registry.hasQuorum((*machine).isUsable) || s.isScheduleExhausted()
	log.network = update("outage of the releases", log.network, isOutage, checker.Outage{
		Start: now, BelowThreshold: keypers.countQuorums((*machine).isRunning) == 0, WithoutRegistry: registry.countQuorums((*machine).isRunning) == 0,
	})
	// After the healing, a missing leader excuses nothing.
	lacksLeader := time.Now().Before(s.healsAt) && len(registry.listMembers().filter((*machine).isLeader).filter((*machine).isUsable)) == 0
	log.leader = scenario.UpdateOutages(log.leader, lacksLeader, checker.Outage{Start: now})
	for _, keyper := range keypers.listMembers() {
		keyper.absences = scenario.UpdateOutages(keyper.absences, !keyper.isUsable(), checker.Outage{Start: now})
	}
	hasFullDisk := func(member *machine) bool { return member.hasFullDisk }
	for _, gateways := range s.cluster.markets {
		name, lacksMajority := gateways.name, !gateways.hasQuorum((*machine).isUsable)
		log.gateways[name] = update("outage of the "+name, log.gateways[name], lacksMajority, checker.Outage{Start: now})
		lacksSpace := lacksMajority && len(gateways.listMembers().filter(hasFullDisk)) > 0
		log.fullDisks[name] = update("no space at the "+name, log.fullDisks[name], lacksSpace, checker.Outage{Start: now})
	}
}

// isScheduleExhausted reports whether the due round is beyond the schedule while the registry has no leader, which promise 3 excludes.
// After the healing, a missing leader excuses nothing.
func (s *simulation) isScheduleExhausted() bool {
	last := &s.outages.lastScheduledRound
	for _, keyper := range s.cluster.keypers.listMembers() {
		*last = max(*last, network.Round(keyper.getStatus().GetLastScheduledRound()))
	}
	return *last > 0 && s.cluster.genesis.GetDueRound(time.Now()) > *last && time.Now().Before(s.healsAt) &&
		len(s.cluster.registry.listMembers().filter((*machine).isLeader)) == 0
}

// backdateAbsence follows the loss of a keyper's disk, which takes with it the attestations that no gateway could store yet.
func (s *simulation) backdateAbsence(keyper *machine) {
	s.updateOutages()
	absence := &keyper.absences[len(keyper.absences)-1]
	for _, outage := range slices.Backward(s.outages.gateways[s.cluster.markets[0].name]) {
		if outage.End == 0 || outage.End.Add(checker.OpeningDeadline) >= absence.Start {
			absence.Start = min(absence.Start, outage.Start)
		}
	}
}
