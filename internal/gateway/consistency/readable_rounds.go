package consistency

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ReadableRounds follows the rounds that a Barrier has let a reader open. It is not safe for concurrent use.
type ReadableRounds struct {
	barrier *Barrier
	// awaited needs a later answer of the registry. confirmedRound is that of the last observation that has had one.
	awaited        releaseObservation
	confirmedRound network.Round
}

type releaseObservation struct {
	round      network.Round
	observedAt time.Time
}

// NewReadableRounds returns the readable rounds of barrier.
func NewReadableRounds(barrier *Barrier) *ReadableRounds { return &ReadableRounds{barrier: barrier} }

// FindLastRound returns the last round up to released for which a read would have passed the barrier by now: both
// witnesses have its close, and the registry's state was recent after its release.
func (r *ReadableRounds) FindLastRound(released network.Round) network.Round {
	registry, announcer := r.barrier.RegistryState, r.barrier.announcer
	registry.mutex.Lock()
	confirmedAt := registry.confirmedAt
	registry.mutex.Unlock()
	for _, observation := range []releaseObservation{r.awaited, {released, time.Now()}} {
		if observation.observedAt.Sub(confirmedAt) > credential.MaxStaleness {
			r.awaited = observation
			break
		}
		r.confirmedRound = observation.round
	}
	keyperRound := announcer.witness.GetKeyperClosedRound()
	announcer.mutex.Lock()
	defer announcer.mutex.Unlock()
	return min(released, r.confirmedRound, announcer.announced.closedRound, max(announcer.copied.closedRound, keyperRound))
}
