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
// They need no trust: the epoch's record proves the share that they yield.

const (
	// boardSourceCount keypers are asked at once. With a third of them lying, 1 attempt in 27 fails.
	boardSourceCount  = 3
	boardFetchTimeout = 10 * time.Second
)

// lostBoardRetries spares the other keypers if no copy yields the share.
var lostBoardRetries = backoff.Policy{Min: RetryDelay, Max: 10 * time.Second}

func (w *worker) saveBoard(epoch network.Epoch, board *peerpb.BoardResponse) error {
	encoded, err := proto.Marshal(board)
	if err == nil {
		err = w.store.SaveBoard(epoch, encoded)
	}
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

// fetchBoardCopy stores the first board from sources that yields the share of the scheduled task, and that share.
// task.Coverage applies if a response names none, as those from the registry's log do.
func (w *worker) fetchBoardCopy(ctx context.Context, task Task, sources []network.Identity) error {
	ctx, cancel := context.WithTimeout(ctx, boardFetchTimeout)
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
			return w.saveBoard(task.Epoch, board.fetched)
		}
	}
	return fmt.Errorf("epoch %d: none of %d nodes supplied a board that yields the share", task.Epoch, len(sources))
}

// runMissingBoards fetches the board of each share that was stored without one: by version
// a8101f2, or before a crash between the two writes. It also replaces those that dropDamagedBoards has deleted.
// Every share that this process saves gets its board at once, so nothing is left to do once the loaded ones have theirs.
func (w *worker) runMissingBoards(ctx context.Context, epochs []network.Epoch) error {
	for failureCount := 0; len(epochs) > 0 && wakeup.Sleep(ctx, lostBoardRetries.GetDelay(failureCount)); failureCount++ {
		var remaining []network.Epoch
		for _, epoch := range epochs {
			if err := w.fetchMissingBoard(ctx, epoch); errors.Is(err, errStorage) {
				return err
			} else if err != nil {
				w.config.Log.Debug("the board of a stored share is not copied yet", "error", err)
				remaining = append(remaining, epoch)
			}
		}
		epochs = remaining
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
