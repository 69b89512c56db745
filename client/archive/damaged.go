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
	damaged, err := readWholeObject(ctx, store, name, file)
	if err != nil {
		return err
	}
	if !w.isDamaged(ctx, file, damaged) {
		return fmt.Errorf("file %s is not damaged: %w", name, fs.ErrExist)
	}
	hash := sha256.Sum256(damaged)
	copyName := fmt.Sprintf("%s.damaged-%x", name, hash[:8])
	if err := store.Create(ctx, copyName, damaged); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if copied, _, err := store.ReadRange(ctx, copyName, 0, int64(len(damaged))+1); err != nil {
		return fmt.Errorf("read back %s: %w", copyName, err)
	} else if !bytes.Equal(copied, damaged) {
		return fmt.Errorf("%s differs from the damaged file that it should keep; move both out of the store", copyName)
	}
	data, err := w.selectReplacement(ctx, file, hash)
	if err != nil {
		return err
	}
	if err = store.Replace(ctx, name, data); err == nil && w.options.OnReplaced != nil {
		w.options.OnReplaced(name, copyName)
	}
	return err
}

// isDamaged reports whether data gives ErrDamaged under the name of file.
func (w *Writer) isDamaged(ctx context.Context, file *encodedFile, data []byte) bool {
	reader := w.archive
	reader.store = &stagingStore{w.store.store, []*encodedFile{{manifest: file.manifest, data: data}}}
	_, err := reader.openFile(ctx, file.Sequence)
	return errors.Is(err, ErrDamaged)
}

// selectReplacement returns the bytes with which every writer replaces the damaged ones. A replacement is not conditional, so a
// writer that pauses can overwrite another's. Substitutes stand for the same rounds. Last files do not, so the first to be stored counts.
func (w *Writer) selectReplacement(ctx context.Context, file *encodedFile, damagedHash network.Hash) ([]byte, error) {
	if file.Replaces != (network.Hash{}) {
		return file.data, nil
	}
	store, hash := w.store.store, sha256.Sum256(slices.Concat(file.Previous[:], damagedHash[:]))
	// Every writer skips a damaged replacement to the same next name.
	for ; ctx.Err() == nil; hash = sha256.Sum256(hash[:]) {
		name := fmt.Sprintf("%s.replacement-%x", file.GetName(), hash[:8])
		if err := store.Create(ctx, name, file.data); !errors.Is(err, fs.ErrExist) {
			return file.data, err
		}
		if data, err := readWholeObject(ctx, store, name, file); err != nil || !w.isDamaged(ctx, file, data) {
			return data, err
		}
	}
	return nil, context.Cause(ctx)
}

// readWholeObject reads an object that has, or replaces, a file with the sequence number of file.
func readWholeObject(ctx context.Context, store Store, name string, file *encodedFile) ([]byte, error) {
	data, objectSize, err := store.ReadRange(ctx, name, 0, int64(len(file.data))+maxDamagedExcess)
	if err == nil && int64(len(data)) != objectSize {
		return nil, fmt.Errorf("copy %s: read %d of its %d bytes; move it out of the store", name, len(data), objectSize)
	}
	return data, err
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
