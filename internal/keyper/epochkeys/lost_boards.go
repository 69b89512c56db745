package epochkeys

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/node/boardcopy"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A registry that is recovered or restored imports the schedule again, but not the boards of its epochs. So each keyper
// stores the entries from which it has derived a share, until that share is erased, and serves them to the other nodes.
// The epoch's record proves the share that they yield, but not the other keypers' shares.

const (
	// boardSourceCount keypers are asked at once. With a third of them lying, 1 attempt in 27 fails.
	boardSourceCount  = 3
	boardFetchTimeout = 10 * time.Second
)

// lostBoardRetries spares the other keypers if no copy yields the share.
var lostBoardRetries = backoff.Policy{Min: RetryDelay, Max: 10 * time.Second}

func (w *worker) saveBoard(epoch network.Epoch, board *peerpb.BoardResponse) error {
	encoded, err := proto.Marshal(board)
	if err != nil {
		return err
	}
	return w.saveEncodedBoard(epoch, encoded)
}

func (w *worker) saveEncodedBoard(epoch network.Epoch, encoded []byte) error {
	err := w.store.SaveBoard(epoch, encoded)
	w.checkedErasure.Store(0)
	if err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}

// eraseBoardsIf deletes the stored boards of the epochs for which isObsolete is true.
func (s *services) eraseBoardsIf(isObsolete func(network.Epoch) bool) error {
	epochs, err := s.store.ListBoards()
	for _, epoch := range epochs {
		if err == nil && isObsolete(epoch) {
			err = s.store.EraseBoard(epoch)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}

// eraseBoards lists the files, so it also finds a board whose share was lost or was erased by an earlier version.
func (w *worker) eraseBoards() error {
	erased := readLedger(w, func(ledger *Ledger) uint64 { return uint64(ledger.erased) })
	if w.checkedErasure.Swap(erased+1) == erased+1 {
		return nil
	}
	return w.eraseBoardsIf(func(epoch network.Epoch) bool {
		return readLedger(w, func(ledger *Ledger) bool { return ledger.coversEpoch(epoch) && ledger.IsErased(epoch) })
	})
}

// dropDamagedBoards leaves their replacement to runMissingBoards.
func (m *Manager) dropDamagedBoards() error {
	return m.eraseBoardsIf(func(epoch network.Epoch) bool {
		_, err := m.store.LoadBoard(epoch)
		isDamaged := datadir.IsLost(err) && !datadir.IsUnreadable(err)
		if isDamaged {
			m.config.Log.Warn("the copy of a DKG board is damaged and is dropped", "epoch", epoch, "error", err)
		}
		return isDamaged
	})
}

// serveBoard returns one page of a stored board, and no entry after the last.
func (m *Manager) serveBoard(_ context.Context, _ network.Identity, encoded []byte) ([]byte, error) {
	var request peerpb.BoardRequest
	if err := protolimit.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	data, err := m.store.LoadBoard(network.Epoch(request.GetEpoch()))
	if err != nil {
		return nil, err
	}
	return boardcopy.EncodePage(data, request.GetFirstIndex())
}

// serveBoardHash returns the canonical hash of the stored board of a scheduled epoch.
func (m *Manager) serveBoardHash(_ context.Context, _ network.Identity, encoded []byte) ([]byte, error) {
	var request peerpb.BoardRequest
	if err := protolimit.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	epoch := network.Epoch(request.GetEpoch())
	// Otherwise the stored board may be that of another record with the same epoch number.
	if _, found := m.GetSecretShare(epoch); !found {
		return nil, fmt.Errorf("the keyper has no secret share of epoch %d", epoch)
	}
	data, err := m.store.LoadBoard(epoch)
	stored := &peerpb.BoardResponse{}
	if err := errors.Join(err, proto.Unmarshal(data, stored)); err != nil {
		return nil, err
	}
	_, hash, err := boardcopy.EncodeCanonical(stored)
	return hash[:], err
}

// runLostBoards derives the missing shares of the epochs for which the registry has no board.
// It is apart from the worker, so that a silent keyper delays no DKG.
func (w *worker) runLostBoards(ctx context.Context, changes <-chan struct{}) error {
	for failureCount := 0; ctx.Err() == nil; {
		missing, head := w.listMissing(), w.registry.getHead()
		if len(missing) == 0 {
			failureCount = 0
			wakeup.Wait(ctx, changes, PollInterval)
			continue
		}
		var err error
		for _, epoch := range missing {
			hasEpoch := func(board *peerpb.BoardSummary) bool { return board.GetEpoch() == uint64(epoch) }
			if head != nil && !slices.ContainsFunc(listBoards(head), hasEpoch) {
				err = errors.Join(err, w.deriveFromCopies(ctx, epoch))
			}
		}
		if errors.Is(err, errStorage) {
			return err
		} else if err != nil {
			failureCount++
			w.config.Log.Debug("the share of a lost board is not derived yet", "error", err)
		}
		wakeup.Sleep(ctx, lostBoardRetries.GetDelay(failureCount))
	}
	return nil
}

func (w *worker) deriveFromCopies(ctx context.Context, epoch network.Epoch) error {
	task := readLedger(w, func(ledger *Ledger) Task { return ledger.RefreshTask(Task{Epoch: epoch}, 0) })
	if task.Scheduled == nil {
		return nil // The epoch has been erased.
	}
	return w.fetchBoardCopy(ctx, task, w.selectBoardSources(task))
}

// selectBoardSources returns random connected keypers of task, and one such registry node.
func (w *worker) selectBoardSources(task Task) []network.Identity {
	selectConnected := func(members []network.Member, count int) (peers []network.Identity) {
		for _, index := range mathrand.Perm(len(members)) {
			if peer := members[index].Identity; len(peers) < count && peer != w.config.Self && w.config.Mesh.IsConnected(peer) {
				peers = append(peers, peer)
			}
		}
		return peers
	}
	registries := w.config.Schedule.GetChain().GetLatestRoster().Registries
	return append(selectConnected(task.Roster.Keypers, boardSourceCount), selectConnected(registries, 1)...)
}

// fetchBoardCopy stores the share of the scheduled task from the first board of sources that yields it, and then a correct board.
// task.Coverage applies if a response names none, as those from the registry's log do.
func (w *worker) fetchBoardCopy(parent context.Context, task Task, sources []network.Identity) error {
	ctx, cancel := context.WithTimeout(parent, boardFetchTimeout)
	defer cancel()
	fetch := boardcopy.NewFetch(w.config.Mesh, transport.KindBoardFetch, task.Epoch, len(task.Roster.Keypers))
	coverage := task.Coverage
	for result := range transport.CallAll(ctx, sources, fetch) {
		if result.Err != nil {
			continue
		}
		task.Coverage = cmp.Or(result.Value.GetCoverage(), coverage)
		board, err := NewBoardCopy(w.config.Chain.ID, task, w.config.Keys.Identity, w.config.Keys.DecryptionSeed, rand.Reader)
		if err != nil {
			continue
		}
		board.AddEntries(result.Value)
		if share := board.deriveScheduledShare(task); share != nil {
			if err := w.saveShare(task.Epoch, SaveShare{EpochHash: task.Scheduled.Hash, Share: share}); err != nil {
				return err
			}
			wakeup.Signal(w.wake) // A resharing may be waiting for this keyper's dealing.
			return w.saveCorrectBoard(parent, task, result.Peer, board.fetched)
		}
	}
	return fmt.Errorf("epoch %d: none of %d nodes supplied a board that yields the share", task.Epoch, len(sources))
}

// saveCorrectBoard stores fetched, which has yielded this keyper's share, or the copy that the other keypers have instead.
// A lying source could otherwise replace one correct copy with each lost disk.
func (w *worker) saveCorrectBoard(ctx context.Context, task Task, source network.Identity, fetched *peerpb.BoardResponse) error {
	if _, isKeyper := task.Roster.FindMember(network.RoleKeyper, source); !isKeyper {
		return w.saveBoard(task.Epoch, fetched)
	}
	holders := boardcopy.FindHolders(ctx, w.config.Mesh, transport.KindPeerBoardHash, task.Epoch, task.Roster)
	_, hash, err := boardcopy.EncodeCanonical(fetched)
	// If more keypers have lost their copies than may be faulty, this one is better than none.
	if err == nil && (hash == holders.Hash || len(holders.Keypers) == 0 && holders.AnswerCount >= task.Roster.Threshold) {
		return w.saveBoard(task.Epoch, fetched)
	}
	encoded, err := holders.FetchCanonical(ctx, w.config.Mesh, transport.KindBoardFetch)
	if err != nil {
		wakeup.Signal(w.boardMissing)
		return err
	}
	return w.saveEncodedBoard(task.Epoch, encoded)
}

// listSharesWithoutBoard returns the epochs whose share is stored without a board: by version a8101f2, before a crash between
// the two writes, or because no correct board was found then. It includes those whose board dropDamagedBoards has deleted.
func (w *worker) listSharesWithoutBoard() ([]network.Epoch, error) {
	shares, sharesErr := w.store.List()
	boards, boardsErr := w.store.ListBoards()
	return slices.DeleteFunc(shares, func(epoch network.Epoch) bool {
		return slices.Contains(boards, epoch) || !readLedger(w, func(ledger *Ledger) bool { return ledger.coversEpoch(epoch) })
	}), errors.Join(sharesErr, boardsErr)
}

// runMissingBoards fetches the boards of listSharesWithoutBoard, at the start and after each signal of boardMissing.
func (w *worker) runMissingBoards(ctx context.Context) error {
	for failureCount := 0; wakeup.Sleep(ctx, lostBoardRetries.GetDelay(failureCount)); {
		epochs, err := w.listSharesWithoutBoard()
		for _, epoch := range epochs {
			err = errors.Join(err, w.fetchMissingBoard(ctx, epoch))
		}
		if errors.Is(err, errStorage) {
			return err
		} else if err != nil {
			failureCount++
			w.config.Log.Debug("the board of a stored share is not copied yet", "error", err)
			continue
		}
		select {
		case <-ctx.Done():
		case <-w.boardMissing:
			failureCount = 0
		}
	}
	return nil
}

func (w *worker) fetchMissingBoard(ctx context.Context, epoch network.Epoch) error {
	if w.isErased(epoch) {
		return nil
	}
	task := readLedger(w, func(ledger *Ledger) Task { return ledger.RefreshTask(Task{Epoch: epoch}, 0) })
	nodes, head := w.registry.rankNodes()
	if task.Scheduled == nil || head == nil {
		return fmt.Errorf("epoch %d is not scheduled, or no registry node has announced its boards", epoch)
	}
	w.yieldToRelease(ctx)
	for _, summary := range listBoards(head) {
		if summary.GetEpoch() == uint64(epoch) {
			task.Coverage = summary.GetCoverage()
			return w.fetchBoardCopy(ctx, task, nodes[:1])
		}
	}
	return w.fetchBoardCopy(ctx, task, w.selectBoardSources(task))
}
