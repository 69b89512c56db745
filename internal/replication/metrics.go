package replication

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	proposalSeconds, appendSeconds                                      prometheus.Histogram
	proposalErrors, rejoins, repairs                                    *prometheus.CounterVec
	leaderChanges, campaigns, snapshots, droppedMessages, scrubbedBytes prometheus.Counter
	snapshotBytes                                                       prometheus.Counter
	relayMisses                                                         prometheus.Counter
	logBytes, voters                                                    prometheus.Gauge
}

func newMetrics(g *Group) *metrics {
	factory := promauto.With(g.config.Metrics)
	describe := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "tuvalo_replication_" + name, Help: help, ConstLabels: prometheus.Labels{"group": g.config.Name}}
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts(describe(name, help)))
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		options := describe(name, help)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: options.Name, Help: help, ConstLabels: options.ConstLabels, Buckets: prometheus.ExponentialBuckets(100e-6, 2, 17)})
	}
	addGauge := func(name, help string, get func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts(describe(name, help)), get)
	}
	addFlag := func(name, help string, get func(Status) bool) {
		addGauge(name, help, func() float64 {
			if get(g.GetStatus()) {
				return 1
			}
			return 0
		})
	}
	addFlag("is_leader", "1 if this node leads.", func(s Status) bool { return s.IsLeader })
	addFlag("has_leader", "1 if this node knows a leader.", func(s Status) bool { return s.Leader != Status{}.Leader })
	addFlag("caught_up", "1 if this node has caught up since its start.", func(s Status) bool { return s.CaughtUp })
	addFlag("voting", "1 if this node is a voter with a verified log.", func(s Status) bool { return s.Voting })
	addFlag("low_on_space", "1 if the group depends on a voter whose disk is nearly full.", func(s Status) bool { return s.IsLowOnSpace })
	addGauge("term", "Raft term.", func() float64 { return float64(g.GetStatus().Term) })
	addGauge("applied_index", "Index of the last applied entry.", func() float64 { return float64(g.GetStatus().AppliedIndex) })
	addGauge("pending_requests", "Proposals and reads that the leader has not answered.", func() float64 { return float64(g.router.requestCount.Load()) })
	addGauge("pending_bytes", "Bytes of the proposals that the leader has not answered.", func() float64 { return float64(g.router.proposalBytes.Load()) })
	m := &metrics{
		proposalSeconds: newHistogram("proposal_seconds", "Latency of successful proposals made at this node."),
		appendSeconds:   newHistogram("append_seconds", "Latency of one write and fsync of the Raft log."),
		proposalErrors:  factory.NewCounterVec(prometheus.CounterOpts(describe("proposal_errors_total", "Failed proposals.")), []string{"reason"}),
		rejoins:         factory.NewCounterVec(prometheus.CounterOpts(describe("rejoins_total", "Times that this node took a new Raft ID.")), []string{"reason"}),
		leaderChanges:   newCounter("leader_changes_total", "Times that a leader became known."),
		relayMisses:     newCounter("relay_misses_total", "Commands requested from the leader, not having come from their proposer."),
		campaigns:       newCounter("campaigns_total", "Campaigns that this node started."),
		snapshots:       newCounter("snapshots_installed_total", "Snapshots installed."),
		snapshotBytes:   newCounter("snapshot_received_bytes_total", "Bytes of the snapshot chunks that were received."),
		repairs:         factory.NewCounterVec(prometheus.CounterOpts(describe("repairs_total", "Repairs of damaged files.")), []string{"kind"}),
		droppedMessages: newCounter("dropped_messages_total", "Peer messages dropped because the inbox was full."),
		scrubbedBytes:   newCounter("scrubbed_bytes_total", "Bytes of the state database that were read to verify their checksums."),
		logBytes:        factory.NewGauge(prometheus.GaugeOpts(describe("log_bytes", "Size of the Raft log on disk."))),
		voters:          factory.NewGauge(prometheus.GaugeOpts(describe("voters", "Voters in the applied membership."))),
	}
	m.rejoins.WithLabelValues("damaged") // Exports the series that an alert uses.
	return m
}

func (m *metrics) observeProposal(start time.Time, err error) {
	switch {
	case err == nil:
		m.proposalSeconds.Observe(time.Since(start).Seconds())
	case errors.Is(err, ErrOverloaded):
		m.proposalErrors.WithLabelValues("overloaded").Inc()
	case errors.Is(err, ErrUnknownOutcome):
		m.proposalErrors.WithLabelValues("unknown_outcome").Inc()
	default:
		m.proposalErrors.WithLabelValues("no_leader").Inc()
	}
}
