package witness

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// minKeyperSpacing is the mean time between a busy follower's calls to the keypers, unless they ask for more.
	// The leader confirms for the whole group, so only confirmationSpacing limits it.
	minKeyperSpacing = 40 * time.Millisecond
	// keyperBurstCount calls after an idle time do not wait for minKeyperSpacing.
	keyperBurstCount = 10
)

// keyperCall is one attempt to confirm the record at the keypers.
type keyperCall struct {
	// err is valid once done is closed.
	done chan struct{}
	err  error
}

func (c *keyperCall) wait(ctx context.Context) error {
	select {
	case <-c.done:
		return c.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keyperPacer combines the requests for a confirmation by the keypers into few calls, because every market shares their CPU.
type keyperPacer struct {
	due      chan struct{}
	isLeader func() bool
	// spacing is the time.Duration that the keypers asked for in the last call.
	spacing atomic.Int64

	mutex sync.Mutex
	// unsent is nil while nobody has requested a call.
	unsent *keyperCall
}

func newKeyperPacer(isLeader func() bool) *keyperPacer {
	return &keyperPacer{due: make(chan struct{}, 1), isLeader: isLeader}
}

// requestCall returns a call that has not started yet.
func (p *keyperPacer) requestCall() *keyperCall {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unsent == nil {
		p.unsent = &keyperCall{done: make(chan struct{})}
		wakeup.Signal(p.due)
	}
	return p.unsent
}

// run calls send for the requests. send returns the spacing that the keypers ask for.
func (p *keyperPacer) run(ctx context.Context, send func() (time.Duration, error)) error {
	var calls errgroup.Group
	calls.SetLimit(maxConfirmationCount)
	limiter := rate.NewLimiter(rate.Every(minKeyperSpacing), keyperBurstCount)
	for sentAt := (time.Time{}); ; sentAt = time.Now() {
		select {
		case <-ctx.Done():
		case <-p.due:
		}
		delay := time.Until(sentAt.Add(time.Duration(p.spacing.Load())))
		if !p.isLeader() {
			delay = max(delay, limiter.Reserve().Delay())
		}
		if delay > 0 && !wakeup.Sleep(ctx, delay) || ctx.Err() != nil {
			return calls.Wait()
		}
		calls.Go(func() error {
			p.mutex.Lock()
			call := p.unsent
			p.unsent = nil
			p.mutex.Unlock()
			spacing, err := send()
			p.spacing.Store(int64(spacing))
			call.err = err
			close(call.done)
			return nil
		})
	}
}
