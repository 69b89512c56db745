package nodesim

import "github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"

// dropConnections silently drops some or all connections of random targets, or of the clients. New ones work, so it suspends no deadline.
func (s *simulation) dropConnections(current *step) {
	share, count := drawElement(current.random, 0.3, 0.5, 1), 0
	isDropped := func(*simnet.Host) bool { return current.random.Float64() < share }
	names := "the clients"
	if current.targets == nil && current.random.IntN(3) == 0 {
		count = s.cluster.clientHost.DropConnections(isDropped)
	} else {
		targets := s.drawTargets(current)
		names = targets.String()
		for _, member := range targets {
			count += member.host.DropConnections(isDropped)
		}
	}
	s.hadFault = true
	s.printEvent("loss of %d connections of %s", count, names)
}
