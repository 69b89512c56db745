package epochkeys

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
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

// checkAuctionHandover fails while the auctions depend on a committee before successor. Otherwise
// it returns the last lock that such a committee has released, or 0.
func (m *Manager) checkAuctionHandover(successor *network.Roster) (lastLock auction.LockNumber, _ error) {
	latest, head, released := m.config.Schedule.GetChain().GetLatestRoster(), m.registry.getHead(), m.getReleasedLock()
	sharings := m.readSharings(0)
	// A log that is not fetched or replayed yet is empty, and would pass every check below.
	if head == nil || sharings.HeadIndex < head.GetAuctionIndex() {
		return 0, fmt.Errorf("no registry node has confirmed that auction record %d is the last", sharings.HeadIndex)
	}
	for _, board := range head.GetSharings() {
		if board.GetPreviousEpoch() == 0 && board.GetEpoch() > uint64(sharings.LastEpoch) && board.GetRosterVersion() < successor.Version {
			return 0, fmt.Errorf("the auction log may still take long-term key %d of an earlier committee", board.GetEpoch())
		}
	}
	committee := sharings.Successor
	if committee == nil {
		return 0, nil
	}
	if len(sharings.Unshared) > 0 ||
		committee.Version < successor.Version && !auction.HasSameKeypers(committee, successor) && !auction.HasSameKeypers(committee, latest) {
		return 0, fmt.Errorf("the long-term keys are not handed over to roster version %d", successor.Version)
	}
	for _, sharing := range sharings.Needed {
		if !auction.HasSameKeypers(sharing.Roster, committee) {
			lastLock = max(lastLock, sharing.LastLock)
		}
	}
	if lastLock > released {
		return 0, fmt.Errorf("the keyper lacks the releases of locks %d to %d", released+1, lastLock)
	}
	for _, sharing := range m.readSharings(released).Needed {
		_, isMember := sharing.Roster.FindMember(network.RoleKeyper, m.config.Self)
		if _, found := m.GetSecretShare(sharing.Record.Epoch); !found && isMember {
			return 0, fmt.Errorf("the keyper has no secret share of sharing %d", sharing.Record.Epoch)
		}
	}
	return lastLock, m.config.Auctions.Sync()
}
