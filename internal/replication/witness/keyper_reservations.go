package witness

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// keyperReservationInterval is far below the time by which a steady flow reserves ahead.
const keyperReservationInterval = 2 * time.Second

// reservations is immutable, and nil if none is known.
type reservations = peerpb.Reservations

func mergeReservations(a, b *reservations) *reservations {
	return &reservations{
		Rounds: encodeRounds(uniteRounds(decodeRounds(a.GetRounds()), decodeRounds(b.GetRounds()))), IsComplete: a.GetIsComplete() || b.GetIsComplete(),
	}
}

// keyperReserver has the keypers sync a gateway's reservations, which the registry nodes keep only in memory.
type keyperReserver struct {
	keypers  *quorum.Client
	register *quorum.Register[*reservations]
	// recordUnwitnessed receives the highest round of a reservation that counts as confirmed although the keypers may lack it.
	recordUnwitnessed func(network.Round)
	syncDue           chan struct{}
	changed           wakeup.Broadcast

	mutex                sync.Mutex
	requested, confirmed roundset.Set
	// hasAllRounds is set once requested has included the rounds of all stored bids, and hasConfirmedAll once confirmed has.
	hasAllRounds, hasConfirmedAll bool
	lastFailure                   error
}

func newKeyperReserver(keypers *quorum.Client, market network.Hash, recordUnwitnessed func(network.Round)) *keyperReserver {
	return &keyperReserver{
		keypers: keypers, recordUnwitnessed: recordUnwitnessed, syncDue: make(chan struct{}, 1),
		register: quorum.NewRegister(keypers, quorum.Config[*reservations]{
			Group: quorum.Group(market), Name: "reservations", Merge: mergeReservations,
		}),
	}
}

// requestRounds does not wait. hasAllRounds states that rounds has those of all stored bids, and that every gateway reserves at the keypers.
func (r *keyperReserver) requestRounds(rounds roundset.Set, hasAllRounds bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.requested = uniteRounds(r.requested, rounds); hasAllRounds && !r.hasAllRounds {
		r.hasAllRounds = true
		wakeup.Signal(r.syncDue)
	}
}

// getConfirmed returns rounds whose reservations are held by each keyper that confirms a later write of the record.
func (r *keyperReserver) getConfirmed() roundset.Set {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.confirmed
}

// waitConfirmed takes rounds that have been requested.
func (r *keyperReserver) waitConfirmed(ctx context.Context, rounds []network.Round) error {
	for {
		r.mutex.Lock()
		confirmed, cause, changed := r.confirmed, r.lastFailure, r.changed.GetChannel()
		r.mutex.Unlock()
		if !slices.ContainsFunc(rounds, func(round network.Round) bool { return !confirmed.Contains(round) }) {
			return nil
		}
		wakeup.Signal(r.syncDue)
		if !wakeup.Wait(ctx, changed, reservationRetryInterval) {
			return fmt.Errorf("reserve the bids' rounds at the keypers: %w", cmp.Or(cause, ctx.Err()))
		}
	}
}

// run asks for an immediate fsync only if a bid waits. A steady flow reserves ahead.
func (r *keyperReserver) run(ctx context.Context) error {
	for {
		durability := quorum.SyncedWithRelease
		select {
		case <-ctx.Done():
			return nil
		case <-r.syncDue:
			durability = quorum.Synced
		case <-time.After(keyperReservationInterval):
		}
		r.mutex.Lock()
		requested, hasAllRounds := r.requested, r.hasAllRounds
		isConfirmed := slices.Equal(requested, r.confirmed) && hasAllRounds == r.hasConfirmedAll
		r.mutex.Unlock()
		if !isConfirmed {
			r.syncValue(ctx, &reservations{Rounds: encodeRounds(requested), IsComplete: hasAllRounds}, requested, durability)
		}
	}
}

func (r *keyperReserver) syncValue(ctx context.Context, value *reservations, rounds roundset.Set, durability quorum.Durability) {
	wasLifted := r.keypers.IsLifted()
	var err error
	if r.confirmed == nil { // Only this goroutine changes it.
		_, err = r.register.Write(ctx, value, durability) // Later writes then replace the entries of earlier processes.
	} else {
		err = r.register.WriteBlind(ctx, value, durability)
	}
	if wasLifted || r.keypers.IsLifted() {
		r.recordUnwitnessed(setkey.GetLastRound(rounds))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastFailure = err; err == nil {
		r.confirmed, r.hasConfirmedAll = rounds, value.GetIsComplete()
		r.changed.Notify()
	}
}
