package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
)

type metrics struct {
	acknowledgeSeconds, openSeconds prometheus.Histogram
	refusals, failedSubmissions     *prometheus.CounterVec
	waitingBids                     prometheus.Gauge
}

func newMetrics(g *gateway) *metrics {
	g.reportHistory()
	g.runtime.OnStatus(g.fillOpeningStatus)
	const prefix = "tuvalo_gateway_"
	factory := promauto.With(g.runtime.Metrics)
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, read)
	}
	addHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: registrysync.LatencyBuckets})
	}
	addCounters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	addGauge("closed_round", "The highest closed round.", func() float64 { return float64(g.log.GetProgress().ClosedThrough) })
	addGauge("expired_round", "The highest round whose bids are past their retention.", func() float64 { return float64(g.log.GetProgress().ExpiredThrough) })
	addGauge("open_streams", "Calls that wait for a round or open it.", func() float64 { return float64(g.opener.GetStats().RequestCount) })
	addGauge("queued_pairing_batches", "Batches of pairings that wait for a core.", func() float64 { return float64(g.opener.GetStats().QueuedTaskCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "pairings_total", Help: "Pairings computed to open bids."},
		func() float64 { return float64(g.opener.GetStats().PairingCount) })
	return &metrics{
		acknowledgeSeconds: addHistogram("acknowledge_seconds", "Time from a bid's arrival to its receipt."),
		openSeconds:        addHistogram("open_seconds", "Time from a trigger's arrival to the end of an opening call that began before it."),
		refusals:           addCounters("refusals_total", "Refused bids.", "reason"),
		failedSubmissions:  addCounters("failed_submissions_total", "SubmitBids calls that ended without verdicts.", "code"),
		waitingBids:        factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "waiting_bids", Help: "Bids that wait for a verdict."}),
	}
}
