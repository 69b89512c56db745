package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// watchHorizon is how long before its trigger a round is watched. In that time the
	// sealed bids of the largest round cross a link of 600 Mbit/s.
	watchHorizon = 30 * time.Second
	// triggerSampleLifetime is how long the waiting calls share one reading of the network's trigger.
	triggerSampleLifetime = 10 * time.Second
)

// OpenRound waits until round has been released and returns its bids. Call it
// before the trigger for the lowest latency. A call that waits costs next to nothing.
func (e *Exchange) OpenRound(ctx context.Context, round network.Round) (*OpenedRound, error) {
	var early *EarlyRound
	if err := e.openRound(ctx, e.client.selectRounds(), round, newThrottle(unlimited), func(opened *EarlyRound) { early = opened }); err != nil {
		return nil, err
	}
	return early.addRelease(ctx)
}

// openRound either calls deliver once or fails. It returns errSuspended only if throttle allows that.
func (e *Exchange) openRound(ctx context.Context, scope bidScope, round network.Round, throttle *throttle, deliver func(*EarlyRound)) error {
	ctx, cancel := e.client.bindContext(ctx)
	defer cancel()
	if err := e.waitForHorizon(ctx, round); err != nil {
		return fmt.Errorf("open round %d: %w", round, err)
	}
	entry, err := e.client.waitScheduleEntry(ctx, round)
	if err != nil {
		return err
	}
	var retry retryCounter
	var lastError error
	for isSingle := false; ; {
		chain := e.client.GetChain()
		gateways := e.client.bulkNodes.getMembers(network.RoleGateway)
		if isSingle {
			gateways = e.client.bulkNodes.listGateways()[:1]
		}
		err := newOpening(e, scope, entry, round, gateways, throttle).run(ctx, lastError, deliver)
		if err == nil || errors.Is(err, errSuspended) {
			return err
		}
		restart, isRestart := errors.AsType[restartError](err)
		if !isRestart && e.mayBeRefusedBySuccessors(ctx, chain, err) {
			restart.cause = err
		} else if !isRestart {
			return fmt.Errorf("open round %d: %w", round, markExpired(err))
		}
		if errors.Is(restart.cause, ErrInvalidAnswer) {
			e.logWarning("a round has failed verification and is being retried", "", "round", round, "error", restart.cause)
		}
		// If the gateways' answers do not fit together, only those of a single one show whether it is right.
		lastError, isSingle = restart.cause, !isSingle && errors.Is(restart.cause, ErrInvalidAnswer)
		if !wakeup.Sleep(ctx, retry.drawNextDelay()-retryPolicy.Min) {
			return fmt.Errorf("open round %d: %w", round, explainTimeout(ctx, lastError))
		}
	}
}

// waitForHorizon sleeps until watchHorizon before the trigger of round, with no request at any node.
func (e *Exchange) waitForHorizon(ctx context.Context, round network.Round) error {
	genesis := e.client.genesis
	if genesis.CheckRound(round) != nil {
		return nil // The schedule refuses it.
	}
	for triggerTime := genesis.GetTriggerTime(round); time.Until(triggerTime) > watchHorizon; {
		// The local clock may be slow, so the network's trigger can end the wait too.
		sleep := min(time.Until(triggerTime)-watchHorizon, triggerSampleLifetime)
		if latest := e.sampleTrigger(); latest != nil && latest.round > 0 {
			remaining := triggerTime.Sub(genesis.GetTriggerTime(min(latest.round, round))) - time.Since(latest.receivedAt)
			if sleep = min(remaining, time.Until(triggerTime)) - watchHorizon; sleep <= 0 {
				break
			}
		}
		if !wakeup.Sleep(ctx, sleep) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// sampleTrigger returns the latest reading of the network's trigger, or nil if none has succeeded.
func (e *Exchange) sampleTrigger() *triggerObservation {
	e.triggerQueries.Do(func() {
		ctx, cancel := context.WithTimeout(e.client.lifetime, probeTimeout)
		defer cancel()
		_, _ = e.client.fetchProgress(ctx, 0) // It records its answer.
	})
	return e.client.triggers.latest.Load()
}
