package epochkeys

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node/priority"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// quietBefore is how long before a trigger DKG work pauses, so that its last unit ends in time.
const quietBefore = 40 * time.Millisecond

// maxReleaseWait bounds the pause for an unreleased round when the period is long.
const maxReleaseWait = time.Second

// maxProofFetchCount stays below the mesh's limit on concurrent calls to one peer.
const maxProofFetchCount = 8

// GetQuietDelay returns how long DKG work should pause when the last trigger arrived sinceTrigger ago.
func GetQuietDelay(period, sinceTrigger time.Duration) time.Duration {
	quietAfter := schedule.GetReleaseDuration(period)
	switch {
	case period < schedule.MinQuietPeriod || sinceTrigger >= period+quietAfter:
		return 0
	case sinceTrigger >= period-quietBefore:
		return period + quietAfter - sinceTrigger
	}
	return max(0, quietAfter-sinceTrigger)
}

func (m *Manager) yieldToRelease(ctx context.Context) {
	m.releases.YieldToBacklog(ctx)
	_, receivedAt := m.follower.GetTrigger()
	if delay := GetQuietDelay(m.runtime.Chain.Genesis.GetPeriod(), time.Since(receivedAt)); delay > 0 {
		wakeup.Sleep(ctx, delay)
	}
	// A large or distant committee takes longer than the fixed delay. Half of each
	// period remains for the DKG, also in an outage.
	due, receivedAt := m.follower.GetTrigger()
	if period := m.runtime.Chain.Genesis.GetPeriod(); period >= schedule.MinQuietPeriod && m.releases.GetReleasedThrough() < due.GetRound() {
		ctx, cancel := context.WithDeadline(ctx, receivedAt.Add(min(period/2, maxReleaseWait)))
		defer cancel()
		_, _ = m.releases.WaitRelease(ctx, due.GetRound()) // The DKG goes on either way.
	}
}

// runTask brings the copy of a board up to date and executes the keyper's step.
func (m *Manager) runTask(ctx context.Context, task Task, board *BoardCopy) error {
	yield, workerCount := func() { m.yieldToRelease(ctx) }, 1
	if task.IsUrgent {
		yield, workerCount = func() {}, runtime.GOMAXPROCS(0)
	}
	for board.GetEntryCount() < task.RelevantCount {
		yield()
		encoded, err := m.registry.fetchEntries(ctx, task.Epoch, board.GetEntryCount())
		if err != nil {
			return err
		}
		entries := make([]*dkg.Entry, len(encoded))
		verify := func(index int) (err error) {
			entries[index], err = board.Verify(encoded[index])
			return err
		}
		if err := m.runUnits(ctx, len(encoded), workerCount, yield, verify); err != nil {
			return err
		}
		if err := m.runUnits(ctx, len(entries), 1, yield, func(index int) error { return board.Apply(entries[index]) }); err != nil {
			return err
		}
	}
	if !board.HasStep(task) {
		return nil
	}
	var step Step
	if err := m.runUnits(ctx, 1, 1, yield, func(int) (err error) { step, err = board.ComputeStep(task, yield); return err }); err != nil {
		return err
	}
	if len(step.BadDealers) > 0 {
		if err := m.recoverShares(ctx, task, board, step.BadDealers); err != nil {
			return err
		}
		return m.runTask(ctx, task, board)
	}
	if step.SecretShare != nil && readLedger(m, func(ledger *Ledger) bool { return ledger.NeedsShare(task.Epoch, step.EpochHash) }) {
		// Sync before endorsing: an endorsement promises that the share survives power loss.
		if err := m.store.Save(task.Epoch, step.EpochHash, step.SecretShare.Bytes()); err != nil {
			return fmt.Errorf("%w: %w", errStorage, err)
		}
		m.updateLedger(func(ledger *Ledger) bool { ledger.AddShare(task.Epoch, step.EpochHash, step.SecretShare); return true })
		m.savedCount.Inc()
		m.runtime.Log.Info("secret share saved", "epoch", task.Epoch)
	}
	if step.Entry != nil {
		if err := m.registry.post(ctx, schedule.NewEntryCommand(step.Entry, step.CoverageProof)); err != nil {
			return err
		}
	}
	board.FinishStep(task)
	return nil
}

// recoverShares fetches the coverage proofs of dealers at once, because a due round may be waiting for them.
func (m *Manager) recoverShares(ctx context.Context, task Task, board *BoardCopy, dealers []network.KeyperIndex) error {
	proofs := make([][]byte, len(dealers))
	var fetches errgroup.Group
	fetches.SetLimit(maxProofFetchCount)
	for i, dealer := range dealers {
		fetches.Go(func() (err error) {
			proofs[i], err = m.registry.fetchCoverageProof(ctx, task.Epoch, dealer)
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	for i, dealer := range dealers {
		if err := board.RecoverShare(dealer, proofs[i]); err != nil {
			return err
		}
		m.recoveredCount.Inc()
		m.runtime.Log.Warn("a dealer gave this keyper a bad share, which was replaced from its coverage proof",
			"epoch", task.Epoch, "dealer", task.Roster.Keypers[dealer].Name)
	}
	return nil
}

// runUnits calls run for each index below count, on up to workerCount threads of low
// priority, and yield before each call. With one worker the indexes are in order.
func (m *Manager) runUnits(ctx context.Context, count, workerCount int, yield func(), run func(index int) error) error {
	var workers errgroup.Group
	for first := range min(workerCount, count) {
		workers.Go(func() (err error) {
			priority.RunLow(m.runtime.Log, func() {
				for index := first; index < count && err == nil; index += workerCount {
					if yield(); ctx.Err() != nil {
						err = ctx.Err()
					} else {
						err = run(index)
					}
				}
			})
			return err
		})
	}
	return workers.Wait()
}
