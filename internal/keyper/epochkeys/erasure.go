package epochkeys

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxArchiveWait bounds the time for which the gateways can hold up an erasure. With
// hourly epochs it ends after the alert on a stalled erasure, and before DKGs stop.
const maxArchiveWait = 48 * time.Hour

// maxEpochsForAuctions epochs that are not erased end the wait for the auctions earlier, so that these never stop the DKGs.
const maxEpochsForAuctions = (schedule.MaxEpochsAhead + schedule.MaxBoardCount) / 2

func (w *worker) eraseShares() error {
	var erased []network.Epoch
	w.updateLedger(func(ledger *Ledger) bool {
		erased = ledger.EraseThrough(w.config.Schedule.GetErasure().Epoch)
		return len(erased) > 0
	})
	for _, epoch := range erased {
		if err := w.store.Erase(epoch); err != nil {
			return fmt.Errorf("%w: %w", errStorage, err)
		}
		w.config.Log.Info("secret share erased", "epoch", epoch)
	}
	return nil
}

func (m *Manager) voteForErasure(ctx context.Context) error {
	durableThrough := m.config.Releases.GetDurableThrough()
	vote := readLedger(m.hourly, func(ledger *Ledger) *peerpb.RegistryErasureVote { return ledger.SignErasure(durableThrough) })
	if vote == nil {
		return nil
	}
	epoch := network.Epoch(vote.GetEpoch())
	if err := m.checkCommitteesArchived(ctx, epoch, durableThrough); err != nil {
		m.config.Log.Debug("the erasure vote waits", "epoch", epoch, "error", err)
		return nil // The next trigger causes another try.
	}
	m.yieldToRelease(ctx)
	if err := m.registry.post(ctx, &command{Kind: &peerpb.RegistryCommand_ErasureVote{ErasureVote: vote}}); err != nil {
		return err
	}
	m.hourly.updateLedger(func(ledger *Ledger) bool { ledger.RecordErasureVote(epoch); return false })
	return nil
}

// checkCommitteesArchived fails while an erasure of epoch would end a committee whose releases or registers
// this keyper still needs, or whose attestations the gateways do. Nobody else can make those.
func (m *Manager) checkCommitteesArchived(ctx context.Context, epoch network.Epoch, durableThrough network.Round) error {
	first, _ := m.config.Schedule.GetScheduledRange()
	entry, err := m.config.Schedule.GetEntry(max(first, m.config.Schedule.GetErasure().LastRound+1))
	for err == nil && entry.Assignment.Epoch <= epoch {
		committee, lastRound := entry.Epoch.Roster, entry.Assignment.LastRound
		entry, err = m.config.Schedule.GetEntry(lastRound + 1)
		if err != nil || committee.Version == entry.Epoch.Roster.Version {
			continue
		}
		deadlineRound := lastRound + network.Round(maxArchiveWait/m.config.Chain.Genesis.GetPeriod())
		// It is checked at every new roster, because the auction log can have had a committee that no round had.
		// After the deadline, upgraded nodes keep that committee as peers for as long as the auctions need it.
		if handoverErr := m.checkAuctionHandover(ctx, entry.Epoch.Roster); handoverErr != nil {
			if durableThrough <= deadlineRound && readLedger(m.hourly, (*Ledger).CountEpochs) < maxEpochsForAuctions {
				return handoverErr
			}
			m.config.Log.Warn("voting for an erasure although the auctions still need the old committee", "last_round", lastRound, "error", handoverErr)
		}
		if !schedule.ChangesCommittee(committee, entry.Epoch.Roster) {
			continue
		}
		if err = m.config.Releases.CheckArchived(ctx, lastRound); err == nil && m.config.CheckHandover != nil {
			err = m.config.CheckHandover(committee)
		}
		if err != nil && durableThrough > deadlineRound {
			m.config.Log.Warn("voting for an erasure although the old committee's releases, attestations or registers are not handed over",
				"last_round", lastRound, "error", err)
			err = nil
		}
	}
	return err
}
