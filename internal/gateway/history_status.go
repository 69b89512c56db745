package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
)

// reportHistory adds no problem to the status, because a gateway that lacks history fetches what a call needs.
func (g *gateway) reportHistory() {
	// Before it has caught up, a replica does not know what it lacks.
	// Operators stop a replaced gateway once its successor is complete, so that also waits for the removal of its vote.
	// They wipe the next gateway once this one is complete, so it also waits for its own vote.
	isComplete := func() bool {
		replica := g.group.GetStatus()
		return replica.CaughtUp && g.store.IsComplete() && !replicaadmin.LacksVote(g.runtime, g.follower, replica) &&
			!replicaadmin.HasVotingPredecessor(g.follower.GetChain(), g.group, g.runtime.Self)
	}
	g.runtime.OnStatus(func(status *tuvalov1.NodeStatus) { status.HistoryComplete = new(isComplete()) })
	addGauge := func(name, help string, isSet func() bool) {
		options := prometheus.GaugeOpts{Name: "tuvalo_gateway_" + name, Help: help}
		promauto.With(g.runtime.Metrics).NewGaugeFunc(options, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addGauge("history_complete", "1 if this gateway holds and has indexed every retained bid and proof.", isComplete)
	addGauge("migrating", "1 while bids or proofs of format 1 are being moved to segments.",
		func() bool { return g.log.GetProgress().IsMigrating() })
}
