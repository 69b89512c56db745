package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

// confirmationInterval leaves most of credential.MaxStaleness for the round trips, so that a read normally does not wait.
const confirmationInterval = credential.MaxStaleness / 4

// maxReadyStaleness is the time within which a round is due to open, and outlasts an election.
const maxReadyStaleness = 3 * time.Second

// confirmation records when this gateway last showed that its copy of some state was current.
// A gateway that is cut off or paused notices nothing by itself, so only an answer counts as evidence.
type confirmation struct {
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
func (c *confirmation) run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, confirmationInterval) {
		calls.Go(func() { _ = c.confirmNow(ctx) }) // The next call repeats a failed one.
	}
	return nil
}

// confirmNow returns once the local copy holds every change that was acknowledged before the call.
func (c *confirmation) confirmNow(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	startedAt := time.Now()
	if err := c.confirm(ctx); err != nil {
		return convertError(fmt.Errorf("this gateway cannot confirm that it is up to date: %w", err))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startedAt.After(c.confirmedAt) {
		c.confirmedAt = startedAt
		c.changed.Notify()
	}
	return nil
}

// waitRecent returns once the local copy holds every change that was acknowledged credential.MaxStaleness before the call.
func (c *confirmation) waitRecent(ctx context.Context) error {
	for startedAt := time.Now(); ; {
		c.mutex.Lock()
		staleness, changed := startedAt.Sub(c.confirmedAt), c.changed.GetChannel()
		c.mutex.Unlock()
		if staleness <= credential.MaxStaleness {
			return nil
		}
		if timeout := replicationTimeout - time.Since(startedAt); timeout <= 0 || !wakeup.Wait(ctx, changed, timeout) {
			return convertError(fmt.Errorf("this gateway cannot confirm that it is up to date: no recent answer from %s", c.source))
		}
	}
}

// addProblem makes a gateway not ready without a recent confirmation. A replica's own view of its lag rests on the
// leader's last report, which is old after a pause or a partition. Any other problem names the cause better.
func (c *confirmation) addProblem(status *tuvalov1.NodeStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(status.Problems) == 0 && time.Since(c.confirmedAt) > maxReadyStaleness {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"this gateway has not confirmed with %s in the last %s that it is up to date; check the links and disks", c.source, maxReadyStaleness))
	}
}

// startConfirmations starts the confirmations of the roster and generation, and of the log with its revocations.
func (g *gateway) startConfirmations() {
	// A registry node's answer counts only if it knows no later roster, and it sends none to an obsolete generation.
	g.registryConfirmation = &confirmation{source: "a registry majority", confirm: func(ctx context.Context) error {
		_, err := g.follower.Probe(ctx)
		return err
	}}
	g.logConfirmation = &confirmation{source: "the bid log's leader", confirm: g.log.WaitCurrent}
	g.runtime.Go("registry confirmations", g.registryConfirmation.run)
	g.runtime.Go("log confirmations", g.logConfirmation.run)
	g.runtime.OnStatus(g.registryConfirmation.addProblem)
	g.runtime.OnStatus(g.logConfirmation.addProblem)
}
