package witness

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxConfirmationCount bounds the confirmations in flight, and leaves half of a connection's calls to the reports.
	maxConfirmationCount = 16
	// confirmationSpacing is the least mean time between a gateway's confirmations. Each costs most keypers a call and every
	// registry node an fsync. It does not exceed core.MinAppendInterval, so a busy leader confirms each append at once.
	confirmationSpacing = 6 * time.Millisecond
	// confirmationBurstCount absorbs the jitter of commits, and the append of a close, which waits for no interval.
	confirmationBurstCount = 3
)

var errObsolete = errors.New("this gateway's data is from before a recovery")

// confirmation is one call to both witnesses.
type confirmation struct {
	// isShared is set if the other gateways get notices of it.
	isShared bool
	// The following fields are set when the call starts. applied and reserved are set only if isShared is.
	committed replication.Checkpoint
	applied   Position
	reserved  roundset.Set
	// fetchCount is the result of CountPossibleFetches before the registry was called.
	fetchCount uint64
	keyperCall *keyperCall
	// done is closed once a registry majority has synced the record, or err is set.
	done chan struct{}
	err  error
}

// Decision tells Confirm what an answer rests on.
type Decision struct {
	// NeedsConfirmation is false if the answer rests on nothing in the log.
	NeedsConfirmation bool
	// AppendedRounds is set only if the answer rests on nothing but bids that this decision has appended, and has their rounds.
	// Any confirmation of their entries has then started during the call, so the leader's can replace this gateway's.
	AppendedRounds []network.Round
}

// Confirm runs decide, which proposes commands or reads their effect. If decide needs a confirmation, Confirm returns nil
// only once the group is of the current generation and no restore of its disks can lose that effect undetected.
// It repeats decide after an election, so decide must be idempotent. An error leaves the outcome unknown.
func (c *Client) Confirm(ctx context.Context, decide func() (Decision, error)) error {
	for {
		before := c.group.GetCommitted()
		decision, err := decide()
		if err != nil || !decision.NeedsConfirmation {
			return err
		}
		after := c.group.GetCommitted()
		if len(decision.AppendedRounds) == 0 || !c.notices.waitConfirmed(ctx, after, decision.AppendedRounds) {
			if after, err = c.confirmCommitted(ctx); err != nil {
				return err
			}
		}
		known := c.getRecord()
		if getGeneration(known).Compare(after.Generation) > 0 {
			return errObsolete
		}
		// An entry of a later term does not stand for earlier ones that a rollback may have removed in between.
		if isOneTerm(before, after) && known.GetFenceTerm() <= after.Committed.Term {
			return nil
		}
		if err := c.group.WaitReadIndex(ctx); err != nil {
			return err
		}
	}
}

// confirmCommitted returns once both witnesses hold an entry that was committed after the call.
func (c *Client) confirmCommitted(ctx context.Context) (replication.Checkpoint, error) {
	stored, err := c.storeCommitted(ctx)
	if err == nil {
		err = c.waitForKeypers(ctx, stored.keyperCall)
	}
	if err != nil {
		return replication.Checkpoint{}, err
	}
	return stored.committed, c.repeatAfterFetch(ctx, stored)
}

// repeatAfterFetch follows both answers to stored. It calls the registry again if that may have been
// restored since its answer, and may have read the keypers before they had the entry.
func (c *Client) repeatAfterFetch(ctx context.Context, stored *confirmation) (err error) {
	if c.positions.record.CountPossibleFetches() != stored.fetchCount {
		_, err = c.storeCommitted(ctx)
	}
	return err
}

// requestConfirmation returns a confirmation that has not started yet.
func (c *Client) requestConfirmation(isShared bool) *confirmation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unsent == nil {
		c.unsent = &confirmation{done: make(chan struct{})}
		wakeup.Signal(c.confirmationDue)
	}
	c.unsent.isShared = c.unsent.isShared || isShared
	return c.unsent
}

// storeCommitted returns once a registry majority has synced an entry that was committed after the call.
func (c *Client) storeCommitted(ctx context.Context) (*confirmation, error) {
	for {
		requested := c.requestConfirmation(false)
		select {
		case <-requested.done:
			if requested.err == nil {
				return requested, nil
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
	var notices sync.WaitGroup
	defer notices.Wait()
	var calls errgroup.Group
	calls.SetLimit(maxConfirmationCount)
	limiter := rate.NewLimiter(rate.Every(confirmationSpacing), confirmationBurstCount)
	for {
		select {
		case <-ctx.Done():
			return calls.Wait()
		case <-c.confirmationDue:
		}
		if delay := limiter.Reserve().Delay(); delay > 0 {
			wakeup.Sleep(ctx, delay)
		}
		calls.Go(func() error {
			sent := c.startConfirmation()
			defer close(sent.done)
			if sent.isShared {
				notices.Go(func() { c.shareConfirmation(ctx, sent) })
			}
			_, sent.err = c.callMajority(ctx, transport.KindGeneration, &peerpb.GenerationRequest{Record: c.getRecord(), AwaitsSync: true})
			return nil
		})
	}
}

// startConfirmation adds this gateway's progress to the record, and requests the call of the keypers.
func (c *Client) startConfirmation() *confirmation {
	c.mutex.Lock()
	sent := c.unsent
	c.unsent = nil
	c.mutex.Unlock()
	if sent.isShared {
		// The reservations are read first, because the record may have to state that the keypers lack them.
		sent.reserved, sent.applied = c.keyperReserver.getConfirmed(), c.ReadPosition(func() {})
	}
	closedRound := c.log.GetClosedRound()
	sent.committed, sent.fetchCount = c.group.GetCommitted(), c.positions.record.CountPossibleFetches()
	// The committed entry is not before the applied one, but after a rollback it may not stand for it.
	sent.isShared = sent.isShared && isOneTerm(getCheckpoint(sent.applied.record), sent.committed)
	c.learnRecord(c.newOwnRecord(sent.committed, uint64(closedRound)))
	sent.keyperCall = c.keyperPacer.requestCall()
	return sent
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
		if applied, err := c.confirmCheckpoint(ctx); err == nil {
			c.group.SetConfirmedMembership(applied)
		}
	}
}

// confirmCheckpoint confirms and returns the replica's checkpoint, with its membership.
func (c *Client) confirmCheckpoint(ctx context.Context) (applied replication.Checkpoint, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err = c.Confirm(ctx, func() (_ Decision, err error) {
		if applied, err = c.group.GetCheckpoint(ctx); err == nil {
			c.learnRecord(newRecord(applied))
		}
		return Decision{NeedsConfirmation: true}, err
	})
	return applied, err
}
