package simulation

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// fault is one kind of disturbance. It acts on targets, none of which is healed.
type fault struct {
	name   string
	inject func(s *simulation, targets []*node)
}

// listFaults returns every kind. The operators' actions are among them.
func listFaults() []fault {
	return []fault{
		{"power loss", func(s *simulation, targets []*node) { s.restartNodes(targets, func(*node) {}) }},
		{"wipe", func(s *simulation, targets []*node) { s.restartNodes(targets, func(n *node) { n.restoreDisk(disk{}) }) }},
		{"stale restore", func(s *simulation, targets []*node) {
			s.restartNodes(targets, func(n *node) { n.restoreDisk(n.backup) })
		}},
		{"pause", (*simulation).pauseNodes},
		{"partition", (*simulation).partitionNodes},
		{"bad links", (*simulation).degradeLinks},
		{"slow disk", (*simulation).slowDisks},
		{"clock step", (*simulation).stepClocks},
		{"trigger relay and replay", (*simulation).replayTriggers},
		{"operator action", (*simulation).runOperatorAction},
	}
}

// selectFaultyNodes chooses the liars, the wrong clocks and the run's kinds of
// fault. A run has only some kinds, so that none always masks another.
func (s *simulation) selectFaultyNodes() {
	strategy := s.sampleByzantineFaults()
	keypers := s.shuffleNodes(s.keypers)
	for _, n := range keypers[s.plan.LiarCount:][:s.plan.AbsentCount] {
		n.staysDown, strategy.isVictim = true, func(member *node) bool { return !member.isUp }
	}
	for _, n := range keypers[:s.plan.LiarCount] {
		n.setByzantineFaults(strategy)
		s.checker.wasByzantine[n] = true
	}
	for _, n := range s.shuffleNodes(s.registries)[:s.plan.RegistryCount/2] {
		n.mayHaveWrongClock, n.countersignsAnything = true, true
	}
	for _, n := range s.keypers {
		n.dkgStepDelay = sampleElement(s.random, 0, 0, 0, 0, 30*time.Millisecond, 300*time.Millisecond)
	}
	if s.plan.HasSlowReviewer {
		keypers[s.plan.LiarCount].makeSlowReviewer(strategy)
	}
	for len(s.faults) < 2 {
		s.faults = slices.DeleteFunc(listFaults(), func(fault) bool { return s.sampleBernoulli(0.4) })
	}
	s.meanFaultGap = sampleElement(s.random, 200*time.Millisecond, 500*time.Millisecond, 1200*time.Millisecond)
}

// scheduleFault injects faults until the run ends.
func (s *simulation) scheduleFault() {
	delay := s.sampleDuration(0, 2*s.meanFaultGap)
	if s.sampleBernoulli(0.3) {
		// A fault in the middle of a release leaves the nodes with different parts of it.
		next := s.genesis.GetTriggerTime(s.genesis.GetDueRound(s.getNow()) + 1)
		delay = next.Sub(s.getNow()) + s.sampleDuration(0, 3*s.plan.MaxDelay+8*time.Millisecond)
	}
	s.cluster.Schedule(delay, func() {
		for _, n := range s.nodes {
			if s.sampleBernoulli(0.1) {
				n.backup = n.disk.clone()
			}
		}
		candidates := sampleElement(s.random, s.keypers, s.keypers, s.keypers, s.registries, s.gateways, s.nodes)
		candidates = s.shuffleNodes(filterNodes(candidates, func(n *node) bool { return !n.isHealed && !n.isSpare }))
		count := sampleElement(s.random, 1, 1, 1+len(candidates)/4, 1+len(candidates)/3, 1+s.random.IntN(len(candidates)+1))
		selected := sampleElement(s.random, s.faults...)
		s.countEvent(selected.name)
		selected.inject(s, candidates[:min(count, len(candidates))])
		s.updateConnections(s.sampleBernoulli(0.5))
		s.scheduleFault()
	})
}

func (s *simulation) sampleOutage() time.Duration {
	return s.sampleDuration(0, sampleElement(s.random, 100*time.Millisecond, 2*time.Second, 8*time.Second))
}

