package quorum

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxWritesPerSecond is what all gateways together may send to one keyper. A write costs it about 0.1 ms of CPU.
const MaxWritesPerSecond = 1000

// WriteBudget shares MaxWritesPerSecond among the gateways that are writing.
type WriteBudget struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
	// reservations has the last call of each gateway that was charged.
	reservations map[network.Identity]writeReservation
}

type writeReservation struct {
	chargedAt time.Time
	spacing   time.Duration
}

// NewWriteBudget allows a burst of one second, because all markets close a round at the same time.
func NewWriteBudget() *WriteBudget {
	return &WriteBudget{limiter: rate.NewLimiter(MaxWritesPerSecond, MaxWritesPerSecond), reservations: map[network.Identity]writeReservation{}}
}

// ChargeCall returns the spacing between this call of gateway and its next one. It is 0 while the budget suffices.
func (b *WriteBudget) ChargeCall(gateway network.Identity) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A gateway that ignores its spacing must not raise that of the others without a bound.
	if last, now := b.reservations[gateway], time.Now(); now.Sub(last.chargedAt) >= last.spacing/2 {
		b.reservations[gateway] = writeReservation{now, b.limiter.ReserveN(now, 1).DelayFrom(now)}
	}
	return b.reservations[gateway].spacing
}
