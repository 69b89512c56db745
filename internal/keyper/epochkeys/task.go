package epochkeys

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/priority"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxProofFetchCount stays below the mesh's limit on concurrent calls to one peer.
const maxProofFetchCount = 8

// scheduleTimeout bounds a starting keyper's wait for the schedule entries of the DKGs that it has missed. Without
// its entry a board is verified in full and between the rounds, which takes several times as long.
const scheduleTimeout = time.Second

// coverageFormat is the data directory format of the first version that deals with coverage proofs.
const coverageFormat = 2

// runTasks works on each board that needs it, the most urgent first.
func (w *worker) runTasks(ctx context.Context) (err error) {
	head := w.registry.getHead()
	if head == nil {
		return nil
	}
	if w.scheduleDeadline.IsZero() {
		w.scheduleDeadline = time.Now().Add(scheduleTimeout)
	}
	if time.Now().Before(w.scheduleDeadline) && readLedger(w, func(ledger *Ledger) bool { return ledger.IsBehind(head) }) {
		return nil // Each entry and each head causes another pass.
	}
	if err := w.markDirectory(head); err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	chain, current := w.config.Schedule.GetChain(), w.getCurrentEpoch()
	copies, keys := map[network.Epoch]*BoardCopy{}, w.config.Keys
	for _, task := range readLedger(w, func(ledger *Ledger) []Task { return ledger.ListTasks(head, chain, current) }) {
		board := w.copies[task.Epoch]
		if board == nil || !board.MatchesTask(task) {
			var copyErr error
			if board, copyErr = NewBoardCopy(chain.ID, task, keys.Identity, keys.DecryptionSeed, rand.Reader); copyErr != nil {
				w.config.Log.Error("the keyper cannot take part in a DKG", "error", copyErr)
				continue
			}
		}
		taskErr := w.runTask(ctx, task, board)
		if errors.Is(taskErr, ErrBoardDiverged) {
			w.config.Log.Warn("a DKG board will be fetched again", "error", taskErr)
		} else {
			copies[task.Epoch] = board
		}
		err = errors.Join(err, taskErr)
	}
	w.copies = copies
	return err
}

// markDirectory prevents a downgrade once boards need coverage proofs. An earlier version
// cannot deal on them, so downgraded keypers would run normally until the schedule ends.
func (w *worker) markDirectory(head *peerpb.BoardHead) error {
	hasCoverage := func(board *peerpb.BoardSummary) bool { return board.GetCoverage() != nil }
	if w.isDirectoryMarked || !slices.ContainsFunc(head.GetBoards(), hasCoverage) {
		return nil
	}
	w.isDirectoryMarked = true
	return w.config.Data.RequireFormat(coverageFormat)
}

// runTask executes the operations of one board until it needs none.
func (w *worker) runTask(ctx context.Context, task Task, board *BoardCopy) (err error) {
	yield := func() {
		if !task.IsUrgent {
			w.yieldToRelease(ctx)
		}
	}
	hasUnsavedBoard := false
	// The board of an hourly key is saved last, so that its write delays no endorsement.
	defer func() {
		if hasUnsavedBoard && !errors.Is(err, ErrBoardDiverged) {
			err = errors.Join(err, w.saveBoard(task.Epoch, board.fetched))
		}
	}()
	for err == nil {
		current := w.getCurrentEpoch()
		task = readLedger(w, func(ledger *Ledger) Task { return ledger.RefreshTask(task, current) })
		var operation Operation
		if plan := func() { operation, err = board.PlanOperation(task, yield) }; task.IsUrgent {
			// A thread of low priority gives way to every woken one, and the keyper has no key share until this returns.
			plan()
		} else {
			priority.RunLow(w.config.Log, plan)
		}
		switch operation := operation.(type) {
		case FetchEntries:
			yield()
			var response *peerpb.BoardResponse
			if response, err = w.registry.fetchBoard(ctx, operation.Request); err == nil {
				board.AddEntries(response)
			}
		case FetchProofs:
			err = w.recoverShares(ctx, task, board, operation.Requests)
		case SaveShare:
			err = w.saveShare(task.Epoch, operation)
			hasUnsavedBoard = err == nil
		case ConfirmDealers:
			priority.RunLow(w.config.Log, func() { err = board.ConfirmDealers(operation, w.hasAuctionRecord) })
		case PostEntry:
			if isSharingEndorsement(operation.Entry) {
				if err := w.syncSharing(task.Epoch, board); err != nil {
					return err
				}
				hasUnsavedBoard = false
			}
			if err = w.registry.post(ctx, schedule.NewEntryCommand(operation.Entry, operation.CoverageProof)); err == nil {
				board.RecordPost()
			}
		default:
			return err
		}
	}
	return err
}

func (w *worker) saveShare(epoch network.Epoch, save SaveShare) error {
	// The schedule may have named another record since the operation was planned.
	if !readLedger(w, func(ledger *Ledger) bool { return ledger.NeedsShare(epoch, save.EpochHash) }) {
		return nil
	}
	if err := w.store.Save(epoch, save.EpochHash, save.Share.Bytes()); err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	w.updateLedger(func(ledger *Ledger) bool { ledger.AddShare(epoch, save.EpochHash, save.Share); return true })
	w.savedCount.Inc()
	w.config.Log.Info("secret share saved", "epoch", epoch)
	return nil
}

// recoverShares fetches coverage proofs concurrently, because a due round may be waiting for them.
func (w *worker) recoverShares(ctx context.Context, task Task, board *BoardCopy, requests []*peerpb.BoardRequest) error {
	responses := make([]*peerpb.BoardResponse, len(requests))
	var fetches errgroup.Group
	fetches.SetLimit(maxProofFetchCount)
	for i, request := range requests {
		fetches.Go(func() (err error) {
			responses[i], err = w.registry.fetchBoard(ctx, request)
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
		w.recoveredCount.Inc()
		w.config.Log.Warn("a dealer gave this keyper a bad share, which was replaced from its coverage proof",
			"epoch", task.Epoch, "dealer", board.board.GetSession().GetAuthors(dkg.KindDealing).Keypers[request.GetCoverageDealer()].Name)
	}
	return nil
}
