package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// RoundDeadline is the bound of promises 3 and 8. A release or an opening that takes longer is late.
const RoundDeadline = 3 * time.Second

// IsBacklogLate reports whether the oldest of roundCount consecutive due rounds is certainly past RoundDeadline.
func IsBacklogLate(genesis *network.Genesis, roundCount uint64) bool {
	return roundCount > 1+uint64(RoundDeadline/genesis.GetPeriod())
}

// registerScheduleMetrics lets an alert rule compute the due round from one scrape, by Prometheus's own clock.
func (r *Runtime) registerScheduleMetrics() {
	factory, genesis := promauto.With(r.Metrics), r.Chain.Genesis
	factory.NewGauge(prometheus.GaugeOpts{Name: "tuvalo_genesis_time_seconds", Help: "Unix time at which round 1 was due."}).
		Set(float64(genesis.Time.UnixMilli()) / 1000)
	factory.NewGauge(prometheus.GaugeOpts{Name: "tuvalo_period_seconds", Help: "Time between rounds."}).Set(genesis.GetPeriod().Seconds())
}