func (s *simulation) restartNodes(targets []*node, damageDisk func(*node)) {
	targets = filterNodes(targets, func(n *node) bool { return n.isUp })
	for _, n := range targets {
		n.losePower()
		damageDisk(n)
	}
	s.cluster.Schedule(s.sampleOutage(), func() {
		for _, n := range targets {
			if !n.isUp && !n.staysDown {
				n.start()
			}
		}
		s.updateConnections(false)
	})
}

func (s *simulation) pauseNodes(targets []*node) {
	duration := s.sampleOutage()
	if s.healedAt.IsZero() {
		// Events that a pause has deferred cannot be brought forward, so it ends by the healing.
		duration = min(duration, s.genesis.Time.Add(s.plan.FaultDuration-s.plan.Period).Sub(s.getNow()))
	}
	for _, n := range targets {
		if !n.isPaused() {
			n.setPause(duration)
		}
	}
}

// partitionNodes cuts targets off from some or all other nodes, in one direction or both.
func (s *simulation) partitionNodes(targets []*node) {
	others := filterNodes(sampleElement(s.random, s.nodes, s.nodes, s.keypers, s.registries), func(n *node) bool { return !slices.Contains(targets, n) })
	direction := s.random.IntN(3)
	setBlocked := func(isBlocked bool) {
		for _, target := range targets {
			for _, other := range others {
				if direction != 0 {
					s.links.blocked[target.index][other.index] = isBlocked
				}
				if direction != 1 {
					s.links.blocked[other.index][target.index] = isBlocked
				}
			}
		}
	}
	setBlocked(true)
	s.cluster.Schedule(s.sampleOutage(), func() {
		setBlocked(false)
		s.updateConnections(false)
	})
}

func (s *simulation) degradeLinks([]*node) {
	s.links.lossRate, s.links.duplicationRate = sampleElement(s.random, 0, 0, 0.02, 0.1, 0.4), sampleElement(s.random, 0, 0.1)
	s.links.maxJitter = sampleElement(s.random, 0, 50*time.Millisecond, 1500*time.Millisecond)
}

func (s *simulation) slowDisks(targets []*node) {
	for _, n := range targets {
		n.fsyncDelay = sampleElement(s.random, normalFsyncDelay, 50*time.Millisecond, 700*time.Millisecond)
	}
}

func (s *simulation) stepClocks([]*node) {
	for _, n := range s.registries {
		if n.mayHaveWrongClock {
			n.clockOffset = sampleElement[time.Duration](s.random, -1, 0, 1) * sampleElement(s.random, 200*time.Millisecond, 2*time.Second, 30*time.Second, time.Hour)
		}
	}
}

// replayTriggers sends each target's trigger, and a tick of any age, to some peers.
func (s *simulation) replayTriggers(targets []*node) {
	for _, n := range filterNodes(targets, func(n *node) bool { return n.isUp && !n.isPaused() && len(s.checker.sentTicks) > 0 }) {
		for _, peer := range s.shuffleNodes(s.keypers)[:3] {
			tick := sampleElement(s.random, s.checker.sentTicks...)
			n.relayTrigger(peer)
			n.send(peer, func() { peer.receiveTicks(tick) })
		}
	}
}

// runOperatorAction replaces keypers, replaces a registry node or requests a DKG.
func (s *simulation) runOperatorAction([]*node) {
	if leader := s.log.leader; s.plan.Cryptography == ModelOnly || !s.healedAt.IsZero() || leader == nil || !s.log.hasQuorum(leader) {
		return
	}
	spareRegistry := s.registries[s.plan.RegistryCount]
	switch {
	case s.keypers[len(s.keypers)-1].isSpare:
		s.countEvent("keypers replaced")
		s.log.changeRoster(func(roster *network.Roster) {
			roster.Keypers = slices.Clone(roster.Keypers[s.plan.ReplacedCount:])
			for _, n := range s.keypers[s.plan.KeyperCount:] {
				roster.Keypers = append(roster.Keypers, n.Member)
				n.start()
			}
		})
	case spareRegistry.isSpare && s.sampleBernoulli(0.5):
		s.countEvent("registry node replaced")
		s.log.changeRoster(func(roster *network.Roster) {
			roster.Registries = append(slices.Clone(roster.Registries[1:]), spareRegistry.Member)
			spareRegistry.addedVersion = roster.Version
			spareRegistry.start()
		})
	default:
		s.log.appendCommand(&peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_RequestDkg{RequestDkg: uint64(s.log.state.GetNextEpoch())}})
	}
}
