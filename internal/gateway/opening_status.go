package gateway

import (
	"fmt"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
)

// openingDeadline is the bound of promise 8.
const openingDeadline = 3 * time.Second

// fillOpeningStatus warns, because a load balancer would gain nothing by avoiding one gateway of a slow group.
func (g *gateway) fillOpeningStatus(status *tuvalov1.NodeStatus) {
	firstScheduled, _ := g.follower.GetScheduledRange()
	released, closed := g.releaser.GetReleasedThrough(), max(g.log.GetProgress().ClosedThrough, max(firstScheduled, 1)-1)
	count := uint64(released - min(closed, released))
	status.UnclosedRoundCount = count
	if count > 1+uint64(openingDeadline/g.runtime.Chain.Genesis.GetPeriod()) {
		status.Warnings = append(status.Warnings, fmt.Sprintf("%d released rounds are not closed, and cannot open", count))
	}
}
