package epochkeys

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// getReleasedLock returns the lock through which the keyper has synced every release.
func (s *services) getReleasedLock() auction.LockNumber {
	return auction.LockNumber(s.config.LockReleases.GetDurableThrough())
}

// serveReleasedLock tells a registry node which boards this keyper no longer needs.
func (s *services) serveReleasedLock(context.Context, network.Identity, []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint64(nil, uint64(s.getReleasedLock())), nil
}

func (s *services) readSharings(released auction.LockNumber) (sharings *auction.Sharings) {
	s.config.Auctions.View(func(state *auction.State) { sharings = state.GetSharings(released) })
	return sharings
}

// runSharingReader copies the sharings of the auction log into the ledger of the long-term keys.
func (m *Manager) runSharingReader(ctx context.Context, changes <-chan struct{}) error {
	if m.config.Auctions.WaitReplayed(ctx) != nil {
		return nil
	}
	for isRunning := true; isRunning; isRunning = wakeup.Wait(ctx, changes, PollInterval) {
		sharings := m.readSharings(m.getReleasedLock())
		m.longTerm.updateLedger(func(ledger *Ledger) bool {
			hasChanged := ledger.SetSharings(sharings)
			if hasChanged {
				m.longTerm.checkedErasure.Store(0)
			}
			return hasChanged
		})
		wakeup.Signal(m.longTerm.wake)
	}
	return nil
}

func (s *services) hasAuctionRecord(head dkg.LogHead) bool {
	record := s.config.Auctions.ReadRecord(head.Index)
	return record != nil && record.ComputeHash(s.config.Chain.ID) == head.Hash
}

func isSharingEndorsement(entry []byte) bool {
	epoch, kind, _ := dkg.ParseHeader(entry)
	return epoch >= auction.FirstEpoch && kind == dkg.KindEndorsement
}

// syncSharing precedes the endorsement of a long-term key. Nobody can deal that key again once its dealers have
// retired, so a threshold must hold the board with its proofs, and the log that restricts the use of the key.
func (w *worker) syncSharing(epoch network.Epoch, board *BoardCopy) error {
	if err := w.config.Auctions.Sync(); err != nil {
		return err
	}
	return w.saveBoard(epoch, board.fetched)
}

// checkAuctionHandover fails while the auctions depend on a committee before successor.
func (m *Manager) checkAuctionHandover(ctx context.Context, successor *network.Roster) error {
	latest, head, released := m.config.Schedule.GetChain().GetLatestRoster(), m.registry.getHead(), m.getReleasedLock()
	sharings := m.readSharings(0)
	// A log that is not fetched or replayed yet is empty, and would pass every check below.
	if head == nil || sharings.HeadIndex < head.GetAuctionIndex() {
		return fmt.Errorf("no registry node has confirmed that auction record %d is the last", sharings.HeadIndex)
	}
	for _, board := range head.GetSharings() {
		if board.GetPreviousEpoch() == 0 && board.GetEpoch() > uint64(sharings.LastEpoch) && board.GetRosterVersion() < successor.Version {
			return fmt.Errorf("the auction log may still take long-term key %d of an earlier committee", board.GetEpoch())
		}
	}
	committee := sharings.Successor
	if committee == nil {
		return nil
	}
	if len(sharings.Unshared) > 0 ||
		committee.Version < successor.Version && !auction.HasSameKeypers(committee, successor) && !auction.HasSameKeypers(committee, latest) {
		return fmt.Errorf("the long-term keys are not handed over to roster version %d", successor.Version)
	}
	for _, sharing := range sharings.Needed {
		// The registry prunes a board once the log has its erasure, or cannot get one yet.
		if !auction.HasSameKeypers(sharing.Roster, committee) &&
			slices.ContainsFunc(head.GetSharings(), func(board *peerpb.BoardSummary) bool { return board.GetEpoch() == uint64(sharing.Record.Epoch) }) {
			return fmt.Errorf("the registry still has the board of sharing %d of an earlier committee", sharing.Record.Epoch)
		}
	}
	if sharings.LastEarlierLock > released {
		return fmt.Errorf("the keyper lacks the releases of locks %d to %d", released+1, sharings.LastEarlierLock)
	}
	for _, sharing := range m.readSharings(released).Needed {
		_, isMember := sharing.Roster.FindMember(network.RoleKeyper, m.config.Self)
		if _, found := m.GetSecretShare(sharing.Record.Epoch); !found && isMember {
			return fmt.Errorf("the keyper has no secret share of sharing %d", sharing.Record.Epoch)
		}
	}
	if err := m.config.Auctions.Sync(); err != nil || sharings.LastEarlierLock == 0 {
		return err
	}
	if err := m.config.LockReleases.CheckDurable(network.Round(sharings.LastEarlierLock)); err != nil {
		return err
	}
	// An earlier erasure has ended the other committees. If the gateways lack their attestations, no wait brings those back.
	var lastLock auction.LockNumber
	m.config.Auctions.View(func(state *auction.State) {
		lastLock = state.FindLastLock(func(roster *network.Roster) bool {
			return !auction.HasSameKeypers(roster, committee) && m.hasUnerasedRoster(roster)
		})
	})
	if lastLock == 0 {
		return nil
	}
	return m.config.LockReleases.CheckArchived(ctx, network.Round(lastLock))
}

// hasUnerasedRoster reports whether a roster that no erasure has ended has the keypers of committee.
func (m *Manager) hasUnerasedRoster(committee *network.Roster) bool {
	oldestVersion, chain := m.config.Schedule.GetOldestRosterVersion(), m.config.Schedule.GetChain()
	for version := oldestVersion; version <= chain.GetLatestRoster().Version; version++ {
		if roster, err := chain.GetRoster(version); err == nil && auction.HasSameKeypers(roster, committee) {
			return true
		}
	}
	return false
}
