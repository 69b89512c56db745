package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// A file that gives ErrDamaged is the only kind that a writer replaces. Its bytes stay in the store, under a name that no reader opens.

// maxDamagedExcess is how much larger than its replacement a damaged file can be. It bounds the memory for its copy.
const maxDamagedExcess = 4 * targetFileSize

// selectUndamagedFiles takes the result of listFiles. It keeps a damaged last file, which no later one describes, and those before firstRetained.
func (a *Archive) selectUndamagedFiles(ctx context.Context, sequences []uint64, firstRetained network.Round) []uint64 {
	runs := a.findDamagedFiles(ctx, sequences, firstRetained)
	return slices.DeleteFunc(slices.Clone(sequences), func(sequence uint64) bool {
		isInRun := func(run MissingFiles) bool { return run.FirstSequence <= sequence && sequence <= run.LastSequence }
		if sequence+1 >= a.fileCount || !slices.ContainsFunc(runs, isInRun) {
			return false
		}
		_, err := a.openFileOnce(ctx, sequence)
		return errors.Is(err, ErrDamaged)
	})
}

// replaceDamagedFile stores file once the store has returned a copy of the object with its name. It fails with fs.ErrExist
// unless the copied bytes are damaged, so a passing read error, or a restore since the last check, replaces nothing.
func (w *Writer) replaceDamagedFile(ctx context.Context, file *encodedFile) error {
	store, name := w.store.store, file.GetName()
	damaged, objectSize, err := store.ReadRange(ctx, name, 0, int64(len(file.data))+maxDamagedExcess)
	if err != nil {
		return err
	} else if int64(len(damaged)) != objectSize {
		return fmt.Errorf("copy the damaged file %s: read %d of its %d bytes; move it out of the store", name, len(damaged), objectSize)
	}
	reader := w.archive
	reader.store = &stagingStore{store, []*encodedFile{{manifest: file.manifest, data: damaged}}}
	if _, err := reader.openFile(ctx, file.Sequence); !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("file %s is not damaged: %w", name, fs.ErrExist)
	}
	hash := sha256.Sum256(damaged)
	copyName := fmt.Sprintf("%s.damaged-%x", name, hash[:8])
	if err := store.Create(ctx, copyName, damaged); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if copied, _, err := store.ReadRange(ctx, copyName, 0, objectSize+1); err != nil {
		return fmt.Errorf("read back %s: %w", copyName, err)
	} else if !bytes.Equal(copied, damaged) {
		return fmt.Errorf("%s differs from the damaged file that it should keep; move both out of the store", copyName)
	}
	if err = store.Replace(ctx, name, file.data); err == nil && w.options.OnReplaced != nil {
		w.options.OnReplaced(name, copyName)
	}
	return err
}

// readBackFile is readFileOnce for the writer's next file. It replaces a damaged one that the head does not count, and so no other writer continues.
func (w *Writer) readBackFile(ctx context.Context, file *encodedFile) (*storedFile, error) {
	stored, err := w.readFileOnce(ctx, file.Sequence)
	if !errors.Is(err, ErrDamaged) {
		return stored, err
	}
	if stated, headErr := w.readHeadOnce(ctx); headErr != nil || stated.FileCount > file.Sequence {
		return nil, errors.Join(err, headErr)
	} else if replaceErr := w.replaceDamagedFile(ctx, file); replaceErr != nil {
		return nil, errors.Join(err, replaceErr)
	}
	return w.readFileOnce(ctx, file.Sequence)
}
