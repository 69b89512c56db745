package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/pipeline"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// DefaultFileDuration is the default of WriterOptions.FileDuration.
const DefaultFileDuration = 5 * time.Minute

const (
	// A file ends with the round that reaches one of these. They bound the memory of a writer and a reader, and the work that a crash repeats.
	targetFileSize    = 64 << 20
	maxFileRoundCount = 10_000
	// pendingRoundCount rounds wait for their proofs at once, unless their bids exceed maxPendingBytes.
	pendingRoundCount = 32
	maxPendingBytes   = 128 << 20
	// After maxStallDuration without a round, the unfinished file is stored. The gateways may have lost its bids.
	maxStallDuration = 30 * time.Second
	// proofWarningInterval outlasts the wait of a proof for the last round of its batch.
	proofWarningInterval = 10 * time.Second
)

// WriterOptions configure a Writer. GetCredential and GetChain are required.
type WriterOptions struct {
	// GetCredential returns the exchange's current credential, which signs the files. It needs client.ScopeWriteArchive.
	GetCredential func() client.Credential
	// GetChain returns the current rosters, with the market selected.
	GetChain func() *network.Chain
	// Recipients can decrypt the bids of new files. Without any, the files are not encrypted.
	Recipients []age.Recipient
	// FileDuration is the longest time of rounds in one file.
	FileDuration time.Duration
	// OnStored is called once a file is durable, and was read back from a store that was not set back.
	// OnRetry is called, maybe concurrently, when the store has failed.
	OnStored func(File)
	OnRetry  func(error)
	// OnAuctionRetry is called while no gateway can list the auctions, without which no round is archived.
	OnAuctionRetry func(error)
	// OnAuctionOverdue is called when the writer continues without an auction that is due but not locked. It archives that with a later round.
	OnAuctionOverdue func(name string, openingRound network.Round)
	// OnProofOverdue is called, maybe concurrently, for every 10 s that an opened round waits for its evidence. No later round is archived meanwhile.
	OnProofOverdue func(network.Round)
	// OnUnreadable is called, maybe concurrently, for an earlier file that is missing or damaged. The writer continues.
	OnUnreadable func(error)
	// OnReplaced is called once a damaged file was written again. The object copyName has its former bytes.
	OnReplaced func(name, copyName string)

	fanOut uint64
}

// Writer appends to an archive, and keeps all its state there. One goroutine uses it.
// Of two writers of one store, the one that is second to store a file fails.
type Writer struct {
	archive Archive
	options WriterOptions
	// store is that of archive.
	store retryingStore
	// headVersion is the latest roster version in the stored head.
	headVersion uint64
	// reportedFileCount is the file count at which the last file was reported as unreadable.
	reportedFileCount uint64
	// At most one of these is set. An encoded file stays until it is stored, so that a retry sends the same bytes.
	builder *fileBuilder
	encoded *encodedFile
}

// Create starts an archive at the round first, in a store for which Open has returned ErrEmpty. It does not retry, so that a
// store that cannot be written gives an error.
func Create(ctx context.Context, store Store, first network.Round, options WriterOptions) (*Writer, error) {
	chain := options.GetChain()
	created := Archive{store: store, chain: chain}
	created.origin = origin{FormatVersion: formatVersion, MarketID: chain.MarketID, StartRound: first, FanOut: cmp.Or(options.fanOut, maxFanOut)}
	_, _ = rand.Read(created.origin.ArchiveID[:]) // It never fails.
	w, err := created.prepareWriter(options)
	if err != nil {
		return nil, err
	}
	return w, w.writeHead(ctx, w.store.store.Create, &w.archive)
}

// NewWriter continues a, and brings its head up to date.
func (a *Archive) NewWriter(ctx context.Context, options WriterOptions) (*Writer, error) {
	w, err := a.prepareWriter(options)
	if err != nil {
		return nil, err
	}
	if err := w.archive.checkNoLaterFile(ctx, true); err != nil {
		return nil, err
	}
	if err := cmp.Or(w.archive.loadCursor(ctx), w.archive.loadRecentFiles(ctx)); err != nil {
		return nil, err
	}
	return w, w.writeHead(ctx, w.store.Replace, &w.archive)
}

