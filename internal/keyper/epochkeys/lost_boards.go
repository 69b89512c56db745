package epochkeys

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A registry that is recovered or restored imports the schedule again, but not the boards of its epochs. So each keyper
// stores the entries from which it has derived a share, until that share is erased, and serves them to the other keypers.
// They need no trust: the epoch's record proves the share that they yield.

const (
	// boardSourceCount keypers are asked at once. With a third of them lying, 1 attempt in 27 fails.
	boardSourceCount  = 3
	boardFetchTimeout = 10 * time.Second
	// boardPageSize is the size at which a response gets no further entry.
	boardPageSize = 1 << 20
	// maxBoardSizePerPair covers one keyper's dealt share, commitment and complaint for another.
	maxBoardSizePerPair = 512
)

// lostBoardRetries spares the other keypers if no copy yields the share.
var lostBoardRetries = backoff.Policy{Min: RetryDelay, Max: 10 * time.Second}

func (m *Manager) saveBoard(epoch network.Epoch, board *peerpb.BoardResponse) error {
	encoded, err := proto.Marshal(board)
	if err == nil {
		err = m.store.SaveBoard(epoch, encoded)
	}
	m.boardsErasedThrough.Store(0)
	if err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}

// eraseBoardsIf deletes the stored boards of the epochs for which isObsolete is true.
func (m *Manager) eraseBoardsIf(isObsolete func(network.Epoch) bool) error {
	epochs, err := m.store.ListBoards()
	for _, epoch := range epochs {
		if err == nil && isObsolete(epoch) {
			err = m.store.EraseBoard(epoch)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}

// eraseBoards lists the files, so it also finds a board whose share was lost or was erased by an earlier version.
func (m *Manager) eraseBoards() error {
	erased := m.config.Schedule.GetErasure().Epoch
	if m.boardsErasedThrough.Swap(uint64(erased)) == uint64(erased) {
		return nil
	}
	return m.eraseBoardsIf(func(epoch network.Epoch) bool { return epoch <= erased })
}

// dropDamagedBoards does not fetch them again, because the registry and the other keypers have copies.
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
	stored := &peerpb.BoardResponse{}
	if err := errors.Join(err, proto.Unmarshal(data, stored)); err != nil {
		return nil, err
	}
	page, entries, size := &peerpb.BoardResponse{Coverage: stored.GetCoverage()}, stored.GetEntries(), 0
	for index := request.GetFirstIndex(); index < uint64(len(entries)) && size < boardPageSize; index++ {
		page.Entries, size = append(page.Entries, entries[index]), size+len(entries[index])
	}
	return proto.Marshal(page)
}

// runLostBoards derives the missing shares of the epochs for which the registry has no board.
// It is apart from the worker, so that a silent keyper delays no DKG.
func (m *Manager) runLostBoards(ctx context.Context, changes <-chan struct{}) error {
	for failureCount := 0; ctx.Err() == nil; {
		missing, head := m.listMissing(), m.registry.getHead()
		if len(missing) == 0 {
			failureCount = 0
			wakeup.Wait(ctx, changes, PollInterval)
			continue
		}
		var err error
		for _, epoch := range missing {
			hasEpoch := func(board *peerpb.BoardSummary) bool { return board.GetEpoch() == uint64(epoch) }
			if head != nil && !slices.ContainsFunc(head.GetBoards(), hasEpoch) {
				err = errors.Join(err, m.deriveFromKeypers(ctx, epoch))
			}
		}
		if errors.Is(err, errStorage) {
			return err
		} else if err != nil {
			failureCount++
			m.config.Log.Debug("the share of a lost board is not derived yet", "error", err)
		}
		wakeup.Sleep(ctx, lostBoardRetries.GetDelay(failureCount))
	}
	return nil
}

func (m *Manager) deriveFromKeypers(ctx context.Context, epoch network.Epoch) error {
	task := readLedger(m, func(ledger *Ledger) Task { return ledger.RefreshTask(Task{Epoch: epoch}, 0) })
	if task.Scheduled == nil {
		return nil // The epoch has been erased.
	}
	var sources []network.Identity
	for _, index := range mathrand.Perm(len(task.Roster.Keypers)) {
		peer := task.Roster.Keypers[index].Identity
		if len(sources) < boardSourceCount && peer != m.config.Self && m.config.Mesh.IsConnected(peer) {
			sources = append(sources, peer)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, boardFetchTimeout)
	defer cancel()
	fetch := func(ctx context.Context, peer network.Identity) (*peerpb.BoardResponse, error) {
		return m.fetchStoredBoard(ctx, peer, task)
	}
	for result := range transport.CallAll(ctx, sources, fetch) {
		if result.Err != nil {
			continue
		}
		task.Coverage = result.Value.GetCoverage()
		board, err := NewBoardCopy(m.config.Chain.ID, task, m.config.Keys.Identity, m.config.Keys.DecryptionSeed, rand.Reader)
		if err != nil {
			continue
		}
		if share := board.participant.DeriveScheduledShare(&task.Scheduled.Record, result.Value.GetEntries()); share != nil {
			if err := m.saveShare(epoch, SaveShare{EpochHash: task.Scheduled.Hash, Share: share}); err != nil {
				return err
			}
			return m.saveBoard(epoch, result.Value)
		}
	}
	return fmt.Errorf("epoch %d: none of %d keypers supplied a board that yields the share", epoch, len(sources))
}

// fetchStoredBoard returns all unverified entries that peer has stored for task.
func (m *Manager) fetchStoredBoard(ctx context.Context, peer network.Identity, task Task) (*peerpb.BoardResponse, error) {
	keyperCount := len(task.Roster.Keypers)
	board, maxSize := &peerpb.BoardResponse{}, boardPageSize+keyperCount*keyperCount*maxBoardSizePerPair
	for proto.Size(board) <= maxSize {
		request := &peerpb.BoardRequest{Epoch: uint64(task.Epoch), FirstIndex: uint64(len(board.GetEntries()))}
		page, err := transport.NewCall[peerpb.BoardResponse](m.config.Mesh, transport.KindBoardFetch, request)(ctx, peer)
		if err != nil || len(page.GetEntries()) == 0 {
			return board, err
		}
		board.Coverage, board.Entries = page.GetCoverage(), append(board.Entries, page.GetEntries()...)
	}
	return nil, fmt.Errorf("the board of epoch %d exceeds %d bytes", task.Epoch, maxSize)
}
