package nodesim

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
)

// clockReconnectDuration is how long a keyper may take to replace a connection to a registry node. Promise 6 allows
// a late opened_at while the signers reach no majority of the clocks. No other deadline waits for it.
const clockReconnectDuration = 2500 * time.Millisecond

// dropConnections silently drops some or all connections of random targets, or of the clients.
func (s *simulation) dropConnections(current *step) {
	share := drawElement(current.random, 0.3, 0.5, 1)
	hosts, names := []*simnet.Host{s.cluster.clientHost}, "the clients"
	if current.random.IntN(3) > 0 {
		targets := s.drawTargets(current)
		hosts, names = targets.listHosts(), targets.String()
	}
	s.printEvent("loss of %d connections of %s", s.dropShareOfConnections(current, share, hosts...), names)
}

// dropShareOfConnections counts the ends of each dropped connection as disconnected for an instant, because new connections work.
// Otherwise a series of drops, none of which a node can notice at once, would use up any deadline.
func (s *simulation) dropShareOfConnections(current *step, share float64, hosts ...*simnet.Host) (count int) {
	s.hadFault = true
	registry, keypers := s.cluster.registry.listMembers(), s.cluster.keypers.listMembers()
	for _, host := range hosts {
		count += host.DropConnections(func(peer *simnet.Host, _ bool) bool {
			isDropped := current.random.Float64() < share
			if isDropped {
				s.delayRoute(route{host, peer}, time.Now().Add(time.Microsecond))
			}
			if isDropped && (registry.containsHost(host) || registry.containsHost(peer)) {
				for _, keyper := range keypers.filter(func(keyper *machine) bool { return keyper.host == host || keyper.host == peer }) {
					keyper.lacksClocksUntil = time.Now().Add(clockReconnectDuration)
				}
			}
			return isDropped
		})
	}
	return count
}
