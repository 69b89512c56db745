package replication

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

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
	firstScrubDelay     = time.Minute
	scrubPassDelay      = time.Hour
	// A larger state, which only format 1 has, gets no parity: that would take a sixth more disk space.
	maxProtectedBytes = 4 << 30
	// A read that began before a repair may report the same damage this much later.
	staleReportWindow = time.Second
	// A repair samples the apply rate, and pins the index that is half of pinTimeout ahead.
	pinSampleInterval  = pinTimeout / 8
	pinLeadSampleCount = 4
)

// runRepairs keeps the parity current and repairs the damage that the reads of a running replica report.
// It calls stopReplica with a restartError once a replacement for the state is ready.
func (r *repairer) runRepairs(ctx context.Context, stopReplica context.CancelCauseFunc) error {
	for wakeup.Sleep(ctx, maintenanceInterval) {
		err := r.store.useState(func(state *stateDatabase) error {
			if state.getDamage() != nil {
				if err := r.repairState(ctx, state); err != nil {
					return err
				}
			}
			return state.protectFiles()
		})
		if restart, isRestart := errors.AsType[*restartError](err); isRestart {
			stopReplica(restart)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// choosePinIndex returns an index that no source has passed, because they can fill each other's gaps only at one.
func (r *repairer) choosePinIndex(ctx context.Context) uint64 {
	startIndex := r.group.GetStatus().AppliedIndex
	wakeup.Sleep(ctx, pinSampleInterval)
	entriesPerSample := max(startIndex, r.group.GetStatus().AppliedIndex) - startIndex
	return startIndex + pinLeadSampleCount*entriesPerSample
}

// repairState returns a restartError once a replacement for state is ready.
func (r *repairer) repairState(ctx context.Context, state *stateDatabase) error {
	r.log.Error("the state database is damaged; repairing it", "error", state.getDamage())
	err := r.store.repairFiles(state.parity, math.MaxInt64)
	if err == nil && r.store.hasJustRepairedFiles() {
		state.clearDamage()
		return nil
	}
	if err != nil && !isDamage(err) {
		return err
	}
	pinIndex := r.choosePinIndex(ctx)
	base, _ := r.store.log.GetBounds()
	applied, err := r.fetchState(ctx, r.store.log.GetMetadata().RaftID, base.Index, pinIndex)
	if r.hasFailedFetch.Store(err != nil); errors.Is(err, errNotRepaired) {
		r.log.Warn("fetch the state from the peers", "error", err)
		if state.failedRepairCount++; state.failedRepairCount >= minRepairAttempts && ctx.Err() == nil {
			if r.store.prepareReplay() {
				return r.store.newReplacement(r.store.finishReplay)
			}
			if finishSalvage := r.prepareRequestedSalvage(ctx); finishSalvage != nil {
				return r.store.newReplacement(finishSalvage)
			}
		}
		wakeup.Sleep(ctx, min(time.Duration(state.failedRepairCount)*time.Second, maxRepairDelay))
		return nil
	}
	if err != nil {
		return err
	}
	return r.store.newReplacement(func() error { return r.store.switchToFetchedState(applied, repairStateFromPeers) })
}

// newReplacement returns the restartError that calls replaceState and opens the result.
func (s *store) newReplacement(replaceState func() error) error {
	return &restartError{func() error {
		if err := replaceState(); err != nil {
			return err
		}
		return s.reopenFiles(maxCheckedFileSize)
	}}
}

// checkStateBeforeActivation reads the whole state until it finds no damage. A migration reads it in Apply.
// Replicas with latent damage would each stop at another index, and could then not fill each other's gaps.
func (r *repairer) checkStateBeforeActivation(ctx context.Context) error {
	for !r.isStateChecked.Load() && getFormat(r.store.readApplied().GetMembership()) < r.maxFormat {
		err := r.scrubKeys(ctx, checkBytesPerSecond)
		if ctx.Err() != nil || err != nil && !isDamage(err) {
			return ignoreDamage(err)
		}
		if err == nil && !r.store.isStateDamaged() {
			break
		}
		wakeup.Sleep(ctx, maxRepairDelay)
	}
	r.isStateChecked.Store(true)
	return nil
}

// ignoreDamage is for the errors of View, which reports damage to the repairer.
func ignoreDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

func (r *repairer) runScrubs(ctx context.Context) error {
	if err := r.checkStateBeforeActivation(ctx); err != nil {
		return err
	}
	for delay := firstScrubDelay; wakeup.Sleep(ctx, delay); delay = scrubPassDelay {
		if err := r.store.useState(func(state *stateDatabase) error { return r.scrubFiles(ctx, state) }); err != nil {
			return err
		}
		if err := ignoreDamage(r.scrubKeys(ctx, scrubBytesPerSecond)); err != nil {
			return err
		}
	}
	return nil
}

// scrubFiles compares the files with their parity, which bypasses Pebble's block cache.
func (r *repairer) scrubFiles(ctx context.Context, state *stateDatabase) error {
	sizes, err := state.parity.ListProtected()
	for name, size := range sizes {
		if !r.paceScrub(ctx, size, scrubBytesPerSecond) || context.Cause(state.failure) != nil {
			break
		}
		if err := r.store.repairFile(state.parity, name); isDamage(err) {
			state.recordDamage(err)
		} else if err != nil {
			return err
		}
	}
	return err
}

// scrubKeys reads every key, which finds damage that is older than a file's parity.
func (r *repairer) scrubKeys(ctx context.Context, bytesPerSecond int64) error {
	var scanned *peerpb.RepairRange
	for {
		err := r.store.viewState(func(state pebble.Reader) (err error) {
			scanned, err = readRange(state, scanned.GetNextKey(), r.chunkSize)
			return err
		})
		if err != nil || !r.paceScrub(ctx, int64(len(scanned.GetMutations())), bytesPerSecond) || len(scanned.GetNextKey()) == 0 {
			return err
		}
	}
}

// paceScrub waits for the time that byteCount bytes may take. It returns false once the replica has stopped.
func (r *repairer) paceScrub(ctx context.Context, byteCount, bytesPerSecond int64) bool {
	r.metrics.scrubbedBytes.Add(float64(byteCount))
	return wakeup.Sleep(ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
}
