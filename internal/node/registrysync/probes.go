package registrysync

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// probeSpacing is the longest that a caller waits for its probe to leave while another is in flight.
	probeSpacing = time.Millisecond
	// probeResendInterval repairs a lost probe or answer when no new caller does.
	probeResendInterval = 100 * time.Millisecond
	// maxBatchCount bounds the probes in flight. Further callers share the unsent batch.
	maxBatchCount = 1024
)

// ErrRegistryNotCurrent marks a denial that must wait, because the registry's disks may be old copies.
var ErrRegistryNotCurrent = errors.New("no registry majority has read the keypers since its start; check the keypers and their links to the registry")

// probeBatch is the callers that share one probe.
type probeBatch struct {
	sequence uint64
	sentAt   time.Time
	// result is valid once done is closed.
	result trigger.Result
	done   chan struct{}
}

type probes struct {
	follower *Follower
	wake     chan struct{}
	latency  prometheus.Histogram

	mutex  sync.Mutex
	prober *trigger.Prober
	// unsent collects callers until the next probe leaves. inFlight is in order of sequence.
	unsent   *probeBatch
	inFlight []*probeBatch
	sentAt   time.Time
}

func newProbes(f *Follower) *probes {
	p := &probes{follower: f, wake: make(chan struct{}, 1), prober: trigger.NewProber(rand.Uint64())}
	p.latency = promauto.With(f.config.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name:    "tuvalo_probe_latency_seconds",
		Help:    "Time from sending a probe to the answers of a registry majority.",
		Buckets: LatencyBuckets,
	})
	f.config.Mesh.Handle(transport.KindProbeAnswer, p.handleAnswer)
	f.config.Go("probes", p.runSender)
	return p
}

// Probe returns a round such that no higher round was due when Probe was called.
// It takes one round trip to a registry majority, whatever other calls are in
// flight, and fails only when ctx ends.
func (f *Follower) Probe(ctx context.Context) (network.Round, error) {
	triggered := f.getTriggeredRound()
	batch, err := f.probes.run(ctx)
	if err != nil {
		return 0, err
	}
	return max(batch.result.Round, triggered), nil
}

// probeCurrentMajority returns an upper bound of the assignments that any node had served at the call. This node then has
// every roster that was confirmed by that time. Only current registry nodes count, because a restored one understates both.
func (p *probes) probeCurrentMajority(ctx context.Context) (assignmentCount uint64, err error) {
	batch, err := p.run(ctx)
	if err != nil {
		return 0, err
	}
	result, ok := batch.result, true
	if result.AssignmentCount == trigger.UnknownAssignmentCount && wakeup.Sleep(ctx, HedgeDelay) {
		// The batch has only the fastest majority's answers.
		roster := p.follower.GetChain().GetLatestRoster()
		p.mutex.Lock()
		result, ok = p.prober.GetResult(roster, batch.sequence)
		p.mutex.Unlock()
	}
	if !ok || result.AssignmentCount == trigger.UnknownAssignmentCount {
		return 0, ErrRegistryNotCurrent
	}
	return result.AssignmentCount, nil
}

// run returns the caller's batch once that is done.
func (p *probes) run(ctx context.Context) (*probeBatch, error) {
	p.mutex.Lock()
	isNew := p.unsent == nil
	if isNew {
		p.unsent = &probeBatch{done: make(chan struct{})}
	}
	batch := p.unsent
	if isNew {
		p.sendIfDue()
		wakeup.Signal(p.wake)
	}
	p.mutex.Unlock()
	select {
	case <-batch.done:
		return batch, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("no registry majority answered the probe: %w", ctx.Err())
	}
}

// getDelay returns the time until the next probe is due. It requires the mutex.
func (p *probes) getDelay() (delay time.Duration, isNeeded bool) {
	switch {
	case len(p.inFlight) == 0:
		return 0, p.unsent != nil
	case p.unsent != nil && len(p.inFlight) < maxBatchCount:
		return probeSpacing - time.Since(p.sentAt), true
	}
	return probeResendInterval - time.Since(p.sentAt), true
}

// sendIfDue requires the mutex, which also keeps probes in order on each connection.
func (p *probes) sendIfDue() {
	if delay, isNeeded := p.getDelay(); !isNeeded || delay > 0 {
		return
	}
	probe := p.prober.StartProbe()
	p.sentAt = time.Now()
	if p.unsent != nil && len(p.inFlight) < maxBatchCount {
		p.unsent.sequence, p.unsent.sentAt = probe.Sequence, p.sentAt
		p.inFlight, p.unsent = append(p.inFlight, p.unsent), nil
	}
	encoded := probe.Encode()
	for _, member := range p.follower.GetChain().GetLatestRoster().Registries {
		p.follower.config.Mesh.Send(member.Identity, transport.KindProbe, encoded)
	}
}

// runSender sends the probes that are due after a delay.
func (p *probes) runSender(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.wake:
		case <-timer.C:
		}
		p.mutex.Lock()
		p.sendIfDue()
		if delay, isNeeded := p.getDelay(); isNeeded {
			timer.Reset(delay)
		}
		p.mutex.Unlock()
	}
}

func (p *probes) handleAnswer(from network.Identity, payload []byte) {
	if answer, err := trigger.ParseAnswer(payload); err == nil && !p.follower.heads.hasConflict(from) {
		p.mutex.Lock()
		p.prober.AddAnswer(from, answer)
		p.mutex.Unlock()
		p.completeBatches()
	}
}

func (p *probes) completeBatches() {
	roster := p.follower.GetChain().GetLatestRoster()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.inFlight) > 0 {
		batch := p.inFlight[0]
		var ok bool
		if batch.result, ok = p.prober.GetResult(roster, batch.sequence); !ok {
			break
		}
		close(batch.done)
		p.latency.Observe(time.Since(batch.sentAt).Seconds())
		p.inFlight = p.inFlight[1:]
	}
	p.sendIfDue()
}
