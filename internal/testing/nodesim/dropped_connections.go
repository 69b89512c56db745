package nodesim

import (
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
)

// reconnectDuration is how long a node or the SDK may take to replace a silent connection that it uses.
const reconnectDuration = 4 * time.Second

// dropConnections silently drops some or all connections of random targets, or of the clients.
func (s *simulation) dropConnections(current *step) {
	share, count := drawElement(current.random, 0.3, 0.5, 1), 0
	isDropped := func(*simnet.Host) bool { return current.random.Float64() < share }
	impaired, names := s.cluster.listActive(), "the clients"
	if current.random.IntN(3) == 0 {
		count = s.cluster.clientHost.DropConnections(isDropped)
	} else {
		impaired = s.drawTargets(current)
		names = impaired.String()
		for _, member := range impaired {
			count += member.host.DropConnections(isDropped)
		}
	}
	if current.duration = reconnectDuration; count > 0 {
		s.holdFault(current, fmt.Sprintf("loss of %d connections of %s", count, names), impaired)
	}
}
