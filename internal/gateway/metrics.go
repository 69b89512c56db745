package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (g *gateway) registerMetrics() {
	const prefix = "tuvalo_gateway_"
	factory := promauto.With(g.runtime.Metrics)
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, read)
	}
	addGauge("closed_round", "The highest closed round.", func() float64 { return float64(g.log.GetProgress().ClosedThrough) })
	addGauge("expired_round", "The highest round whose bids are past their retention.", func() float64 { return float64(g.log.GetProgress().ExpiredThrough) })
	addGauge("open_streams", "Calls that wait for a round or open it.", func() float64 { return float64(g.opener.GetStats().RequestCount) })
	addGauge("queued_pairing_batches", "Batches of pairings that wait for a core.", func() float64 { return float64(g.opener.GetStats().QueuedTaskCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "pairings_total", Help: "Pairings computed to open bids."},
		func() float64 { return float64(g.opener.GetStats().PairingCount) })
}
