package founding

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxCopiesPerSecond is what all gateways together may send to one keyper. A copy costs it about 0.1 ms of CPU.
const MaxCopiesPerSecond = 1000

// CopyBudget shares MaxCopiesPerSecond among the gateways that are sending copies.
type CopyBudget struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
	// reservations has the last call of each gateway that was charged.
	reservations map[network.Identity]copyReservation
}

type copyReservation struct {
	chargedAt time.Time
	spacing   time.Duration
}

// NewCopyBudget allows a burst of one second, because all markets close a round at the same time.
func NewCopyBudget() *CopyBudget {
	return &CopyBudget{limiter: rate.NewLimiter(MaxCopiesPerSecond, MaxCopiesPerSecond), reservations: map[network.Identity]copyReservation{}}
}

// ChargeCall returns the spacing between this call of gateway and its next one. It is 0 while the budget suffices.
func (b *CopyBudget) ChargeCall(gateway network.Identity) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A gateway that ignores its spacing must not raise that of the others without a bound.
	if last, now := b.reservations[gateway], time.Now(); now.Sub(last.chargedAt) >= last.spacing/2 {
		b.reservations[gateway] = copyReservation{now, b.limiter.ReserveN(now, 1).DelayFrom(now)}
	}
	return b.reservations[gateway].spacing
}
