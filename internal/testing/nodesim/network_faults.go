package nodesim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
)

// changeLinks applies change to the links between random targets and the other nodes, in one direction or both.
func (s *simulation) changeLinks(current *step, description string, change func(*simnet.Link)) {
	targets := s.drawTargets(current)
	// Clients that still reach both sides of a partition can see stale answers.
	peerNames, isPeer := "the other nodes", func(host *simnet.Host) bool { return host != s.cluster.clientHost }
	switch choice := current.random.IntN(4); {
	case current.peers != nil:
		peerNames, isPeer = current.peers.String(), current.peers.containsHost
	case choice == 0:
		peerNames, isPeer = "the other nodes and the clients", func(*simnet.Host) bool { return true }
	case choice == 1:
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
	isChanged := func(from, to *simnet.Host) bool {
		return (direction != "<-" && isOutbound(from, to)) || (direction != "->" && isOutbound(to, from))
	}
	removeRule := s.cluster.network.AddRule(func(from, to *simnet.Host, link *simnet.Link) {
		if isChanged(from, to) {
			change(link)
		}
	})
	s.holdFault(current, fmt.Sprintf("%s: %s %s %s", description, targets, direction, peerNames), nil)
	var disconnected []route
	hosts := append(s.cluster.machines.listHosts(), s.cluster.clientHost)
	for _, from := range hosts {
		for _, to := range hosts {
			if isChanged(from, to) && !isWithinBounds(s.cluster.network.GetLink(from, to)) {
				disconnected = append(disconnected, route{from, to})
			}
		}
	}
	removeRule()
	for _, healed := range disconnected {
		s.delayRoute(healed, healed.from.GetLastArrival(healed.to))
	}
	s.updateOutages()
}

func (s *simulation) partitionNetwork(current *step) {
	s.changeLinks(current, "partition", func(link *simnet.Link) { link.IsBlocked = true })
}

// partitionLeader cuts a leader off from some or all members of one group. Its other links work, so it may stay the leader.
func (s *simulation) partitionLeader(current *step) {
	gateways := s.drawMarket(current)
	current.targets = selectLeader(drawElement(current.random, s.cluster.registry, gateways))
	if len(current.targets) == 0 {
		return
	}
	peers := drawElement(current.random, s.cluster.keypers, s.cluster.keypers, s.cluster.registry, gateways).listMembers().shuffle(current.random)
	if peers = peers.filter(func(member *machine) bool { return !slices.Contains(current.targets, member) }); len(peers) > 0 {
		current.peers = peers[current.random.IntN(len(peers)):]
		s.partitionNetwork(current)
	}
}

// partitionGatewaysFromKeypers leaves both connected to the registry and the clients, so every deadline of a round applies.
func (s *simulation) partitionGatewaysFromKeypers(current *step) {
	current.targets, current.peers = s.drawMarket(current).listMembers(), s.cluster.keypers.listMembers()
	s.partitionNetwork(current)
}

func (s *simulation) slowLinks(current *step) {
	if current.random.IntN(3) == 0 {
		rate := drawElement(current.random, 4_000, 32_000)
		s.changeLinks(current, fmt.Sprintf("limit of %d bytes/s", rate), func(link *simnet.Link) { link.BytesPerSecond = rate })
		return
	}
	delay := drawDuration(current.random, 10*time.Millisecond, 2*time.Second)
	s.changeLinks(current, fmt.Sprintf("delay of %s", delay), func(link *simnet.Link) { link.Latency += delay })
}

func (s *simulation) dropPackets(current *step) {
	rate := drawElement(current.random, 0.01, 0.05, 0.25)
	s.changeLinks(current, fmt.Sprintf("loss of %g%%", 100*rate), func(link *simnet.Link) { link.LossRate = max(link.LossRate, rate) })
}
