package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/node/boardcopy"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The log has no board for a restored epoch. Each node stores the keypers' copy of it in a file instead, so that
// one live registry node is still enough for keypers that have all lost their disks. The same holds for a long-term
// key that the auction log needs, and whose board the registry's log has lost.

var boardCopyRetries = backoff.Policy{Min: idleInterval, Max: 10 * time.Second}

var (
	errBoardNotCopied = errors.New("the first attempt has not ended")
	// errBoardAbsent means that too few keypers have the board, even if all that did not answer have it.
	errBoardAbsent = errors.New("too few keypers have a copy")
)

// listLostBoards returns the epochs whose board is needed and is not in the log.
func (s *server) listLostBoards(sharings *auction.Sharings) []*peerpb.RegistryEpoch {
	lost := readState(s.machine, (*schedule.State).ListRestoredEpochs)
	for _, sharing := range sharings.Needed {
		if s.isLogReplayed.Load() && !s.hasBoard(sharing.Record.Epoch) {
			lost = append(lost, &peerpb.RegistryEpoch{Epoch: uint64(sharing.Record.Epoch), RosterVersion: sharing.Roster.Version})
		}
	}
	return lost
}

// checkBoardCopies reports the first board that this node lacks as a problem, or as a warning if waiting for it would not help:
// if the keyper minimum is lifted, or if it is that of an auction key that no keyper can supply or of a lost predecessor, which stop no round.
func (s *server) checkBoardCopies() (problem, warning error) {
	for _, lost := range s.listLostBoards(s.readSharings()) {
		cause := errBoardNotCopied
		if results := s.boardCopyResults.Load(); results != nil {
			if result, isAttempted := (*results)[lost.GetEpoch()]; isAttempted {
				cause = result
			}
		}
		if cause == nil {
			continue
		}
		wakeup.Signal(s.boardCopyDue)
		err := fmt.Errorf("the node has not stored the board of epoch %d (%w); start the keypers, and keep their disks until it has", lost.GetEpoch(), cause)
		if s.keypers.IsLifted() || network.Epoch(lost.GetEpoch()) >= auction.FirstEpoch && errors.Is(cause, errBoardAbsent) ||
			!errors.Is(cause, errBoardNotCopied) && s.isLostPredecessor(lost.GetRosterVersion()) {
			warning = cmp.Or(warning, err)
		} else {
			problem = cmp.Or(problem, err)
		}
	}
	return problem, warning
}

// isLostPredecessor reports whether another committee has taken over from that of rosterVersion, and too few of the latter's keypers are reachable to supply a board.
func (s *server) isLostPredecessor(rosterVersion uint64) bool {
	latest, _ := s.follower.GetTrigger()
	serving, entryErr := s.follower.GetEntry(latest.GetRound())
	committee, err := s.follower.GetChain().GetRoster(rosterVersion)
	return entryErr == nil && err == nil && rosterVersion < serving.Epoch.Roster.Version &&
		schedule.ChangesCommittee(committee, serving.Epoch.Roster) && s.keypers.CheckCommittee(committee) != nil
}

// runBoardCopies stores a board for each restored epoch, until that epoch is erased.
func (s *server) runBoardCopies(ctx context.Context) error {
	var completed []*peerpb.RegistryEpoch
	var completedSharings []auction.NeededSharing
	haveSameHash := func(a, b auction.NeededSharing) bool { return a.Hash == b.Hash }
	haveSameEpoch := func(a, b *peerpb.RegistryEpoch) bool { return a.GetEpoch() == b.GetEpoch() }
	for failureCount, isFirst := 0, true; wakeup.Wait(ctx, s.boardCopyDue, boardCopyRetries.GetDelay(failureCount)); isFirst = false {
		sharings := s.readSharings()
		restored := s.listLostBoards(sharings)
		if !isFirst && failureCount == 0 && slices.EqualFunc(restored, completed, haveSameEpoch) &&
			slices.EqualFunc(sharings.Needed, completedSharings, haveSameHash) {
			continue
		}
		err, results := s.eraseBoardCopies(sharings), map[uint64]error{}
		for _, epoch := range restored {
			results[epoch.GetEpoch()] = s.copyBoard(ctx, epoch)
			err = errors.Join(err, results[epoch.GetEpoch()])
		}
		s.boardCopyResults.Store(&results)
		if err != nil {
			failureCount++
			s.runtime.Log.Debug("the boards of the restored epochs are not copied yet", "error", err)
			wakeup.Sleep(ctx, boardCopyRetries.Min) // Each read of the status signals boardCopyDue.
		} else {
			failureCount, completed, completedSharings = 0, restored, sharings.Needed
		}
	}
	return nil
}

func (s *server) hasBoard(epoch network.Epoch) bool {
	return readState(s.machine, func(state *schedule.State) bool {
		_, err := state.GetBoard(epoch)
		return err == nil
	})
}

func (s *server) eraseBoardCopies(sharings *auction.Sharings) error {
	store := keystore.NewBoardStore(s.runtime.Data)
	epochs, err := store.ListBoards()
	for _, epoch := range epochs {
		if err == nil && (epoch <= s.follower.GetErasure().Epoch || epoch >= auction.FirstEpoch && sharings.IsObsolete(epoch)) {
			err = store.EraseBoard(epoch)
		}
	}
	return err
}

// copyBoard stores a copy that more keypers have than may lie, unless an intact one is stored.
func (s *server) copyBoard(ctx context.Context, restored *peerpb.RegistryEpoch) error {
	store, epoch := keystore.NewBoardStore(s.runtime.Data), network.Epoch(restored.GetEpoch())
	if _, err := store.LoadBoard(epoch); err == nil {
		return nil
	}
	committee, err := readState(s.machine, (*schedule.State).GetChain).GetRoster(restored.GetRosterVersion())
	if err != nil {
		return err
	}
	holders := boardcopy.FindHolders(ctx, s.runtime.Mesh, transport.KindBoardCopyHash, epoch, committee)
	if len(committee.Keypers)-holders.DenialCount < holders.GetRequiredCount() {
		return fmt.Errorf("epoch %d: %w", epoch, errBoardAbsent)
	}
	encoded, err := holders.FetchCanonical(ctx, s.runtime.Mesh, transport.KindBoardCopyFetch)
	if err != nil {
		return err
	}
	return store.SaveBoard(epoch, encoded)
}

// readBoardCopy answers a request for entries if its epoch is restored.
func (s *server) readBoardCopy(request *peerpb.BoardRequest) (page []byte, isRestored bool, err error) {
	hasEpoch := func(restored *peerpb.RegistryEpoch) bool { return restored.GetEpoch() == request.GetEpoch() }
	epoch := network.Epoch(request.GetEpoch())
	isRestored = slices.ContainsFunc(readState(s.machine, (*schedule.State).ListRestoredEpochs), hasEpoch) ||
		epoch >= auction.FirstEpoch && !s.hasBoard(epoch)
	if request.CoverageDealer != nil || !isRestored {
		return nil, false, nil
	}
	stored, err := keystore.NewBoardStore(s.runtime.Data).LoadBoard(epoch)
	if err == nil {
		page, err = boardcopy.EncodePage(stored, request.GetFirstIndex())
	}
	return page, true, err
}
