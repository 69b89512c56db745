package consistency

import (
	"context"
	"fmt"
	"sync"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

// RefreshInterval leaves most of credential.MaxStaleness for the round trips, so that a read normally does not wait.
const RefreshInterval = credential.MaxStaleness / 4

// maxReadyStaleness is the time within which a round is due to open, and outlasts an election.
const maxReadyStaleness = 3 * time.Second

// Freshness records when this gateway last showed that its copy of some state was current.
// A gateway that is cut off or paused notices nothing by itself, so only an answer counts as evidence.
type Freshness struct {
	// source names the nodes that answer confirm.
	source string
	// confirm returns once the local copy holds every change that was acknowledged before the call.
	confirm func(context.Context) error

	mutex sync.Mutex
	// confirmedAt is the start of the latest successful call of confirm.
	confirmedAt time.Time
	changed     wakeup.Broadcast
}

// run starts each call of confirm without waiting for the earlier ones, because a round trip may exceed the interval.
func (f *Freshness) run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, RefreshInterval) {
		calls.Go(func() { _ = f.ConfirmNow(ctx) }) // The next call repeats a failed one.
	}
	return nil
}

// ConfirmNow returns once the local copy holds every change that was acknowledged before the call.
func (f *Freshness) ConfirmNow(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ReplicationTimeout)
	defer cancel()
	startedAt := time.Now()
	if err := f.confirm(ctx); err != nil {
		return fmt.Errorf("this gateway cannot confirm that it is up to date: %w", err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if startedAt.After(f.confirmedAt) {
		f.confirmedAt = startedAt
		f.changed.Notify()
	}
	return nil
}

// WaitRecent returns once the local copy holds every change that was acknowledged credential.MaxStaleness before the call.
func (f *Freshness) WaitRecent(ctx context.Context) error {
	for startedAt := time.Now(); ; {
		f.mutex.Lock()
		staleness, changed := startedAt.Sub(f.confirmedAt), f.changed.GetChannel()
		f.mutex.Unlock()
		if staleness <= credential.MaxStaleness {
			return nil
		}
		if timeout := ReplicationTimeout - time.Since(startedAt); timeout <= 0 || !wakeup.Wait(ctx, changed, timeout) {
			return fmt.Errorf("this gateway cannot confirm that it is up to date: no recent answer from %s", f.source)
		}
	}
}

// addProblem makes a gateway not ready without a recent confirmation. A replica's own view of its lag rests on the
// leader's last report, which is old after a pause or a partition. Any other problem names the cause better.
func (f *Freshness) addProblem(status *tuvalov1.NodeStatus) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(status.Problems) == 0 && time.Since(f.confirmedAt) > maxReadyStaleness {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"this gateway has not confirmed with %s in the last %s that it is up to date; check the links and disks", f.source, maxReadyStaleness))
	}
}
