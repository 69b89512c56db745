package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// releaseDeadline is the bound of promise 3.
	releaseDeadline = 3 * time.Second
	pollInterval    = 10 * time.Millisecond
	// A run lasts from minHealedDuration to maxHealedDuration after the healing. The
	// latter allows for a DKG phase whose timeout has doubled several times.
	minHealedDuration = 5 * time.Second
	maxHealedDuration = 2 * time.Minute
)

// heal ends the faults of a threshold of each committee in use, of a registry
// majority and, in half of the runs, of one gateway. The other nodes stop for good
// or stay faulty.
func (s *simulation) heal() {
	s.healedAt = s.getNow()
	keypers := s.shuffleNodes(s.selectHealedKeypers())
	if s.sampleBernoulli(0.3) {
		// The hardest start: at most two of the healed keypers still have the newest releases.
		s.countEvent("mass disk loss at the healing")
		isWipe := s.sampleBernoulli(0.5)
		for _, n := range slices.Concat(keypers[s.random.IntN(3):], s.gateways) {
			if n.isUp {
				n.losePower()
			}
			if n.restoreDisk(n.backup); isWipe {
				n.restoreDisk(disk{})
			}
		}
	}
	for _, n := range keypers {
		n.isHealed = true
	}
	// An added registry node counts only once it has joined. Wrong clocks are set right if the majority needs them.
	joined := filterNodes(s.shuffleNodes(s.log.listVoters()), func(n *node) bool {
		return n.disk.settledVersion >= n.addedVersion
	})
	correct := filterNodes(joined, func(n *node) bool { return !n.mayHaveWrongClock })
	for _, n := range append(correct, filterNodes(joined, func(n *node) bool { return n.mayHaveWrongClock })...)[:s.plan.RegistryCount/2+1] {
		n.isHealed, n.mayHaveWrongClock, n.clockOffset = true, false, 0
	}
	if leader := s.log.leader; leader != nil && !leader.isHealed {
		s.log.leader = nil
	}
	s.gateways[0].isHealed = s.sampleBernoulli(0.5)
	stopRate := sampleElement(s.random, 0, 0.5, 1, 1)
	for _, n := range s.nodes {
		switch {
		case n.isHealed:
			if n.fsyncDelay = normalFsyncDelay; !n.isUp {
				n.start()
			}
		case n.byzantine == nil && s.sampleBernoulli(stopRate), n.byzantine != nil && s.plan.AbsentCount > 0:
			if n.staysDown = true; n.isUp {
				n.losePower()
			}
		}
	}
	s.updateConnections(s.sampleBernoulli(0.5))
}

// listCommittees returns the latest roster and those of the epochs that are not erased.
func (s *simulation) listCommittees() (rosters []*network.Roster) {
	rosters = append(rosters, s.log.view.chain.GetLatestRoster())
	for _, entry := range s.log.view.entries {
		if entry.Assignment.Epoch > s.log.view.erasure.Epoch {
			rosters = append(rosters, entry.Epoch.Roster)
		}
	}
	for _, summary := range s.log.state.GetBoardHead().GetBoards() {
		board, _ := s.log.state.GetBoard(network.Epoch(summary.GetEpoch()))
		rosters = append(rosters, board.GetSession().GetRoster())
	}
	return rosters
}

// listCheatedKeypers returns the keypers that have, or may yet get, a bad share
// that the board cannot repair without further keypers. Only a board from before the upgrade excuses that.
func (s *simulation) listCheatedKeypers() (cheated []*node) {
	for _, summary := range s.log.state.GetBoardHead().GetBoards() {
		if s.plan.UpgradeDelay == 0 || summary.GetCoverage() != nil {
			continue
		}
		for _, dealer := range s.keypers {
			key := epochOfNode{network.Epoch(summary.GetEpoch()), dealer}
			if !s.checker.isExcluded[key] && s.checker.repairCounts[key] < s.plan.Threshold {
				cheated = append(cheated, s.dealings.victims[key]...)
			}
		}
	}
	return cheated
}

// selectHealedKeypers returns a threshold of each committee that is honest and not
// cheated. It may add the cheated keypers, which those then have to repair.
func (s *simulation) selectHealedKeypers() (healed []*node) {
	cheated := s.listCheatedKeypers()
	for _, roster := range s.listCommittees() {
		members := s.shuffleNodes(s.getNodes(roster.Keypers))
		missingCount := roster.Threshold - len(filterNodes(members, func(n *node) bool { return slices.Contains(healed, n) }))
		candidates := filterNodes(members, func(n *node) bool {
			return n.byzantine == nil && !slices.Contains(cheated, n) && !slices.Contains(healed, n)
		})
		if len(candidates) < missingCount {
			if len(cheated) == 0 {
				s.checker.fail(checkDeadline, "the healing needs the liars, although no board without coverage has cheated a keyper")
			}
			// The liars and their victims together exceed the fault model, so the liars must cooperate.
			s.countEvent("healing needed the liars")
			for _, n := range s.keypers {
				if n.byzantine != nil && n.isUp {
					// The restart makes it post the repairs that it has withheld.
					n.losePower()
				}
				n.setByzantineFaults(nil)
			}
			return filterNodes(s.keypers, func(n *node) bool { return !n.isSpare })
		}
		healed = append(healed, candidates[:max(missingCount, 0)]...)
	}
	if s.sampleBernoulli(0.7) {
		healed = append(healed, cheated...)
	}
	return healed
}

