package nodesim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
)

// action is a kind of fault, or an act of the operator.
type action struct {
	name string
	// weight is relative to those of the other actions.
	weight int
	// run selects the targets, injects the fault, waits for the step's duration and undoes it.
	// It does nothing if it finds no target within the fault model.
	run func(*simulation, *step)
	// losesData is set if a node can lose what it has synced.
	losesData bool
	// mayRecover is set if the action can lead to a recovery of gateways, which clients must then accept.
	mayRecover bool
}

// actions lists all that a seed can draw. A change to it gives every seed another plan.
var actions = []action{
	{name: "power loss", weight: 4, run: (*simulation).cutPower},
	{name: "kill", weight: 2, run: (*simulation).killProcesses},
	{name: "restart", weight: 2, run: (*simulation).restartProcesses},
	{name: "pause", weight: 3, run: (*simulation).pauseProcesses},
	{name: "wrong clock", weight: 2, run: (*simulation).stepClocks},
	{name: "partition", weight: 5, run: (*simulation).partitionNetwork},
	{name: "partition at a leader", weight: 3, run: (*simulation).partitionLeader},
	{name: "partition of gateways and keypers", weight: 1, run: (*simulation).partitionGatewaysFromKeypers},
	{name: "slow link", weight: 2, run: (*simulation).slowLinks},
	{name: "lossy link", weight: 2, run: (*simulation).dropPackets},
	{name: "dropped connections", weight: 2, run: (*simulation).dropConnections},
	{name: "lying keypers", weight: 3, run: (*simulation).corruptAnswers},
	{name: "slow disk", weight: 2, run: (*simulation).slowDisks},
	{name: "full disk", weight: 2, run: (*simulation).fillDisks},
	{name: "damage", weight: 3, run: (*simulation).damageMinority, losesData: true},
	{name: "bit rot", weight: 1, run: (*simulation).rotGroup, losesData: true, mayRecover: true},
	{name: "read errors", weight: 2, run: (*simulation).failReads, losesData: true},
	{name: "lost minority", weight: 3, run: (*simulation).loseMinority, losesData: true},
	{name: "lost majority", weight: 3, run: (*simulation).loseMajority, losesData: true, mayRecover: true},
	{name: restoreOfBothGroups, weight: 1, run: (*simulation).restoreBothGroups, losesData: true, mayRecover: true},
	{name: restoreWithWipedKeypers, weight: 1, run: (*simulation).restoreBothGroupsAndWipeKeypers, losesData: true, mayRecover: true},
	{name: "overlapping power loss", weight: 2, run: (*simulation).cutPowerOfHolders},
	{name: "rollback", weight: 3, run: (*simulation).rollBackMajority, losesData: true, mayRecover: true},
	{name: restoreOfBothGroups, weight: 2, run: (*simulation).rollBackBothGroups, losesData: true, mayRecover: true},

	{name: "node replacement", weight: 3, run: (*simulation).replaceNode},
	{name: "new market", weight: 1, run: (*simulation).addMarket},
	{name: "trader revocation", weight: 2, run: (*simulation).revokeTrader},
	{name: "credential revocation", weight: 2, run: (*simulation).revokeCredential},
	{name: "unadvised recovery", weight: 1, run: (*simulation).requestRecoveries},
	{name: "declaration of loss", weight: 1, run: (*simulation).declareLost},
	{name: "DKG request", weight: 1, run: (*simulation).requestDKG},
}

// runSteps returns once every step has ended. The operator goes on watching the nodes.
func (s *simulation) runSteps(start checker.Instant, recordHeldProofs func(market string)) {
	time.Sleep(start.Sub(checker.Now()))
	s.printEvent("the load starts")
	s.healsAt, s.recordHeldProofs = time.Now().Add(healingOffset), recordHeldProofs
	go s.monitorNodes()
	go s.watchDelayedRoutes()
	go s.takeBackups()
	for _, selected := range append([]*group{s.cluster.registry}, s.cluster.markets...) {
		go s.followAdvice(selected)
	}
	go s.watchSchedule()
	for _, watch := range []func(context.Context, *client.Client, *client.Exchange) error{s.watchApprovals, s.watchSecrecy, s.watchTokens} {
		go func() { s.requireProgress(s.useMarket(s.cluster.markets[0], watch)) }()
	}
	if s.plan.failover == nil {
		s.runAuctions(rand.New(rand.NewPCG(s.Seed, 160)))
	}
	var steps sync.WaitGroup
	steps.Go(func() { s.submitDistantBid(rand.New(rand.NewPCG(s.Seed, 1))) })
	steps.Go(func() { s.runSession(rand.New(rand.NewPCG(s.Seed, 40))) })
	if s.plan.hasConsumer {
		steps.Go(func() { s.runConsumer(rand.New(rand.NewPCG(s.Seed, 2))) })
	}
	if s.Seed >= firstBatchedSeed {
		steps.Go(func() { s.activateBatchedProofs(rand.New(rand.NewPCG(s.Seed, 220))) })
	}
	for _, planned := range s.plan.steps {
		steps.Go(func() {
			if time.Sleep(planned.offset); planned.waitsForEvent {
				s.waitForEvent(planned)
			}
			planned.action.run(s, planned)
		})
	}
	steps.Wait()
	s.printEvent("all steps have ended")
}

// drawTargets returns a leader, one member, a minority, a majority or all of one group, or members of all groups.
func (s *simulation) drawTargets(current *step) machines {
	random := current.random
	if current.targets != nil {
		return current.targets
	}
	if source := current.source; source != nil {
		return drawElement(random, machines{source}, machines{source}, source.group.listMembers())
	}
	selected := drawElement(random, s.cluster.keypers, s.cluster.registry, s.cluster.registry, s.drawMarket(current), s.drawMarket(current))
	members := selected.listMembers().shuffle(random)
	switch random.IntN(10) {
	case 0, 1, 2:
		if leaders := members.filter((*machine).isLeader); len(leaders) > 0 {
			return leaders[:1]
		}
	case 3:
		return members[:selected.countTolerated()]
	case 4:
		return members[:selected.countTolerated()+1]
	case 5:
		return members
	case 6:
		share := drawElement(random, 0.2, 0.4, 1)
		return s.cluster.listActive().filter(func(*machine) bool { return random.Float64() < share })
	}
	return members[:1]
}

func (s *simulation) drawMarket(current *step) *group {
	return drawElement(current.random, s.cluster.markets...)
}

// reserveMachines returns those of candidates whose process no other step controls. The caller controls them until it calls release.
func reserveMachines(candidates machines) (reserved machines, release func()) {
	reserved = slices.DeleteFunc(slices.Clone(candidates), func(member *machine) bool { return member.isReserved })
	for _, member := range reserved {
		member.isReserved = true
	}
	return reserved, func() {
		for _, member := range reserved {
			member.isReserved = false
		}
	}
}

// holdFault prints a fault that is in force, and waits for the step's duration.
// Meanwhile the machines in impaired do not count as up and connected.
func (s *simulation) holdFault(current *step, description string, impaired machines) {
	s.hadFault = true
	s.printEvent("%s", description)
	s.impairMachines(impaired, +1)
	time.Sleep(current.duration)
	s.printEvent("end of %s", description)
	s.impairMachines(impaired, -1)
}

func (s *simulation) impairMachines(targets machines, increment int) {
	for _, member := range targets {
		member.impairmentCount += increment
	}
	s.updateOutages()
}
