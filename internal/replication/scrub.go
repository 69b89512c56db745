package replication

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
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
)

func (g *Group) isStateDamaged() bool {
	return isDamage(g.useState((*stateDatabase).getDamage))
}

// runRepairer keeps the parity current and repairs the damage that reads report.
func (r *replica) runRepairer() error {
	for wakeup.Sleep(r.ctx, maintenanceInterval) {
		err := r.group.useState(func(state *stateDatabase) error {
			if state.getDamage() != nil {
				if err := r.repairState(state); err != nil {
					return err
				}
			}
			return state.protectFiles()
		})
		if restart := (*restartError)(nil); errors.As(err, &restart) {
			r.stop(restart)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *stateDatabase) decideOnParity() bool {
	s.hasParity.Store(s.db.Metrics().Total().TablesSize <= maxProtectedBytes)
	return s.hasParity.Load()
}

// protectFiles writes the parity of the files that Pebble keeps open, or that an earlier version wrote.
func (s *stateDatabase) protectFiles() (err error) {
	if !s.hasNewFiles.Swap(false) || !s.decideOnParity() {
		return nil
	}
	s.fileNames.Range(func(name, _ any) bool {
		if err = s.parity.ProtectFile(name.(string)); err != nil {
			err = fmt.Errorf("write parity of %s: %w", name, err)
		}
		return err == nil
	})
	return err
}

func (s *stateDatabase) trackFile(name string) {
	if _, wasKnown := s.fileNames.LoadOrStore(name, true); !wasKnown {
		s.hasNewFiles.Store(true)
	}
}

// repairState returns a restartError once a replacement for state is ready.
func (r *replica) repairState(state *stateDatabase) error {
	g := r.group
	r.log.Error("the state database is damaged; repairing it", "error", state.getDamage())
	err := g.repairFiles(state.parity, math.MaxInt64)
	if err == nil && g.hasJustRepairedFiles() {
		state.clearDamage()
		return nil
	}
	if err != nil && !isDamage(err) {
		return err
	}
	// The sources can fill each other's gaps only at one index, so it must be ahead of them all.
	startIndex := g.GetStatus().AppliedIndex
	wakeup.Sleep(r.ctx, pinTimeout/8)
	pinIndex := startIndex + 4*(max(startIndex, g.GetStatus().AppliedIndex)-startIndex)
	base, _ := r.raftLog.GetBounds()
	applied, err := g.fetchState(r.ctx, r.id, base.Index, pinIndex)
	if errors.Is(err, errNotRepaired) {
		r.log.Warn("fetch the state from the peers", "error", err)
		if state.failedRepairCount++; state.failedRepairCount >= minRepairAttempts && r.ctx.Err() == nil {
			if isCorrected, err := g.correctBitFlips(); isCorrected || err != nil {
				state.clearDamage()
				return err
			}
		}
		wakeup.Sleep(r.ctx, min(time.Duration(state.failedRepairCount)*time.Second, maxRepairDelay))
		return nil
	}
	if err != nil {
		return err
	}
	return &restartError{func() error {
		if err := g.switchToFetchedState(applied); err != nil {
			return err
		}
		return g.reopenStore(maxCheckedFileSize)
	}}
}

// repairFiles repairs the files of up to maxFileSize bytes from their parity. It returns damage that remains.
func (g *Group) repairFiles(directory *parity.Directory, maxFileSize int64) (damage error) {
	sizes, err := directory.ListProtected()
	if err != nil {
		return err
	}
	for name, size := range sizes {
		if size > maxFileSize {
			continue
		}
		if err := g.repairFile(directory, name); isDamage(err) {
			damage = err
		} else if err != nil {
			return err
		}
	}
	return damage
}

func (g *Group) repairFile(directory *parity.Directory, name string) error {
	pageCount, err := directory.RepairFile(name)
	if pageCount > 0 {
		g.log.Warn("repaired a file of the state database from its parity", "name", name, "page_count", pageCount)
		g.metrics.repairs.WithLabelValues(repairFromParity).Inc()
		g.repair.filesRepairedAt.Store(new(time.Now()))
	}
	return err
}

func (g *Group) hasJustRepairedFiles() bool {
	repairedAt := g.repair.filesRepairedAt.Load()
	return repairedAt != nil && time.Since(*repairedAt) < staleReportWindow
}

// checkStateBeforeActivation reads the whole state until it finds no damage. A migration reads it in Apply.
// Replicas with latent damage would each stop at another index, and could then not fill each other's gaps.
func (r *replica) checkStateBeforeActivation() error {
	g := r.group
	for !g.repair.isStateChecked.Load() && getFormat(g.readApplied().GetMembership()) < g.config.MaxFormat {
		err := r.scrubKeys(checkBytesPerSecond)
		if r.ctx.Err() != nil || err != nil && !isDamage(err) {
			return ignoreDamage(err)
		}
		if err == nil && !g.isStateDamaged() {
			break
		}
		wakeup.Sleep(r.ctx, maxRepairDelay)
	}
	g.repair.isStateChecked.Store(true)
	return nil
}

// ignoreDamage is for the errors of View, which reports damage to the repairer.
func ignoreDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

func (r *replica) isAnyStateUnchecked() bool {
	return slices.ContainsFunc(r.membership.GetMembers(), func(member *peerpb.ReplicationMember) bool {
		p := r.peers[getIdentity(member)]
		return !r.group.repair.isStateChecked.Load() || p != nil && p.status.GetIsCheckingState()
	})
}

func (r *replica) runScrubber() error {
	if err := r.checkStateBeforeActivation(); err != nil {
		return err
	}
	for delay := firstScrubDelay; wakeup.Sleep(r.ctx, delay); delay = scrubPassDelay {
		if err := r.group.useState(r.scrubFiles); err != nil {
			return err
		}
		if err := ignoreDamage(r.scrubKeys(scrubBytesPerSecond)); err != nil {
			return err
		}
	}
	return nil
}

// scrubFiles compares the files with their parity, which bypasses Pebble's block cache.
func (r *replica) scrubFiles(state *stateDatabase) error {
	sizes, err := state.parity.ListProtected()
	for name, size := range sizes {
		if !r.paceScrub(size, scrubBytesPerSecond) || context.Cause(state.failure) != nil {
			break
		}
		if err := r.group.repairFile(state.parity, name); isDamage(err) {
			state.recordDamage(err)
		} else if err != nil {
			return err
		}
	}
	return err
}

// scrubKeys reads every key, which finds damage that is older than a file's parity.
func (r *replica) scrubKeys(bytesPerSecond int64) error {
	var scanned *peerpb.RepairRange
	for {
		err := r.group.View(func(state pebble.Reader) (err error) {
			scanned, err = readRange(state, scanned.GetNextKey(), r.group.limits.snapshotChunkSize)
			return err
		})
		if err != nil || !r.paceScrub(int64(len(scanned.GetMutations())), bytesPerSecond) || len(scanned.GetNextKey()) == 0 {
			return err
		}
	}
}

// paceScrub waits for the time that byteCount bytes may take. It returns false once the replica has stopped.
func (r *replica) paceScrub(byteCount, bytesPerSecond int64) bool {
	r.group.metrics.scrubbedBytes.Add(float64(byteCount))
	return wakeup.Sleep(r.ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
}
