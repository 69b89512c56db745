package epochkeys

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/priority"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxProofFetchCount stays below the mesh's limit on concurrent calls to one peer.
const maxProofFetchCount = 8

// coverageFormat is the data directory format of the first version that deals with coverage proofs.
const coverageFormat = 2

// runTasks works on each board that needs it, the most urgent first.
func (m *Manager) runTasks(ctx context.Context) (err error) {
	head, chain, current := m.registry.getHead(), m.config.Schedule.GetChain(), m.getCurrentEpoch()
	if head == nil {
		return nil
	}
	if err := m.markDirectory(head); err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	copies, keys := map[network.Epoch]*BoardCopy{}, m.config.Keys
	for _, task := range readLedger(m, func(ledger *Ledger) []Task { return ledger.ListTasks(head, chain, current) }) {
		board := m.copies[task.Epoch]
		if board == nil || !board.MatchesTask(task) {
			var copyErr error
			if board, copyErr = NewBoardCopy(chain.ID, task, keys.Identity, keys.DecryptionSeed, rand.Reader); copyErr != nil {
				m.config.Log.Error("the keyper cannot take part in a DKG", "error", copyErr)
				continue
			}
		}
		taskErr := m.runTask(ctx, task, board)
		if errors.Is(taskErr, ErrBoardDiverged) {
			m.config.Log.Warn("a DKG board will be fetched again", "error", taskErr)
		} else {
			copies[task.Epoch] = board
		}
		err = errors.Join(err, taskErr)
	}
	m.copies = copies
	return err
}

// markDirectory prevents a downgrade once boards need coverage proofs. An earlier version
// cannot deal on them, so downgraded keypers would run normally until the schedule ends.
func (m *Manager) markDirectory(head *peerpb.BoardHead) error {
	hasCoverage := func(board *peerpb.BoardSummary) bool { return board.GetCoverage() != nil }
	if m.isDirectoryMarked || !slices.ContainsFunc(head.GetBoards(), hasCoverage) {
		return nil
	}
	m.isDirectoryMarked = true
	return m.config.Data.RequireFormat(coverageFormat)
}

// runTask executes the operations of one board until it needs none.
func (m *Manager) runTask(ctx context.Context, task Task, board *BoardCopy) (err error) {
	yield := func() {
		if !task.IsUrgent {
			m.yieldToRelease(ctx)
		}
	}
	hasSavedShare := false
	// The board is saved last, so that its write delays no endorsement.
	defer func() {
		if hasSavedShare && !errors.Is(err, ErrBoardDiverged) {
			err = errors.Join(err, m.saveBoard(task.Epoch, &peerpb.BoardResponse{Entries: board.entries, Coverage: board.coverage}))
		}
	}()
	for err == nil {
		current := m.getCurrentEpoch()
		task = readLedger(m, func(ledger *Ledger) Task { return ledger.RefreshTask(task, current) })
		var operation Operation
		priority.RunLow(m.config.Log, func() { operation, err = board.PlanOperation(task, yield) })
		switch operation := operation.(type) {
		case FetchEntries:
			yield()
			var response *peerpb.BoardResponse
			if response, err = m.registry.fetchBoard(ctx, operation.Request); err == nil {
				board.AddEntries(response.GetEntries())
			}
		case FetchProofs:
			err = m.recoverShares(ctx, task, board, operation.Requests)
		case SaveShare:
			err = m.saveShare(task.Epoch, operation)
			hasSavedShare = err == nil
		case PostEntry:
			if err = m.registry.post(ctx, schedule.NewEntryCommand(operation.Entry, operation.CoverageProof)); err == nil {
				board.RecordPost()
			}
		default:
			return err
		}
	}
	return err
}

func (m *Manager) saveShare(epoch network.Epoch, save SaveShare) error {
	// The schedule may have named another record since the operation was planned.
	if !readLedger(m, func(ledger *Ledger) bool { return ledger.NeedsShare(epoch, save.EpochHash) }) {
		return nil
	}
	if err := m.store.Save(epoch, save.EpochHash, save.Share.Bytes()); err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	m.updateLedger(func(ledger *Ledger) bool { ledger.AddShare(epoch, save.EpochHash, save.Share); return true })
	m.savedCount.Inc()
	m.config.Log.Info("secret share saved", "epoch", epoch)
	return nil
}

// recoverShares fetches coverage proofs concurrently, because a due round may be waiting for them.
func (m *Manager) recoverShares(ctx context.Context, task Task, board *BoardCopy, requests []*peerpb.BoardRequest) error {
	responses := make([]*peerpb.BoardResponse, len(requests))
	var fetches errgroup.Group
	fetches.SetLimit(maxProofFetchCount)
	for i, request := range requests {
		fetches.Go(func() (err error) {
			responses[i], err = m.registry.fetchBoard(ctx, request)
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	for i, request := range requests {
		if err := board.RecoverShare(request, responses[i].GetCoverageProof()); err != nil {
			return err
		}
		m.recoveredCount.Inc()
		m.config.Log.Warn("a dealer gave this keyper a bad share, which was replaced from its coverage proof",
			"epoch", task.Epoch, "dealer", task.Roster.Keypers[request.GetCoverageDealer()].Name)
	}
	return nil
}
