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
	for _, host := range hosts {
		count += host.DropConnections(func(peer *simnet.Host, _ bool) bool {
			isDropped := current.random.Float64() < share
			if isDropped {
				s.delayRoute(route{host, peer}, time.Now().Add(time.Microsecond))
				s.droppedAt[route{host, peer}], s.droppedAt[route{peer, host}] = time.Now(), time.Now()
			}
			return isDropped
		})
	}
	return count
}

// excludeSilentClocks returns candidates without the registry nodes whose dropped connection keyper may not have replaced yet.
func (s *simulation) excludeSilentClocks(keyper *machine, candidates machines) machines {
	return candidates.filter(func(member *machine) bool {
		return member.group != s.cluster.registry || time.Since(s.droppedAt[route{keyper.host, member.host}]) >= clockReconnectDuration
	})
}