// CheckWriterOptions returns the error with which NewWriter would refuse options. A standby calls it when it starts.
func (a *Archive) CheckWriterOptions(options WriterOptions) error {
	_, err := a.prepareWriter(options)
	return err
}

func (a *Archive) prepareWriter(options WriterOptions) (*Writer, error) {
	w := &Writer{archive: *a, options: options, store: newRetryingStore(a.store, options.OnRetry)}
	w.archive.store = w.store
	_, err := w.getSigner(0)
	return w, cmp.Or(err, w.checkRecipients())
}

func (w *Writer) checkRecipients() error {
	if len(w.options.Recipients) > 0 {
		_, err := age.Encrypt(io.Discard, w.options.Recipients...) // Some kinds of recipients cannot be mixed.
		return err
	} else if w.archive.isEncrypted {
		return errors.New("the archive is encrypted, but no recipient was given for its next files")
	}
	return nil
}

// getSigner returns the current credential, if a reader accepts it for lastRound, as in checkSigner. The archive's chain only grows, whatever GetChain returns.
func (w *Writer) getSigner(lastRound network.Round) (client.Credential, error) {
	signer := w.options.GetCredential()
	err := w.archive.extendChain(w.options.GetChain().GetChangesAfter(0))
	if err == nil {
		err = w.archive.signers.checkSigner(signedLine{Signer: network.GetIdentity(signer.Key), Grant: signer.SignedGrant}, lastRound)
	}
	if err != nil {
		return signer, fmt.Errorf("check the writer's key: %w", err)
	}
	return signer, nil
}

// GetNextRound returns the first round that is in no stored file.
func (w *Writer) GetNextRound() network.Round {
	_, next := w.archive.GetRounds()
	return next
}

// writeHead describes the files of described.
func (w *Writer) writeHead(ctx context.Context, write func(context.Context, string, []byte) error, described *Archive) error {
	signer, err := w.getSigner(0)
	if err != nil {
		return err
	}
	var next *continuation
	if last := described.last; described.cursor != nil {
		next = &continuation{last.FirstRound, last.LastRound, described.irregularEnd, described.undecidedRound, *described.cursor}
	}
	chain := w.archive.chain
	line, err := signLine(headDomain, head{
		origin: w.archive.origin, FileCount: described.fileCount, LastFile: described.lastHash, Continuation: next, IsEncrypted: len(w.options.Recipients) > 0,
		FileDuration: w.options.FileDuration, RosterChanges: chain.GetChangesAfter(0),
	}, signer)
	if err == nil {
		err = write(ctx, headName, line)
	}
	if err == nil {
		w.headVersion = chain.GetLatestRoster().Version
	}
	return err
}

// Opener opens bids as a *client.Exchange does.
type Opener interface {
	OpenRounds(ctx context.Context, first network.Round) iter.Seq2[*client.OpenedRound, error]
	OpenAuction(ctx context.Context, name string) (*client.OpenedAuction, error)
}

// WriteRounds archives the rounds from GetNextRound on, and the auctions that end at them, until their sequence ends or fails.
// It waits for their proofs through connection, and through any failure of the store. Call it once, and then Flush.
// After ErrSetBack, open the archive again.
func (w *Writer) WriteRounds(ctx context.Context, connection *client.Client, opener Opener) error {
	stallTimeout := min(cmp.Or(w.options.FileDuration, DefaultFileDuration), maxStallDuration) + w.archive.chain.Genesis.GetPeriod()
	stalled, isDone := time.NewTimer(stallTimeout), make(chan struct{})
	stalled.Stop() // The first round starts it.
	var mutex sync.Mutex
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		for err == nil {
			select {
			case <-isDone:
				return nil
			case <-stalled.C:
				mutex.Lock()
				err = w.Flush(ctx)
				mutex.Unlock()
			}
		}
		return err
	})
	tasks.Go(func() error {
		defer close(isDone)
		return w.exportRounds(ctx, connection, opener, func(added roundEntries) error {
			mutex.Lock()
			defer mutex.Unlock()
			stalled.Stop()
			defer stalled.Reset(stallTimeout)
			return w.addRound(ctx, added)
		})
	})
	return tasks.Wait()
}

