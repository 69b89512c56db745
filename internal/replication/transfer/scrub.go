package transfer

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A replica keeps running with a damaged table; only the reads of that block fail. It
// repairs the table in place from its parity, and otherwise fetches the state again.
// Pebble verifies a block only when it reads it, so a scrub finds the damage that would
// otherwise accumulate on all replicas.

const (
	scrubBytesPerSecond = 8 << 20
	checkBytesPerSecond = 128 << 20
	FirstScrubDelay     = time.Minute
	scrubPassDelay      = time.Hour
	// A repair samples the apply rate, and pins the index that is half of PinTimeout ahead.
	pinSampleInterval  = store.PinTimeout / 8
	pinLeadSampleCount = 4
)

// RunRepairs keeps the parity current and repairs the damage that the reads of a running replica report.
// It calls stopReplica with a RestartError once a replacement for the state is ready.
func (r *Repairer) RunRepairs(ctx context.Context, stopReplica context.CancelCauseFunc) error {
	for wakeup.Sleep(ctx, transferRetryInterval) {
		err := r.store.UseState(func(state *store.State) error {
			if state.GetDamage() != nil {
				if err := r.repairState(ctx, state); err != nil {
					return err
				}
			}
			return state.ProtectFiles()
		})
		if restart, isRestart := errors.AsType[*store.RestartError](err); isRestart {
			stopReplica(restart)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// choosePinIndex returns an index that no source has passed, because they can fill each other's gaps only at one.
func (r *Repairer) choosePinIndex(ctx context.Context) uint64 {
	startIndex, _ := r.group.GetProgress()
	wakeup.Sleep(ctx, pinSampleInterval)
	endIndex, _ := r.group.GetProgress()
	entriesPerSample := max(startIndex, endIndex) - startIndex
	return startIndex + pinLeadSampleCount*entriesPerSample
}

// repairState returns a RestartError once a replacement for state is ready.
func (r *Repairer) repairState(ctx context.Context, state *store.State) error {
	r.log.Error("the state database is damaged; repairing it", "error", state.GetDamage())
	if isRepaired, err := r.store.RepairFromParity(state); isRepaired || ignoreDamage(err) != nil {
		return err
	}
	pinIndex := r.choosePinIndex(ctx)
	base, _ := r.store.GetLog().GetBounds()
	applied, err := r.fetchState(ctx, r.store.GetLog().GetMetadata().RaftID, base.Index, pinIndex)
	if r.hasFailedFetch.Store(err != nil); errors.Is(err, errNotRepaired) {
		r.log.Warn("fetch the state from the peers", "error", err)
		failedRepairCount := state.RecordFailedRepair()
		if failedRepairCount >= minRepairAttempts && ctx.Err() == nil {
			if r.store.PrepareReplay() {
				return r.newReplacement(r.store.FinishReplay)
			}
			if finishSalvage := r.prepareRequestedSalvage(ctx); finishSalvage != nil {
				return r.newReplacement(finishSalvage)
			}
		}
		wakeup.Sleep(ctx, min(time.Duration(failedRepairCount)*time.Second, MaxRepairDelay))
		return nil
	}
	if err != nil {
		return err
	}
	return r.newReplacement(func() error { return r.store.SwitchToFetchedState(applied, store.RepairStateFromPeers) })
}

// newReplacement returns the RestartError that calls replaceState and opens the result.
func (r *Repairer) newReplacement(replaceState func() error) error {
	return &store.RestartError{Change: func() error {
		if err := replaceState(); err != nil {
			return err
		}
		return r.store.Reopen()
	}}
}

// checkStateBeforeActivation reads the whole state until it finds no damage. A migration reads it in Apply.
// Replicas with latent damage would each stop at another index, and could then not fill each other's gaps.
func (r *Repairer) checkStateBeforeActivation(ctx context.Context) error {
	for !r.isStateChecked.Load() && membership.GetFormat(r.store.ReadApplied().GetMembership()) < r.maxFormat {
		err := r.scrubKeys(ctx, checkBytesPerSecond)
		if ctx.Err() != nil || err != nil && !store.IsDamage(err) {
			return ignoreDamage(err)
		}
		if err == nil && !r.store.IsStateDamaged() {
			break
		}
		wakeup.Sleep(ctx, MaxRepairDelay)
	}
	r.isStateChecked.Store(true)
	return nil
}

// ignoreDamage is for the errors of View, which reports damage to the repairer.
func ignoreDamage(err error) error {
	if store.IsDamage(err) {
		return nil
	}
	return err
}

// RunScrubs reads the whole state periodically until ctx ends, so that RunRepairs learns of latent damage.
func (r *Repairer) RunScrubs(ctx context.Context) error {
	if err := r.checkStateBeforeActivation(ctx); err != nil {
		return err
	}
	pace := func(byteCount int64) bool { return r.paceScrub(ctx, byteCount, scrubBytesPerSecond) }
	for delay := FirstScrubDelay; wakeup.Sleep(ctx, delay); delay = scrubPassDelay {
		if err := r.store.UseState(func(state *store.State) error { return r.store.ScrubFiles(state, pace) }); err != nil {
			return err
		}
		if err := ignoreDamage(r.scrubKeys(ctx, scrubBytesPerSecond)); err != nil {
			return err
		}
	}
	return nil
}

// scrubKeys reads every key, which finds damage that is older than a file's parity.
func (r *Repairer) scrubKeys(ctx context.Context, bytesPerSecond int64) error {
	var scanned *peerpb.RepairRange
	for {
		err := r.store.ViewState(func(state pebble.Reader) (err error) {
			scanned, err = store.ReadRange(state, scanned.GetNextKey(), r.chunkSize)
			return err
		})
		if err != nil || !r.paceScrub(ctx, int64(len(scanned.GetMutations())), bytesPerSecond) || len(scanned.GetNextKey()) == 0 {
			return err
		}
	}
}

// paceScrub waits for the time that byteCount bytes may take. It returns false once the replica has stopped.
func (r *Repairer) paceScrub(ctx context.Context, byteCount, bytesPerSecond int64) bool {
	r.scrubbedBytes.Add(float64(byteCount))
	return wakeup.Sleep(ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
}