// requireProgress runs until the healed nodes have caught up and completed a key
// change, and holds each round to its deadline meanwhile.
func (s *simulation) requireProgress() {
	healed := filterNodes(s.nodes, func(n *node) bool { return n.isHealed && n.releaser != nil })
	dueAtHealing, firstNewEpoch := s.genesis.GetDueRound(s.healedAt), s.log.state.GetNextEpoch()
	for served := network.Round(0); ; {
		s.cluster.Run(pollInterval)
		first, _ := s.log.view.getRange()
		slowest := slices.MinFunc(healed, func(a, b *node) int { return int(a.getReleasedThrough()) - int(b.getReleasedThrough()) })
		// An erasure proves that its rounds were released, also if no healed node holds them any more.
		oldest := max(served+1, first, s.log.view.erasure.LastRound+1)
		wait := min(s.getNow().Sub(s.healedAt), s.getNow().Sub(s.genesis.GetTriggerTime(oldest)))
		switch {
		case first == 0:
		case wait > releaseDeadline:
			s.checker.fail(checkDeadline, "%s has not released round %d after %v", slowest.Member.Name, oldest, wait)
		case oldest <= dueAtHealing:
			s.result.RecoveryTime = max(s.result.RecoveryTime, wait)
		case s.genesis.GetTriggerTime(oldest).After(s.healedAt.Add(releaseDeadline)):
			s.result.LiveLatency = max(s.result.LiveLatency, wait)
		}
		served = slowest.getReleasedThrough()
		if elapsed := s.getNow().Sub(s.healedAt); elapsed >= minHealedDuration && elapsed%(10*pollInterval) == 0 {
			unmet := s.findUnmetGoal(healed, served, firstNewEpoch)
			if unmet == nil {
				return
			} else if elapsed >= maxHealedDuration {
				s.checker.fail(unmet.check, "%v after the healing: %s", elapsed, unmet.description)
			}
		}
	}
}

func (n *node) getReleasedThrough() network.Round { return n.releaser.Machine.GetReleasedThrough() }

type unmetGoal struct{ check, description string }

func (s *simulation) findUnmetGoal(healed []*node, served network.Round, firstNewEpoch network.Epoch) *unmetGoal {
	current := s.log.view
	first, _ := current.getRange()
	// A release of an erased epoch cannot be made again, so it is expected only while a healed node holds it.
	lost := roundset.New(first, current.erasure.LastRound)
	for _, n := range healed {
		lost = lost.Subtract(n.releaser.Disk)
	}
	// The last second is left out, because its writes may not be synced yet.
	expected := roundset.New(first, min(served, s.genesis.GetDueRound(s.getNow().Add(-time.Second)))).Subtract(lost)
	for _, n := range healed {
		if missing := expected.Subtract(n.disk.releases); len(missing) > 0 {
			return &unmetGoal{checkAttestation, fmt.Sprintf("%s has no synced record of rounds %v", n.Member.Name, missing)}
		}
	}
	if s.plan.Cryptography == ModelOnly {
		return nil
	}
	if entry := current.getEntry(served); entry == nil || entry.Assignment.Epoch < firstNewEpoch {
		return &unmetGoal{checkProgress, fmt.Sprintf("no round of epoch %d or later is released; the DKG is at %v", firstNewEpoch, s.log.state.GetDKGStatus())}
	}
	for _, n := range healed {
		if n.keys != nil && slices.ContainsFunc(n.keys.ledger.ListMissing(), func(epoch network.Epoch) bool { return epoch <= firstNewEpoch }) {
			return &unmetGoal{checkProgress, fmt.Sprintf("%s lacks the secret shares of epochs %v", n.Member.Name, n.keys.ledger.ListMissing())}
		}
	}
	if len(lost) > 0 {
		s.countEvent("erased rounds held by no healed node")
	} else if previous := current.getEntry(s.genesis.GetDueRound(s.healedAt)); previous != nil && previous.Assignment.Epoch < firstNewEpoch && current.erasure.Epoch < previous.Assignment.Epoch {
		return &unmetGoal{checkProgress, fmt.Sprintf("epoch %d is not erased", previous.Assignment.Epoch)}
	}
	return nil
}
