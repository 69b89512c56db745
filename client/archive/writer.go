package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/pipeline"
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
)

// WriterOptions configure a Writer. GetCredential and GetChain are required.
type WriterOptions struct {
	// GetCredential returns the exchange's current credential, which signs the files.
	GetCredential func() client.Credential
	// GetChain returns the current rosters, with the market selected.
	GetChain func() *network.Chain
	// Recipients can decrypt the bids of new files. Without any, the files are not encrypted.
	Recipients []age.Recipient
	// FileDuration is the longest time of rounds in one file.
	FileDuration time.Duration
	// OnStored is called once a file is durable. OnRetry is called, maybe concurrently, when the store has failed.
	OnStored func(File)
	OnRetry  func(error)

	fanOut uint64
}

// Writer appends to an archive, and keeps all its state there. One goroutine uses it.
// Of two writers of one store, the one that is second to store a file fails.
type Writer struct {
	archive Archive
	options WriterOptions
	// At most one of these is set. An encoded file stays until it is stored, so that a retry sends the same bytes.
	builder *fileBuilder
	encoded *encodedFile
}

// Create starts an archive at the round first, in a store for which Open has returned ErrEmpty. It does not retry, so that a
// store that cannot be written gives an error.
func Create(ctx context.Context, store Store, first network.Round, options WriterOptions) (*Writer, error) {
	chain := options.GetChain()
	w := &Writer{archive: Archive{store: NewRetryingStore(store, options.OnRetry), chain: chain}, options: options}
	w.archive.origin = origin{FormatVersion: formatVersion, MarketID: chain.MarketID, StartRound: first, FanOut: cmp.Or(options.fanOut, maxFanOut)}
	_, _ = rand.Read(w.archive.origin.ArchiveID[:]) // It never fails.
	if err := w.checkRecipients(); err != nil {
		return nil, err
	}
	return w, w.writeHead(ctx, store.Create)
}

// NewWriter continues a, and brings its head up to date.
func (a *Archive) NewWriter(ctx context.Context, options WriterOptions) (*Writer, error) {
	w := &Writer{archive: *a, options: options}
	w.archive.store = NewRetryingStore(a.store, options.OnRetry)
	if err := cmp.Or(w.checkRecipients(), w.archive.checkNoLaterFile(ctx)); err != nil {
		return nil, err
	}
	return w, w.writeHead(ctx, w.archive.store.Replace)
}

func (w *Writer) checkRecipients() error {
	if len(w.options.Recipients) > 0 {
		_, err := age.Encrypt(io.Discard, w.options.Recipients...) // Some kinds of recipients cannot be mixed.
		return err
	} else if w.archive.last.IsEncrypted {
		return errors.New("the archive is encrypted, but no recipient was given for its next files")
	}
	return nil
}

// GetNextRound returns the first round that is in no stored file.
func (w *Writer) GetNextRound() network.Round {
	_, next := w.archive.GetRounds()
	return next
}

func (w *Writer) writeHead(ctx context.Context, write func(context.Context, string, []byte) error) error {
	a := &w.archive
	line, err := signLine(headDomain, head{a.origin, a.fileCount, a.lastHash, w.options.GetChain().GetChangesAfter(0)}, w.options.GetCredential())
	if err != nil {
		return err
	}
	return write(ctx, headName, line)
}

// Opener opens bids as a *client.Exchange does.
type Opener interface {
	OpenRounds(ctx context.Context, first network.Round) iter.Seq2[*client.OpenedRound, error]
	OpenAuction(ctx context.Context, name string) (*client.OpenedAuction, error)
}

// WriteRounds archives the rounds from GetNextRound on, and the auctions that end at them, until their sequence ends or fails.
// It waits for their proofs through connection, and through any failure of the store. Call it once, and then Flush.
func (w *Writer) WriteRounds(ctx context.Context, connection *client.Client, opener Opener) error {
	first, budget := w.GetNextRound(), semaphore.NewWeighted(maxPendingBytes)
	auctions, err := newAuctionTracker(ctx, &w.archive, connection)
	if err != nil {
		return err
	}
	type pendingRound struct {
		roundEntries
		byteCount int64
	}
	return pipeline.Run(ctx, pendingRoundCount, func(ctx context.Context, submit pipeline.SubmitFunc[pendingRound]) error {
		for opened, err := range opener.OpenRounds(ctx, first) {
			var ended []*client.Auction
			if err == nil {
				ended, err = auctions.takeEnded(ctx, opened.Release.Round)
			}
			if err != nil {
				return err
			}
			// The size of an auction is not known before it is opened.
			pending := pendingRound{roundEntries{cursor: auctions.getCursor()}, int64(min(len(ended), 1)) * maxPendingBytes / 2}
			for _, next := range opened.Bids {
				pending.byteCount = min(pending.byteCount+int64(len(next.Payload)+bid.MaxSealedSize-bid.MaxPayloadSize), maxPendingBytes)
			}
			if err := budget.Acquire(ctx, pending.byteCount); err != nil {
				return err
			}
			err = submit(func() (_ pendingRound, err error) {
				if pending.round, err = exportRound(ctx, connection, opened); err == nil {
					pending.auctions, err = exportAuctions(ctx, connection, opener, opened.Release.Round, ended)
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
		return w.addRound(ctx, pending.roundEntries)
	})
}

func exportRound(ctx context.Context, connection *client.Client, opened *client.OpenedRound) (*entry, error) {
	exported := &entry{Kind: kindRound, Round: opened.Release.Round}
	return exported, exported.readOpenedSets(func(output io.Writer) error { return connection.ExportRound(ctx, output, opened) }, opened)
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
	// Counting rounds, not the time of writing, gives a writer that catches up the same files as one that follows the network.
	roundCount := added.round.Round + 1 - w.builder.manifest.FirstRound
	duration := time.Duration(roundCount) * w.archive.chain.Genesis.GetPeriod()
	if w.builder.getSize() < targetFileSize && roundCount < maxFileRoundCount && duration < cmp.Or(w.options.FileDuration, DefaultFileDuration) {
		return nil
	}
	return w.Flush(ctx)
}

// Flush stores the rounds that are only in memory, if there are any. It waits for the store until ctx ends, and fails if
// another writer has stored that file. It can be repeated after any error.
func (w *Writer) Flush(ctx context.Context) (err error) {
	if w.builder == nil && w.encoded == nil {
		return nil
	}
	a := &w.archive
	if w.encoded == nil {
		a.signers = newSignerChecker(w.options.GetChain())
		if w.encoded, err = w.builder.encodeFile(ctx, a, w.options.Recipients, w.options.GetCredential()); err != nil {
			return err
		}
		w.builder = nil
	}
	file := w.encoded
	if err = a.store.Create(ctx, file.GetName(), file.data); errors.Is(err, fs.ErrExist) {
		// An earlier attempt may have succeeded without an answer.
		var stored []byte
		if stored, _, err = a.store.ReadRange(ctx, file.GetName(), 0, int64(len(file.firstLine))); err == nil && !bytes.Equal(stored, file.firstLine) {
			err = fmt.Errorf("another process writes to this store: %s: %w", file.GetName(), fs.ErrExist)
		}
	}
	if err != nil {
		return err
	}
	a.fileCount, a.last, a.lastHash = file.Sequence+1, file.File, sha256.Sum256(file.firstLine)
	if err := w.writeHead(ctx, a.store.Replace); err != nil {
		return err
	}
	if w.encoded = nil; w.options.OnStored != nil {
		w.options.OnStored(file.File)
	}
	return nil
}
