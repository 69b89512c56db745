package releasedriver

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
)

// maxReadyLag is the age of the oldest unreleased round beyond which the node is not ready.
const maxReadyLag = 3 * time.Second

type metrics struct {
	releaseLatency                     prometheus.Histogram
	malformedMessages, droppedMessages prometheus.Counter
	savedReleases, savedAttestations   prometheus.Counter
	syncRequests, syncBytes            *prometheus.CounterVec
	waitingRequests                    prometheus.Gauge
}

// GetStatus returns the trigger, the lag and the live keypers as this node sees them.
func (r *Releaser) GetStatus() release.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.GetStatus()
}

func (r *Releaser) fillStatus(target *tuvalov1.NodeStatus) {
	status := r.GetStatus()
	target.ReleasedRound, target.MissingRoundCount = uint64(status.ReleasedThrough), status.MissingRounds
	if status.Committee != nil {
		target.SpareKeyperCount = new(int32(status.CountSpareKeypers()))
		if status.CountSpareKeypers() < 0 {
			target.Problems = append(target.Problems, fmt.Sprintf("%d keypers are reachable, threshold %d", status.LiveKeypers, status.Committee.Threshold))
		}
	}
	r.writer.timer.AddProblem(target, "the round log")
	if status.LagRounds > 1+uint64(maxReadyLag/r.config.Chain.Genesis.GetPeriod()) {
		target.Problems = append(target.Problems, fmt.Sprintf("%d triggered rounds are not released", status.LagRounds))
	}
}

func (r *Releaser) registerMetrics() {
	factory := promauto.With(r.config.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newCounters := func(name, help string, directions ...string) *prometheus.CounterVec {
		counters := factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"direction"})
		for _, direction := range directions {
			counters.WithLabelValues(direction)
		}
		return counters
	}
	r.metrics = &metrics{
		releaseLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tuvalo_release_latency_seconds", Help: "Time from the receipt of a trigger to its verified release.", Buckets: registrysync.LatencyBuckets,
		}),
		malformedMessages: newCounter("tuvalo_release_messages_malformed_total", "Release and attestation messages that did not parse."),
		droppedMessages:   newCounter("tuvalo_release_messages_dropped_total", "Release messages that the mesh did not queue."),
		savedReleases:     newCounter("tuvalo_releases_saved_total", "Releases synced to the round log."),
		savedAttestations: newCounter("tuvalo_attestations_saved_total", "Own attestations synced to the round log."),
		syncRequests:      newCounters("tuvalo_sync_requests_total", "Range requests.", "sent", "served", "refused"),
		syncBytes:         newCounters("tuvalo_sync_bytes_total", "Bytes in the responses to range requests.", "sent", "received"),
		waitingRequests:   factory.NewGauge(prometheus.GaugeOpts{Name: "tuvalo_round_requests_open", Help: "Open GetRound calls and WatchRounds streams."}),
	}
	addGauge := func(name, help string, read func(status release.Status) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read(r.GetStatus())) })
	}
	addGauge("tuvalo_released_round", "The highest round that the node serves.", func(s release.Status) int64 { return int64(s.ReleasedThrough) })
	addGauge("tuvalo_release_lag_rounds", "Triggered rounds above the released round.", func(s release.Status) int64 { return int64(s.LagRounds) })
	addGauge("tuvalo_missing_rounds", "Rounds below the released round that the node has yet to fetch.", func(s release.Status) int64 { return int64(s.MissingRounds) })
	addGauge("tuvalo_live_keypers", "Keypers of the current committee that the node hears from.", func(s release.Status) int64 { return int64(s.LiveKeypers) })
	addGauge("tuvalo_spare_keypers", "Live keypers minus the threshold.", func(s release.Status) int64 { return int64(s.CountSpareKeypers()) })
	addGauge("tuvalo_release_tracked_rounds", "Unfinished rounds in memory.", func(s release.Status) int64 { return int64(s.TrackedRounds) })
	addGauge("tuvalo_release_running_jobs", "Curve jobs in progress.", func(s release.Status) int64 { return int64(s.RunningJobs) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_releases_unsaved", Help: "Releases that wait for the round log's fsync."},
		func() float64 { return float64(r.store.countUnsaved()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "tuvalo_round_log_damaged_total", Help: "Synced rounds that were found damaged."},
		func() float64 { return float64(r.store.rounds.GetDamagedCount()) })
	addCounter := func(name, help string, read func(counts release.Counts) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read(r.GetStatus().Counts)) })
	}
	addCounter("tuvalo_key_shares_sent_total", "Rounds for which the keyper sent its key share.", func(c release.Counts) uint64 { return c.KeySharesSent })
	addCounter("tuvalo_share_requests_total", "Requests for a missing share.", func(c release.Counts) uint64 { return c.ShareRequests })
	addCounter("tuvalo_combiner_fallbacks_total", "Live rounds in which the designated combiners were late.", func(c release.Counts) uint64 { return c.Fallbacks })
	addCounter("tuvalo_invalid_shares_total", "Shares, keys and releases from peers that failed verification.", func(c release.Counts) uint64 { return c.InvalidItems })
	addCounter("tuvalo_release_messages_throttled_total", "Release messages dropped for exceeding a peer's budget.", func(c release.Counts) uint64 { return c.ThrottledMessages })
	counts := &r.backend.Counts
	for operation, count := range map[string]*atomic.Uint64{
		"hash": &counts.Hash, "sign": &counts.Sign, "combine": &counts.Combine, "verify": &counts.Verify, "verify_share": &counts.VerifyShare,
	} {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "tuvalo_curve_operations_total", Help: "Curve operations for releases, apart from key shares.", ConstLabels: prometheus.Labels{"operation": operation},
		}, func() float64 { return float64(count.Load()) })
	}
}

func (r *Releaser) registerLockMetrics() {
	factory := promauto.With(r.config.lockMetrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_auction_released_lock", Help: "The highest auction lock whose key the node serves."},
		func() float64 { return float64(r.GetReleasedThrough()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_auction_release_lag_locks", Help: "Due auction locks above the released one."},
		func() float64 { return float64(r.GetStatus().LagRounds) })
}
