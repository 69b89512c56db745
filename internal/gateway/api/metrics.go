package api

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

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "tuvalo_gateway_"
	factory := promauto.With(registerer)
	addHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: registrysync.LatencyBuckets})
	}
	addCounters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	return &metrics{
		acknowledgeSeconds: addHistogram("acknowledge_seconds", "Time from a bid's arrival to its receipt."),
		openSeconds:        addHistogram("open_seconds", "Time from a trigger's arrival to the end of an opening call that began before it."),
		refusals:           addCounters("refusals_total", "Refused bids.", "reason"),
		failedSubmissions:  addCounters("failed_submissions_total", "SubmitBids calls that ended without verdicts.", "code"),
		waitingBids:        factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "waiting_bids", Help: "Bids that wait for a verdict."}),
	}
}
