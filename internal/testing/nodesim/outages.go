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
	network, leader, schedule, registryAbsences []checker.Outage
	gateways, fullDisks, proofs                 map[string][]checker.Outage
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
	clients, usable := s.cluster.clientHost, s.cluster.machines.filter((*machine).isUsable)
	// A write needs the syncs of a majority of its group, and a confirmation those of one keyper in any threshold.
	writable := usable.filter((*machine).hasTimelyDisk)
	witnesses := &group{rosters: keypers.rosters, quorum: keypers.countTolerated() + 1}
	// After the healing, a missing leader excuses nothing.
	lacksLeader := time.Now().Before(s.healsAt) && !slices.ContainsFunc(selectLeader(registry), func(leader *machine) bool {
		return leader.isUsable() && s.hasConnectedQuorums(leader.host, usable, registry)
	})
	// The schedule reaches an epoch ahead, so an election prolongs an outage of it, but starts none before its last round.
	isExhausted, lackedSchedule := s.isScheduleExhausted(), len(log.schedule) > 0 && log.schedule[len(log.schedule)-1].End == 0
	lacksSchedule := lacksLeader && (isExhausted || lackedSchedule) || !s.hasConnectedQuorums(clients, writable, witnesses, registry)
	log.schedule = scenario.UpdateOutages(log.schedule, lacksSchedule, checker.Outage{Start: now})
	isOutage := !s.hasConnectedQuorums(clients, usable, keypers, registry) || (lacksSchedule && isExhausted)
	log.network = update("outage of the releases", log.network, isOutage, checker.Outage{
		Start: now, BelowThreshold: keypers.countQuorums((*machine).isRunning) == 0, WithoutRegistry: registry.countQuorums((*machine).isRunning) == 0,
	})
	log.leader = scenario.UpdateOutages(log.leader, lacksLeader || !s.hasConnectedQuorums(clients, writable, keypers, registry), checker.Outage{Start: now})
	isRegistryIncomplete := slices.ContainsFunc(registry.listMembers(), func(member *machine) bool {
		return !slices.Contains(writable, member) || slices.ContainsFunc(usable, func(peer *machine) bool { return !s.areConnected(member.host, peer.host) })
	})
	log.registryAbsences = scenario.UpdateOutages(log.registryAbsences, isRegistryIncomplete, checker.Outage{Start: now})
	for _, keyper := range keypers.listMembers() {
		isAbsent := !keyper.isUsable() || !s.hasConnectedQuorums(keyper.host, s.excludeSilentClocks(keyper, usable), keypers, registry)
		keyper.absences = scenario.UpdateOutages(keyper.absences, isAbsent, checker.Outage{Start: now})
	}
	hasFullDisk := func(member *machine) bool { return member.hasFullDisk }
	lacksWitnesses := !s.hasConnectedQuorums(clients, writable, witnesses)
	for _, gateways := range s.cluster.markets {
		candidates := usable.filter(func(member *machine) bool { return member.group != gateways || member.hasTimelyDisk() })
		name, lacksMajority := gateways.name, lacksWitnesses || !s.hasConnectedQuorums(clients, candidates, registry, gateways)
		log.gateways[name] = update("outage of the "+name, log.gateways[name], lacksMajority, checker.Outage{Start: now})
		// The registry relays releases and closes, but no attestations.
		lacksAttestations := !s.hasConnectedQuorums(clients, usable, keypers, s.cluster.markets[0], gateways)
		log.proofs[name] = scenario.UpdateOutages(log.proofs[name], lacksAttestations, checker.Outage{Start: now})
		lacksSpace := lacksMajority && len(gateways.listMembers().filter(hasFullDisk)) > 0
		log.fullDisks[name] = update("no space at the "+name, log.fullDisks[name], lacksSpace, checker.Outage{Start: now})
	}
}

// isScheduleExhausted reports whether the due round is beyond the schedule.
func (s *simulation) isScheduleExhausted() bool {
	last := &s.outages.lastScheduledRound
	for _, keyper := range s.cluster.keypers.listMembers() {
		*last = max(*last, network.Round(keyper.getStatus().GetLastScheduledRound()))
	}
	return *last > 0 && s.cluster.genesis.GetDueRound(time.Now()) > *last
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
