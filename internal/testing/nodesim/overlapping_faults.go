package nodesim

import (
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simdisk"
)

// A quorum protocol is at risk when the nodes that have missed an update outlast those that hold it.
// Independent steps rarely cause that, so these actions inject a second fault during a first one.

// maxOverlapDelay is the longest time between the two faults. It lets a round close and open.
const maxOverlapDelay = 5 * time.Second

// overlapFaults makes the nodes in absent miss the updates of a random time, and then runs injectSecond.
// Their fault ends before or after the second one.
func (s *simulation) overlapFaults(current *step, absent machines, injectSecond func()) {
	delay := drawDuration(current.random, drawElement(current.random, 5*time.Millisecond, time.Second), maxOverlapDelay)
	overlap := drawElement(current.random, current.duration/2, current.duration+drawDuration(current.random, time.Second, 15*time.Second))
	first := &step{
		action: drawElement(current.random,
			&action{run: (*simulation).partitionNetwork}, &action{run: (*simulation).partitionNetwork}, &action{run: (*simulation).slowDisks},
			&action{run: (*simulation).pauseProcesses}, &action{name: "power loss", run: (*simulation).cutPower}),
		targets: absent, duration: min(delay+overlap, time.Until(s.healsAt)), random: current.random,
	}
	var firstFault sync.WaitGroup
	defer firstFault.Wait()
	if len(absent) > 0 {
		firstFault.Go(func() { first.action.run(s, first) })
	}
	time.Sleep(delay)
	current.duration = min(current.duration, time.Until(s.healsAt))
	injectSecond()
}

// splitGroup returns at least a majority and the other members. In half of the calls, the leader is the first to be left out.
func splitGroup(current *step, selected *group) (majority, minority machines) {
	members := selected.listMembers().shuffle(current.random)
	if leader := slices.IndexFunc(members, (*machine).isLeader); leader >= 0 && current.random.IntN(2) == 0 {
		members[0], members[leader] = members[leader], members[0]
	}
	minorityCount := min(drawElement(current.random, 0, 1, 1, 2, 2), selected.countTolerated())
	return members[minorityCount:], members[:minorityCount]
}

func (s *simulation) splitRaftGroup(current *step) (majority, minority machines) {
	return splitGroup(current, drawElement(current.random, s.cluster.registry, s.drawMarket(current), s.drawMarket(current)))
}

// cutPowerOfHolders restarts some or all of the members that a minority's fault has left.
func (s *simulation) cutPowerOfHolders(current *step) {
	majority, minority := s.splitRaftGroup(current)
	current.targets = majority[:drawElement(current.random, 1, len(majority))]
	s.overlapFaults(current, minority, func() { s.cutPower(current) })
}

// rollBack restores the targets to the instant at which the fault of absent began, which is more recent than most backups.
func (s *simulation) rollBack(current *step, targets, absent machines) {
	snapshots, takenAt := map[*machine]*simdisk.Disk{}, time.Now()
	targets = targets.filter((*machine).hasData)
	for _, member := range targets {
		snapshots[member] = member.disk.Clone()
	}
	s.overlapFaults(current, absent, func() {
		targets, release := reserveMachines(targets)
		defer release()
		s.replaceDisks(current, targets, func(member *machine) string {
			member.disk = snapshots[member]
			return "by " + time.Since(takenAt).String()
		})
	})
}

func (s *simulation) rollBackMajority(current *step) {
	majority, minority := s.splitRaftGroup(current)
	s.rollBack(current, majority, minority)
}

// rollBackBothGroups may let any number of the keypers, the only remaining witness, miss the lost updates.
func (s *simulation) rollBackBothGroups(current *step) {
	keypers := s.cluster.keypers.listMembers().shuffle(current.random)
	targets := slices.Concat(s.cluster.registry.listMembers(), s.drawMarket(current).listMembers())
	s.rollBack(current, targets, keypers[:drawElement(current.random, current.random.IntN(len(keypers)), len(keypers))])
}
