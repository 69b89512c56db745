// Package intake measures what limits the admission of bids: the time to the next cutoff, the links and the free
// disk space. It passes those limits to package admission, and reports them to the operator.
package intake

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/cutoff"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundlimit"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// marginSampleCount closes take part in the needed margin, or those of a minute if that is more.
const marginSampleCount = 60

// TimingSource reads the cutoff and the state of the links, which limit the admission window.
type TimingSource struct {
	Clock *cutoff.Clock
	Group *replication.Group
	Log   *bidlog.Log
}

// GetTiming implements admission.Config.GetTiming.
func (s TimingSource) GetTiming() admission.Timing {
	cutoffRound, nextCutoffIn := s.Clock.FindLastRound()
	untilCutoff := nextCutoffIn
	path, progress := s.Group.GetCommitPath(), s.Log.GetProgress()
	if progress.ClosedThrough < cutoffRound {
		untilCutoff = 0
	}
	return admission.Timing{
		CutoffRound: cutoffRound, UntilCutoff: untilCutoff, NextCutoffIn: nextCutoffIn, Margin: progress.Cutoff.Margin,
		LeaderRoundTrip: path.LeaderRoundTrip, MajorityRoundTrip: path.MajorityRoundTrip, IsLagging: path.IsLagging,
	}
}

// reporter tells the operator whether the links keep up with the bids and with the cutoff margin.
type reporter struct {
	TimingSource
	admitter *admission.Admitter
	trees    *bidtree.Cache
	getChain func() *network.Chain
	// neededMargin is a time.Duration.
	neededMargin atomic.Int64
}

// StartReporter adds the admission window and the needed cutoff margin to the status and metrics of runtime.
func StartReporter(runtime *node.Runtime, timing TimingSource, admitter *admission.Admitter, trees *bidtree.Cache, getChain func() *network.Chain) {
	r := &reporter{TimingSource: timing, admitter: admitter, trees: trees, getChain: getChain}
	runtime.Go("needed margin", r.measureCloses)
	runtime.OnStatus(r.fillStatus)
	addGauge := func(name, help string, read func() float64) {
		promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_gateway_" + name, Help: help}, read)
	}
	addGauge("intake_window_bytes", "Bytes of bids that may wait for their commit.",
		func() float64 { return float64(admitter.GetIntake().WindowBytes) })
	addGauge("intake_limited", "1 if slow commits have made this gateway refuse bids in the last 10 s.", func() float64 {
		if admitter.GetIntake().IsLimited {
			return 1
		}
		return 0
	})
	addGauge("needed_margin_seconds", "The largest cutoff margin that this gateway needed to offer any of its recent bid sets in time.",
		func() float64 { return time.Duration(r.neededMargin.Load()).Seconds() })
}

func (r *reporter) fillStatus(status *tuvalov1.NodeStatus) {
	intake := r.admitter.GetIntake()
	status.IntakeWindowBytes, status.IntakeLimited = uint64(intake.WindowBytes), intake.IsLimited
	// Rounding up keeps 0 for a gateway without a measurement.
	status.NeededMarginMs = uint32((time.Duration(r.neededMargin.Load()) + time.Millisecond - 1).Milliseconds())
	path := r.Group.GetCommitPath()
	if path.IsLagging {
		status.Problems = append(status.Problems, "the bid log is more than a second behind the leader's; check this gateway's link and disk")
	}
	for _, member := range r.getChain().GetGateways() {
		if intake.IsLimited && member.Identity == path.AwaitedPeer {
			status.IntakeLimitingPeer = member.Name
		}
	}
}

// measureCloses times each round from its cutoff until its bid set can have reached the registry.
func (r *reporter) measureCloses(ctx context.Context) error {
	genesis := r.getChain().Genesis
	samples := make([]time.Duration, roundlimit.Scale(marginSampleCount, genesis.GetPeriod()))
	for sampleCount, round := 0, network.Round(0); ctx.Err() == nil; {
		// Only a cutoff that is still ahead counts. The rounds of a backlog would measure its outage.
		cutoffRound, _ := r.Clock.FindLastRound()
		if _, hasEstimate := r.Clock.EstimateTime(); cutoffRound == 0 || !hasEstimate || !r.Group.GetStatus().CaughtUp {
			wakeup.Sleep(ctx, genesis.GetPeriod())
			continue
		}
		round = max(round, cutoffRound) + 1
		if _, err := r.trees.WaitBidSet(ctx, round); err != nil {
			continue
		}
		now, _ := r.Clock.EstimateTime()
		cutoffTime := genesis.GetTriggerTime(round).Add(-r.Log.GetProgress().Cutoff.Margin)
		// The registry nodes are about as far away as the other gateways.
		offerTime := r.Group.GetCommitPath().MajorityRoundTrip / 2
		samples[sampleCount%len(samples)] = max(now.Sub(cutoffTime), 0) + offerTime
		sampleCount++
		r.neededMargin.Store(int64(slices.Max(samples)))
	}
	return nil
}
