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
	// minKeyperSpacing is the mean time between a busy gateway's calls to the keypers, unless they ask for more.
	minKeyperSpacing = 40 * time.Millisecond
	// keyperBurstCount calls after an idle time do not wait for minKeyperSpacing.
	keyperBurstCount = 10
)

// keyperPacer combines the requests for a copy at the keypers into few calls, because every market shares their CPU.
type keyperPacer struct {
	due chan struct{}
	// spacing is the time.Duration that the keypers asked for in the last call.
	spacing atomic.Int64

	mutex sync.Mutex
	// unsent is closed at the end of the next call. It is nil while nobody has requested one.
	unsent chan struct{}
}

func newKeyperPacer() *keyperPacer { return &keyperPacer{due: make(chan struct{}, 1)} }

// requestCopy returns a channel that is closed at the end of a call that has not started yet.
func (p *keyperPacer) requestCopy() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unsent == nil {
		p.unsent = make(chan struct{})
		wakeup.Signal(p.due)
	}
	return p.unsent
}

// run calls send for the requests. send returns the spacing that the keypers ask for.
func (p *keyperPacer) run(ctx context.Context, send func() time.Duration) error {
	var calls errgroup.Group
	calls.SetLimit(maxConfirmationCount)
	limiter := rate.NewLimiter(rate.Every(minKeyperSpacing), keyperBurstCount)
	for sentAt := (time.Time{}); ; sentAt = time.Now() {
		select {
		case <-ctx.Done():
		case <-p.due:
		}
		spacingLeft := time.Until(sentAt.Add(time.Duration(p.spacing.Load())))
		if !wakeup.Sleep(ctx, max(limiter.Reserve().Delay(), spacingLeft)) || ctx.Err() != nil {
			return calls.Wait()
		}
		calls.Go(func() error {
			p.mutex.Lock()
			done := p.unsent
			p.unsent = nil
			p.mutex.Unlock()
			p.spacing.Store(int64(send()))
			// A call that the shutdown has cancelled stands for no copy.
			if ctx.Err() == nil {
				close(done)
			}
			return nil
		})
	}
}
