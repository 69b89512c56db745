package gateway

import (
	"fmt"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
)

// fillOpeningStatus warns, because a load balancer would gain nothing by avoiding one gateway of a slow group.
func (g *gateway) fillOpeningStatus(status *tuvalov1.NodeStatus) {
	firstScheduled, _ := g.follower.GetScheduledRange()
	released, closed := g.releaser.GetReleasedThrough(), max(g.log.GetProgress().ClosedThrough, max(firstScheduled, 1)-1)
	count := uint64(released - min(closed, released))
	status.UnclosedRoundCount = count
	if node.IsBacklogLate(g.runtime.Chain.Genesis, count) {
		status.Warnings = append(status.Warnings, fmt.Sprintf("%d released rounds are not closed, and cannot open", count))
	}
}
