package api

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// roundChecker validates the round of a request against the schedule, and measures the calls that open one.
type roundChecker struct {
	follower    *registrysync.Follower
	openSeconds prometheus.Observer
}

// checkRound refuses a round that can never exist.
func (c roundChecker) checkRound(number uint64) (network.Round, error) {
	round := network.Round(number)
	if err := c.follower.GetChain().Genesis.CheckRound(round); err != nil {
		return 0, newArgumentError("%w", err)
	}
	if first, _ := c.follower.GetScheduledRange(); round < first {
		return 0, convertError(fmt.Errorf("round %d is %w, %d", round, registrysync.ErrBeforeSchedule, first))
	}
	return round, nil
}

// serveRound validates the number of a round, calls serve with it, and measures the call.
func (c roundChecker) serveRound(number uint64, serve func(network.Round) error) error {
	round, err := c.checkRound(number)
	if err != nil {
		return err
	}
	triggerAtStart, _ := c.follower.GetTrigger()
	if err := serve(round); err != nil {
		return convertError(err)
	}
	if latest, receivedAt := c.follower.GetTrigger(); triggerAtStart.GetRound() < round && latest.GetRound() >= round {
		// The local wall clock may be wrong, so the trigger's arrival stands for its time.
		laterRounds := time.Duration(latest.GetRound()-round) * c.follower.GetChain().Genesis.GetPeriod()
		c.openSeconds.Observe((time.Since(receivedAt) + laterRounds).Seconds())
	}
	return nil
}
