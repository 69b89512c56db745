package recovery

import (
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// SupersedingLeader is the leader for which this process has set the files of ReplacedGeneration aside.
type SupersedingLeader struct {
	Identity                       network.Identity
	Generation, ReplacedGeneration membership.Generation
}
