package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A file counts as stored only once the store has returned it, and the file before it or a head that counts that one.
// Neither a status nor the writer's memory shows that: a proxy can acknowledge a write, and a volume can be unmounted or replaced by an older copy.

// ErrSetBack means that the store no longer has the last file that a Writer has stored. Open the archive again, with
// Options.IgnoresHead, and its writer archives the missing rounds again.
var ErrSetBack = errors.New("the store was set back")

// Flush stores the rounds that are only in memory, if there are any. It waits for the store until ctx ends, and fails if
// another writer has stored that file, or with ErrSetBack or ErrUnauthorizedSigner. It can be repeated after any error.
func (w *Writer) Flush(ctx context.Context) (err error) {
	if w.builder == nil && w.encoded == nil {
		return nil
	}
	a := &w.archive
	if w.encoded == nil {
		// The summaries need the earlier files, and a renewed credential may need a roster that GetChain does not have yet.
		var signer client.Credential
		err = w.repeatAttempt(ctx, func() (err error) {
			signer, err = w.getSigner(w.builder.manifest.LastRound)
			return errors.Join(err, w.checkLastFile(ctx))
		})
		if err == nil {
			w.encoded, err = w.builder.encodeFile(ctx, a, w.options, signer)
		}
		if err != nil {
			return err
		}
		w.builder = nil
	}
	file, hash := w.encoded, sha256.Sum256(w.encoded.firstLine)
	if err := w.repeatAttempt(ctx, func() error { return w.storeFile(ctx, file, hash) }); errors.Is(err, ErrSetBack) {
		return errors.Join(err, w.withdrawFile(ctx, file, hash))
	} else if err != nil {
		return err
	}
	a.appendFile(file, hash)
	if w.encoded = nil; w.options.OnStored != nil {
		w.options.OnStored(file.File)
	}
	return nil
}

// errOtherWriter is final, unlike the fs.ErrExist of a writer's own unanswered attempt.
var errOtherWriter = fmt.Errorf("another process writes to this store: %w", fs.ErrExist)

// repeatAttempt repeats all steps of attempt, because the store may be another one after each failure.
func (w *Writer) repeatAttempt(ctx context.Context, attempt func() error) (finalErr error) {
	err := w.store.retryCall(ctx, nil, func() error {
		err := attempt()
		if errors.Is(err, ErrSetBack) || errors.Is(err, errOtherWriter) || errors.Is(err, ErrUnauthorizedSigner) {
			finalErr, err = err, nil
		}
		return err
	})
	return cmp.Or(err, finalErr)
}

func (w *Writer) storeFile(ctx context.Context, file *encodedFile, hash network.Hash) error {
	a, store := &w.archive, w.store.store
	err := w.checkLastFile(ctx)
	if err == nil && a.chain.GetLatestRoster().Version > w.headVersion {
		// A reader needs the rosters as soon as the file exists, to accept its signer.
		err = w.writeHead(ctx, store.Replace, a)
	}
	if err == nil {
		err = store.Create(ctx, file.GetName(), file.data)
	}
	// An earlier attempt may have succeeded without an answer.
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if stored, err := w.readBackFile(ctx, file); err != nil {
		return fmt.Errorf("read back %w", err)
	} else if stored.hash != hash {
		return fmt.Errorf("%s: %w", file.GetName(), errOtherWriter)
	} else if err := w.checkLastFile(ctx); err != nil {
		return err
	}
	extended := *a
	extended.appendFile(file, hash)
	return w.writeHead(ctx, store.Replace, &extended)
}

func (a *Archive) appendFile(file *encodedFile, hash network.Hash) {
	a.setLastFile(&file.manifest, hash)
	a.cursor, a.recentFiles = new(file.cursor), file.recentFiles // A pointer into file would keep its data.
}

// withdrawFile removes a file that has reached the store just after that was set back, because the files before it could
// not be written again. No head counts it, so no consumer has passed its rounds.
func (w *Writer) withdrawFile(ctx context.Context, file *encodedFile, hash network.Hash) error {
	remover, canRemove := w.store.store.(objectRemover)
	stored, fileErr := w.readFileOnce(ctx, file.Sequence)
	stated, headErr := w.readHeadOnce(ctx)
	if isOrphan := fileErr == nil && headErr == nil && stored.hash == hash && stated.FileCount <= file.Sequence; isOrphan && canRemove {
		return remover.removeObject(ctx, file.GetName())
	}
	return nil
}

// readHeadOnce does not check the signer.
func (w *Writer) readHeadOnce(ctx context.Context) (stated head, _ error) {
	data, _, err := w.store.store.ReadRange(ctx, headName, 0, maxHeadSize)
	if err == nil {
		_, err = parseLine(headDomain, data, &stated)
	}
	return stated, err
}

// readFileOnce is openFile without retries.
func (w *Writer) readFileOnce(ctx context.Context, sequence uint64) (*storedFile, error) {
	reader := w.archive
	reader.store = w.store.store
	return reader.openFile(ctx, sequence)
}

// checkLastFile fails unless the store is at the state that the next file continues. Only a store that shows this archive's head
// gives ErrSetBack. Any other may be a bare mount point or a proxy.
func (w *Writer) checkLastFile(ctx context.Context) error {
	a := &w.archive
	var fileErr error
	if a.fileCount > 0 {
		var last *storedFile
		if last, fileErr = w.readFileOnce(ctx, a.fileCount-1); fileErr == nil && last.hash == a.lastHash {
			return nil
		}
	}
	switch stated, err := w.readHeadOnce(ctx); {
	case err != nil:
		return fmt.Errorf("it does not show the archive: %s: %w", headName, err)
	case stated.origin != a.origin:
		return fmt.Errorf("it has another archive, with ID %s instead of %s", stated.ArchiveID, a.origin.ArchiveID)
	case a.fileCount == 0:
		return nil
	case fileErr == nil || errors.Is(fileErr, fs.ErrNotExist):
		return fmt.Errorf("%w: it no longer has the file %s that was stored", ErrSetBack, a.last.GetName())
	case stated.FileCount >= a.fileCount && ctx.Err() == nil:
		// The file was read back once, and the head shows that the store was not set back. The next file needs only its hash.
		if w.reportedFileCount != a.fileCount && w.options.OnUnreadable != nil {
			w.options.OnUnreadable(fileErr)
		}
		w.reportedFileCount = a.fileCount
		return nil
	}
	return fileErr
}
