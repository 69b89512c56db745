package releasedriver

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/priority"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (r *Releaser) run(ctx context.Context, changes <-chan struct{}) error {
	r.mutex.Lock()
	r.ctx, r.running = ctx, true
	r.mutex.Unlock()
	r.followSchedule()
	for _, peer := range r.follower.ListPeers(network.RoleKeyper, network.RoleGateway) {
		r.updateConnection(peer)
	}
	for {
		select {
		case <-changes:
			r.followSchedule()
		case <-r.timer.C:
			r.update(func(time.Time) { r.deadline = time.Time{} })
		case <-ctx.Done():
			r.mutex.Lock()
			r.running = false
			r.mutex.Unlock()
			r.workers.Wait()
			return nil
		}
	}
}

func (r *Releaser) followSchedule() {
	due, receivedAt := r.series.GetDue()
	r.dueRound.Store(uint64(due))
	first, last := r.series.GetScheduledRange()
	r.update(func(time.Time) {
		r.reports.addTrigger(due, receivedAt)
		r.machine.HandleSchedule(first, last)
		r.followErasures()
		r.machine.HandleTrigger(due, receivedAt)
	})
}

// update applies one event to the machine and carries out its output.
func (r *Releaser) update(apply func(now time.Time)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.running {
		return
	}
	now := time.Now()
	apply(now)
	if r.series.IsLocks {
		r.followErasures() // A release can be the last one before an erased lock.
	}
	output := r.machine.Flush(now)
	for _, job := range output.Jobs {
		r.workers.Go(func() {
			if job.IsBackground {
				priority.RunLow(r.config.Log, job.Run)
			} else {
				job.Run()
			}
			r.update(func(now time.Time) { r.machine.HandleJob(now, job) })
		})
	}
	r.store.enqueue(output.Records, output.Shares)
	r.store.dateArrivals(output.Arrivals)
	if output.HasUnverifiedReleases {
		wakeup.Signal(r.store.needsTimestamp)
	}
	if output.BacklogAdvanced {
		r.recordBacklogProgress(now, r.GetReleasedThrough())
	}
	r.publish(output.Keys, output.Records)
	for _, envelope := range output.Messages {
		if !r.config.Mesh.Send(envelope.To, r.series.Kinds.Release, envelope.Message.Encode()) {
			r.metrics.droppedMessages.Inc()
		}
	}
	for _, request := range output.Fetches {
		r.workers.Go(func() { r.fetchRange(r.ctx, request) })
	}
	for _, record := range output.Records {
		if latency, isLive := r.reports.addRelease(record.Release.Round, now); isLive {
			r.metrics.releaseLatency.Observe(latency.Seconds())
		}
	}
	// Postponing the timer is far cheaper than waking an idle process for nothing.
	if !output.Deadline.IsZero() && !output.Deadline.Equal(r.deadline) {
		r.deadline = output.Deadline
		r.timer.Reset(time.Until(output.Deadline))
	}
}
