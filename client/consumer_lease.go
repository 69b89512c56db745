package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// LeaseDuration is how long a standby waits for a silent holder. It exceeds an election of the gateways.
// Both sides measure it on their own monotonic clocks, the holder from before its renewal and the standby from after it.
const LeaseDuration = 5 * time.Second

const (
	renewalInterval = time.Second
	// minRenewalInterval bounds the commands that a holder adds to the gateways' log while it catches up.
	minRenewalInterval  = 50 * time.Millisecond
	standbyPollInterval = 250 * time.Millisecond
)

// ErrLeaseLost means that another process has taken the consumer over.
var ErrLeaseLost = errors.New("another process has taken over")

// ConsumerLease is the right to move one consumer's position. It is safe for concurrent use.
//
// The position passes only the rounds given to Advance, so a successor skips none. It repeats those after the last
// renewal. A holder that calls WaitValid before each round has started all of them within LeaseDuration of that renewal.
type ConsumerLease struct {
	name   string
	holder uint64
	// next is the highest argument of Advance, or the position at the acquisition.
	next     atomic.Uint64
	advanced chan struct{}
	// renewedAt is when the last successful renewal was sent.
	renewedAt atomic.Pointer[time.Time]
	renewed   wakeup.Broadcast
}

// AcquireConsumer waits until no live process holds the consumer name, and takes it. It calls onStandby once if it has to wait.
func (e *Exchange) AcquireConsumer(ctx context.Context, name string, onStandby func()) (*ConsumerLease, error) {
	lease := &ConsumerLease{name: name, holder: rand.Uint64() | 1, advanced: make(chan struct{}, 1)}
	var previous *tuvalov1.Consumer
	var silence time.Duration
	for observedAt := time.Now(); ; {
		list, err := e.fetchConsumers(ctx)
		consumer := findConsumer(list, name)
		if err == nil && consumer == nil {
			err = ErrUnknownConsumer
		}
		if err != nil {
			return nil, fmt.Errorf("consumer %.80q: %w", name, err)
		}
		// An outage of the gateways has silenced the holder too, so a slow answer counts only in part.
		if silence += min(time.Since(observedAt), renewalInterval); previous == nil || consumer.GetRevision() != previous.GetRevision() {
			silence = 0
		}
		if observedAt = time.Now(); consumer.GetHolder() == 0 || silence >= LeaseDuration {
			acquired, err := lease.sendUpdate(ctx, e, &tuvalov1.UpdateConsumerRequest{ReplacedRevision: new(consumer.GetRevision())})
			if err == nil {
				lease.next.Store(acquired.GetNextRound())
				return lease, nil
			} else if !errors.Is(err, ErrLeaseLost) {
				return nil, err
			}
		} else if previous == nil {
			// A renewal without the lease changes nothing. It shows now, and not at the takeover, whether the credential is the owner's.
			if _, err := lease.sendUpdate(ctx, e, &tuvalov1.UpdateConsumerRequest{}); err != nil && !errors.Is(err, ErrLeaseLost) {
				return nil, err
			}
			onStandby()
		}
		if previous = consumer; !wakeup.Sleep(ctx, standbyPollInterval) {
			return nil, context.Cause(ctx)
		}
	}
}

func (l *ConsumerLease) sendUpdate(ctx context.Context, e *Exchange, request *tuvalov1.UpdateConsumerRequest) (*tuvalov1.Consumer, error) {
	request.Name, request.Holder, request.NextRound = l.name, l.holder, l.next.Load()
	sentAt := time.Now()
	list, err := callConsumers(ctx, e, callNodes, request, tuvalov1connect.ConsumerServiceClient.UpdateConsumer)
	consumer := findConsumer(list, l.name)
	switch {
	case err != nil:
	case consumer == nil:
		err = ErrUnknownConsumer
	case request.GetReleasesLease() && consumer.GetNextRound() >= request.GetNextRound():
		return consumer, nil
	case consumer.GetHolder() != l.holder:
		err = ErrLeaseLost
	default:
		l.renewedAt.Store(&sentAt)
		l.renewed.Notify()
		return consumer, nil
	}
	return nil, fmt.Errorf("consumer %s: %w", l.name, err)
}

// GetNextRound returns the first round that the consumer has not passed.
func (l *ConsumerLease) GetNextRound() network.Round { return network.Round(l.next.Load()) }

// Advance states that all rounds before next are processed, and returns at once. Run sends that to the gateways.
func (l *ConsumerLease) Advance(next network.Round) {
	for current := l.next.Load(); current < uint64(next); current = l.next.Load() {
		if l.next.CompareAndSwap(current, uint64(next)) {
			wakeup.Signal(l.advanced)
		}
	}
}

// Run renews the lease and saves the position, through any outage, until ctx ends or a renewal is refused.
// After a refusal of the credential, call it again with another Exchange.
func (l *ConsumerLease) Run(ctx context.Context, e *Exchange) error {
	for wakeup.Sleep(ctx, minRenewalInterval) {
		wakeup.Wait(ctx, l.advanced, renewalInterval-minRenewalInterval)
		if _, err := l.sendUpdate(ctx, e, &tuvalov1.UpdateConsumerRequest{}); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// WaitValid returns once no standby can have taken over. It needs Run.
func (l *ConsumerLease) WaitValid(ctx context.Context) error {
	for {
		renewed := l.renewed.GetChannel()
		// The monotonic clock stops while the machine is suspended.
		if at := *l.renewedAt.Load(); max(time.Since(at), time.Since(at.Round(0))) < LeaseDuration {
			return nil
		}
		select {
		case <-renewed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Release saves the position and lets a standby take over at once. Call it after Run has returned.
func (l *ConsumerLease) Release(ctx context.Context, e *Exchange) error {
	_, err := l.sendUpdate(ctx, e, &tuvalov1.UpdateConsumerRequest{ReleasesLease: true})
	return err
}
