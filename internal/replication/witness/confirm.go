package witness

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// maxConfirmationCount bounds the confirmations in flight, and leaves half of a connection's calls to the reports.
const maxConfirmationCount = 16

var errObsolete = errors.New("this gateway's data is from before a recovery")

// confirmation is one report that waits for the registry's disks.
type confirmation struct {
	// The other fields are valid once done is closed.
	done      chan struct{}
	committed replication.Checkpoint
	err       error
	// keyperCall takes that entry to the keypers.
	keyperCall *keyperCall
}

// Confirm runs decide, which proposes commands or reads their effect. If decide needs a confirmation, Confirm returns nil
// only once the group is of the current generation and no restore of its disks can lose that effect undetected.
// It repeats decide after an election, so decide must be idempotent. An error leaves the outcome unknown.
func (c *Client) Confirm(ctx context.Context, decide func() (needsConfirmation bool, err error)) error {
	for {
		before := c.group.GetCommitted()
		if needsConfirmation, err := decide(); err != nil || !needsConfirmation {
			return err
		}
		fetchCount := c.positions.record.CountPossibleFetches()
		stored, err := c.storeCommitted(ctx)
		if err == nil {
			err = c.waitForKeypers(ctx, stored.keyperCall)
		}
		// The registry may have been restored since its answer, and may have read the keypers before they had the entry.
		if err == nil && c.positions.record.CountPossibleFetches() != fetchCount {
			_, err = c.storeCommitted(ctx)
		}
		if err != nil {
			return err
		}
		after := stored.committed
		if c.isSuperseded(after.Generation) {
			return errObsolete
		}
		// An entry of a later term does not stand for earlier ones that a rollback may have removed in between.
		isOneTerm := before.Generation == after.Generation && before.Committed.Term == after.Committed.Term
		if isOneTerm && c.getRecord().GetFenceTerm() <= after.Committed.Term {
			return nil
		}
		if err := c.group.WaitReadIndex(ctx); err != nil {
			return err
		}
	}
}

// storeCommitted returns once a registry majority has synced an entry that was committed after the call.
func (c *Client) storeCommitted(ctx context.Context) (*confirmation, error) {
	for {
		c.mutex.Lock()
		if c.unsent == nil {
			c.unsent = &confirmation{done: make(chan struct{})}
			wakeup.Signal(c.confirmationDue)
		}
		shared := c.unsent
		c.mutex.Unlock()
		select {
		case <-shared.done:
			if shared.err == nil {
				return shared, nil
			}
		case <-ctx.Done():
		}
		if !wakeup.Sleep(ctx, catchUpRetryDelay) {
			return nil, fmt.Errorf(
				"no registry majority stored the bid log's position; check the registry nodes' links and disks: %w", ctx.Err())
		}
	}
}

func (c *Client) runConfirmations(ctx context.Context) error {
	var calls errgroup.Group
	calls.SetLimit(maxConfirmationCount)
	for {
		select {
		case <-ctx.Done():
			return calls.Wait()
		case <-c.confirmationDue:
		}
		calls.Go(func() error {
			c.sendConfirmation(ctx)
			return nil
		})
		wakeup.Sleep(ctx, reportSpacing)
	}
}

func (c *Client) sendConfirmation(ctx context.Context) {
	c.mutex.Lock()
	sent := c.unsent
	c.unsent = nil
	c.mutex.Unlock()
	defer close(sent.done)
	closedRound := c.log.GetClosedRound()
	sent.committed = c.group.GetCommitted()
	c.learnRecord(c.newOwnRecord(sent.committed, uint64(closedRound)))
	request := &peerpb.GenerationRequest{Record: c.getRecord(), AwaitsSync: true}
	sent.keyperCall = c.keyperPacer.requestCall()
	_, sent.err = c.callMajority(ctx, transport.KindGeneration, request)
}

// runMembershipConfirmations lets the leader go on to its next change of the membership. The leader repeats its request after a failure.
// It needs the keypers too, because a restored registry learns from them which membership a restarted voter must know.
func (c *Client) runMembershipConfirmations(ctx context.Context, requests <-chan struct{}) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-requests:
		}
		var applied replication.Checkpoint
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := c.Confirm(callContext, func() (_ bool, err error) {
			if applied, err = c.group.GetCheckpoint(callContext); err == nil {
				c.learnRecord(newRecord(applied))
			}
			return true, err
		})
		if cancel(); err == nil {
			c.group.SetConfirmedMembership(applied)
		}
	}
}