func (w *Writer) exportRounds(ctx context.Context, connection *client.Client, opener Opener, addRound func(roundEntries) error) error {
	first, budget := w.GetNextRound(), semaphore.NewWeighted(maxPendingBytes)
	auctions, err := newAuctionTracker(ctx, &w.archive, connection)
	if err != nil {
		return err
	}
	auctions.onRetry, auctions.onOverdue = w.options.OnAuctionRetry, w.options.OnAuctionOverdue
	type pendingRound struct {
		roundEntries
		byteCount int64
	}
	// The rounds that wait for an anchor must not delay the opening of later ones, which the gateways could lose meanwhile.
	// So they do not count to pendingRoundCount, and their wait ends when the budget is exhausted.
	exports, depth := semaphore.NewWeighted(pendingRoundCount), pendingRoundCount+int(anchorDecisionTimeout/w.archive.chain.Genesis.GetPeriod())
	var isBudgetExhausted atomic.Bool
	return pipeline.Run(ctx, depth, func(ctx context.Context, submit pipeline.SubmitFunc[pendingRound]) error {
		for opened, err := range opener.OpenRounds(ctx, first) {
			var ended []*client.Auction
			if err == nil {
				ended, err = auctions.takeEnded(ctx, opened.Release.Round)
			}
			if err != nil {
				return err
			}
			// The size of an auction is not known before it is opened.
			pending := pendingRound{roundEntries{cursor: auctions.getCursor(), undecidedRound: auctions.getUndecidedRound()}, int64(min(len(ended), 1)) * maxPendingBytes / 2}
			for _, next := range opened.Bids {
				pending.byteCount = min(pending.byteCount+int64(len(next.Payload)+bid.MaxSealedSize-bid.MaxPayloadSize), maxPendingBytes)
			}
			if !budget.TryAcquire(pending.byteCount) {
				isBudgetExhausted.Store(true)
				err = budget.Acquire(ctx, pending.byteCount)
				isBudgetExhausted.Store(false)
			}
			if err := cmp.Or(err, exports.Acquire(ctx, 1)); err != nil {
				return err
			}
			err = submit(func() (_ pendingRound, err error) {
				stopReports := w.reportOverdueProof(ctx, opened.Release.Round)
				pending.round, err = exportRound(ctx, connection, opened)
				if stopReports(); err == nil {
					pending.auctions, err = exportAuctions(ctx, connection, opener, opened.Release.Round, ended)
				}
				if exports.Release(1); err == nil {
					pending.round = waitForAnchorDecision(ctx, connection, *opened, pending.round, isBudgetExhausted.Load)
				}
				return pending, err
			})
			if err != nil {
				return err
			}
		}
		return nil
	}, func(pending pendingRound) error {
		defer budget.Release(pending.byteCount)
		return addRound(pending.roundEntries)
	})
}

// reportOverdueProof calls OnProofOverdue until stop is called.
func (w *Writer) reportOverdueProof(ctx context.Context, round network.Round) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reports sync.WaitGroup
	reports.Go(func() {
		for w.options.OnProofOverdue != nil && wakeup.Sleep(ctx, proofWarningInterval) {
			w.options.OnProofOverdue(round)
		}
	})
	return func() {
		cancel()
		reports.Wait()
	}
}

func (w *Writer) addRound(ctx context.Context, added roundEntries) error {
	if w.encoded != nil {
		if err := w.Flush(ctx); err != nil {
			return err
		}
	}
	if w.builder == nil {
		w.builder = newFileBuilder(&w.archive)
	}
	if err := w.builder.addRound(added); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return nil // A failed write would drop the exported rounds that follow. The caller's Flush stores them all.
	}
	// Counting rounds, not the time of writing, gives a writer that catches up the same files as one that follows the network.
	roundCount := added.round.Round + 1 - w.builder.manifest.FirstRound
	duration := time.Duration(roundCount) * w.archive.chain.Genesis.GetPeriod()
	if w.builder.getSize() < targetFileSize && roundCount < maxFileRoundCount && duration < cmp.Or(w.options.FileDuration, DefaultFileDuration) {
		return nil
	}
	return w.Flush(ctx)
}
