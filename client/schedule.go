package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/entrycache"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// scheduleRefusalCount nodes must lack a round before it counts as
// unscheduled, because a single one may lag.
const scheduleRefusalCount = 3

// scheduleCache holds the most recently fetched entries. Entries never change.
type scheduleCache struct {
	// fetching lets one caller fetch while the thousands that need the same
	// entry at a key change wait for its result.
	fetching *semaphore.Weighted
	entrycache.Cache
}

// GetScheduleEntry returns the verified assignment and epoch of round. It fails
// with ErrUnscheduled if the round is before or beyond the schedule.
func (c *Client) GetScheduleEntry(ctx context.Context, round network.Round) (*network.ScheduleEntry, error) {
	entry, err := c.fetchScheduleEntry(ctx, round)
	if connect.CodeOf(err) != connect.CodeOutOfRange || isExpired(ctx) {
		return entry, err
	}
	progress, err := c.fetchProgress(ctx, 0)
	if err != nil {
		return nil, err
	}
	if round <= progress.LastScheduledRound {
		// The refusals were outdated, so only those of all nodes end the call now.
		if entry, err := c.askForScheduleEntry(ctx, round, math.MaxInt); connect.CodeOf(err) != connect.CodeOutOfRange {
			return entry, err
		}
	}
	retryAt := c.genesis.EstimateSchedulingTime(round, progress.LastScheduledRound, progress.TriggeredRound)
	return nil, &RefusalError{
		Reason: ErrUnscheduled,
		Message: fmt.Sprintf("round %d is beyond the schedule, whose last round is %d; retry at %s, "+
			"or ask the exchange to raise the registry's epochs_ahead",
			round, progress.LastScheduledRound, retryAt.UTC().Format(time.RFC3339Nano)),
		LastScheduledRound: progress.LastScheduledRound,
		RetryAt:            retryAt,
	}
}

// waitScheduleEntry is GetScheduleEntry, but waits until the schedule reaches round.
func (c *Client) waitScheduleEntry(ctx context.Context, round network.Round) (*network.ScheduleEntry, error) {
	var retry retryCounter
	for {
		entry, err := c.fetchScheduleEntry(ctx, round)
		if connect.CodeOf(err) != connect.CodeOutOfRange || ctx.Err() != nil {
			return entry, err
		}
		if !wakeup.Sleep(ctx, retry.drawNextDelay()) {
			return nil, explainTimeout(ctx, err)
		}
	}
}

// fetchScheduleEntry fails with the code OutOfRange for a round beyond the schedule.
func (c *Client) fetchScheduleEntry(ctx context.Context, round network.Round) (*network.ScheduleEntry, error) {
	return c.askForScheduleEntry(ctx, round, scheduleRefusalCount)
}

// askForScheduleEntry is fetchScheduleEntry with the refusalCount of a callPlan.
func (c *Client) askForScheduleEntry(ctx context.Context, round network.Round, refusalCount int) (*network.ScheduleEntry, error) {
	if entry := c.schedule.FindEntry(round); entry != nil {
		return entry, nil
	}
	if err := c.genesis.CheckRound(round); err != nil {
		return nil, &RefusalError{Reason: ErrUnscheduled, Message: err.Error(), isNeverScheduled: true}
	}
	// The wait is bounded, so that a stuck fetch of another round delays this one only briefly.
	waitContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if c.schedule.fetching.Acquire(waitContext, 1) == nil {
		defer c.schedule.fetching.Release(1)
	}
	if entry := c.schedule.FindEntry(round); entry != nil {
		return entry, nil
	}
	entry, err := callNodes(ctx, c, callPlan{listNodes: c.listScheduleNodes, refusalCount: refusalCount},
		func(ctx context.Context, node *endpoint) (*network.ScheduleEntry, error) {
			return c.fetchAssignment(ctx, node, round)
		})
	var refusal *connect.Error
	switch {
	case err == nil:
		c.schedule.AddEntry(entry)
		return entry, nil
	case ctx.Err() == nil && errors.As(err, &refusal) && refusal.Code() == connect.CodeNotFound:
		return nil, &RefusalError{Reason: ErrUnscheduled, Message: refusal.Message(), isNeverScheduled: true}
	}
	return nil, fmt.Errorf("get the epoch of round %d: %w", round, err)
}

func (c *Client) fetchAssignment(ctx context.Context, node *endpoint, round network.Round) (entry *network.ScheduleEntry, err error) {
	response, err := node.schedule.GetAssignment(ctx, connect.NewRequest(&tuvalov1.GetAssignmentRequest{Round: uint64(round)}))
	if err != nil {
		return nil, err
	}
	assignment, assignmentError := decodeAnswer((*convert.Reader).ReadAssignment, response.Msg.GetAssignment())
	endorsed, epochError := decodeAnswer((*convert.Reader).ReadEpoch, response.Msg.GetEpoch())
	if err := errors.Join(assignmentError, epochError); err != nil {
		return nil, err
	}
	if !assignment.Contains(round) {
		return nil, markInvalid(fmt.Errorf("assignment covers rounds %d to %d, not round %d", assignment.FirstRound, assignment.LastRound, round))
	}
	err = c.verifyAnswer(ctx, node, func(chain *network.Chain) error {
		epoch, err := chain.VerifyEpoch(endorsed)
		if err == nil {
			entry, err = chain.VerifyAssignment(assignment, epoch)
		}
		return err
	})
	return entry, err
}
