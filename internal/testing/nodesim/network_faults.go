package nodesim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
)

// A node whose links are worse than these does not count as connected.
const (
	maxConnectedDelay    = 50 * time.Millisecond
	maxConnectedLossRate = 0.01
)

// changeLinks applies change to the links between random targets and the other nodes, in one direction or both.
func (s *simulation) changeLinks(current *step, description string, isDisconnecting bool, change func(*simnet.Link)) {
	targets := s.drawTargets(current)
	// Clients that still reach both sides of a partition can see stale answers.
	peerNames, isPeer := "the other nodes", func(host *simnet.Host) bool { return host != s.cluster.clientHost }
	switch current.random.IntN(4) {
	case 0:
		peerNames, isPeer = "the other nodes and the clients", func(*simnet.Host) bool { return true }
	case 1:
		if peers := s.drawTargets(current).filter(func(member *machine) bool { return !slices.Contains(targets, member) }); len(peers) > 0 {
			peerNames, isPeer = peers.String(), peers.containsHost
		}
	}
	if len(targets) == 0 {
		return
	}
	direction := drawElement(current.random, "<->", "<->", "->", "<-")
	isOutbound := func(from, to *simnet.Host) bool {
		return targets.containsHost(from) && !targets.containsHost(to) && isPeer(to)
	}
	removeRule := s.cluster.network.AddRule(func(from, to *simnet.Host, link *simnet.Link) {
		if (direction != "<-" && isOutbound(from, to)) || (direction != "->" && isOutbound(to, from)) {
			change(link)
		}
	})
	description = fmt.Sprintf("%s: %s %s %s", description, targets, direction, peerNames)
	var impaired machines
	if isDisconnecting {
		impaired = targets
	}
	s.impairMachines(impaired, +1)
	s.holdFault(current, description, nil)
	removeRule()
	// A connection carries nothing new before its delayed segments have arrived.
	for _, member := range impaired {
		time.AfterFunc(time.Until(member.host.GetLastArrival()), func() { s.impairMachines(machines{member}, -1) })
	}
}

func (s *simulation) partitionNetwork(current *step) {
	s.changeLinks(current, "partition", true, func(link *simnet.Link) { link.IsBlocked = true })
}

func (s *simulation) slowLinks(current *step) {
	if current.random.IntN(3) == 0 {
		rate := drawElement(current.random, 4_000, 32_000)
		s.changeLinks(current, fmt.Sprintf("limit of %d bytes/s", rate), true, func(link *simnet.Link) { link.BytesPerSecond = rate })
		return
	}
	delay := drawDuration(current.random, 10*time.Millisecond, 2*time.Second)
	s.changeLinks(current, fmt.Sprintf("delay of %s", delay), delay > maxConnectedDelay, func(link *simnet.Link) { link.Latency += delay })
}

func (s *simulation) dropPackets(current *step) {
	rate := drawElement(current.random, 0.01, 0.05, 0.25)
	s.changeLinks(current, fmt.Sprintf("loss of %g%%", 100*rate), rate > maxConnectedLossRate, func(link *simnet.Link) {
		link.LossRate = max(link.LossRate, rate)
	})
}
