package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// MissingFiles are consecutive files of which a store has no usable copy.
type MissingFiles struct {
	FirstSequence, LastSequence uint64
	// Rounds has at least those of the files.
	Rounds Range
	// Damage is set for files that exist, but cannot be opened or do not continue each other. It is the error of the last.
	Damage error
}

// FindMissingFiles returns the files that the store does not list, although it has later ones, and then the damaged ones with a round
// from firstRetained on. It checks their manifests and sizes. Only Verify reads their contents. See RefillFiles.
func (a *Archive) FindMissingFiles(ctx context.Context, firstRetained network.Round) ([]MissingFiles, error) {
	sequences, err := a.listFiles(ctx)
	if err != nil {
		return nil, err
	} else if _, hasLast := slices.BinarySearch(sequences, a.fileCount-1); a.fileCount > 0 && !hasLast {
		// A bare mount point and a proxy's page read as an empty listing.
		return nil, fmt.Errorf("the store's listing lacks the last file, %s", a.last.GetName())
	}
	return append(a.findMissingFiles(ctx, sequences), a.findDamagedFiles(ctx, sequences, firstRetained)...), context.Cause(ctx)
}

// FindMissingFiles is that of the writer's archive. It waits for the store's listing.
func (w *Writer) FindMissingFiles(ctx context.Context, firstRetained network.Round) ([]MissingFiles, error) {
	return w.archive.FindMissingFiles(ctx, firstRetained)
}

// openFileOnce does not retry, and takes any signer, because a reader's choice of signers does not show a loss.
func (a *Archive) openFileOnce(ctx context.Context, sequence uint64) (*storedFile, error) {
	reader := *a
	reader.store = newRetryingStore(a.store, nil).store
	return reader.openFileSignedBy(ctx, sequence, func(signedLine, network.Round) error { return nil })
}

// findRoundsOfFiles reads the neighbors of the files. One that cannot be read only widens the rounds.
func (a *Archive) findRoundsOfFiles(ctx context.Context, firstSequence, lastSequence uint64) (rounds Range) {
	if rounds.First, rounds.End = a.GetRounds(); firstSequence > 0 {
		if before, err := a.openFileOnce(ctx, firstSequence-1); err == nil {
			rounds.First = before.LastRound + 1
		}
	}
	// Rounds that reached the archive's end would never expire.
	for sequence := lastSequence + 1; sequence < min(a.fileCount, lastSequence+maxFailedProbeCount); sequence++ {
		if after, err := a.openFileOnce(ctx, sequence); err == nil {
			return Range{rounds.First, after.FirstRound}
		}
	}
	return rounds
}

// findMissingFiles takes the result of listFiles.
func (a *Archive) findMissingFiles(ctx context.Context, sequences []uint64) (missing []MissingFiles) {
	var expected uint64
	for _, sequence := range sequences {
		if sequence > expected && sequence < a.fileCount {
			missing = append(missing, MissingFiles{expected, sequence - 1, a.findRoundsOfFiles(ctx, expected, sequence-1), nil})
		}
		expected = sequence + 1
	}
	return missing
}

// findDamagedFiles takes the result of listFiles, and goes back from the last file.
func (a *Archive) findDamagedFiles(ctx context.Context, sequences []uint64, firstRetained network.Round) (damaged []MissingFiles) {
	addFiles := func(first, last uint64, err error) {
		if count := len(damaged); count > 0 && damaged[count-1].FirstSequence <= last+1 {
			damaged[count-1].FirstSequence = first
		} else {
			damaged = append(damaged, MissingFiles{FirstSequence: first, LastSequence: last, Damage: err})
		}
	}
	var later *storedFile
	end, _ := slices.BinarySearch(sequences, a.fileCount)
	for failureCount := 0; end > 0 && failureCount < maxFailedProbeCount && (later == nil || later.FirstRound > firstRetained); {
		batch := sequences[max(end-readConcurrency, 0):end]
		files, errs := make([]*storedFile, len(batch)), make([]error, len(batch))
		var reads sync.WaitGroup
		for index, sequence := range batch {
			reads.Go(func() { files[index], errs[index] = a.openFileOnce(ctx, sequence) })
		}
		reads.Wait()
		for index, sequence := range slices.Backward(batch) {
			if err := errs[index]; err != nil {
				if failureCount++; !errors.Is(err, errColdObject) {
					addFiles(sequence, sequence, err)
				}
				continue
			}
			if later != nil && later.Sequence == sequence+1 {
				if err := a.checkSuccessor(files[index], later, true); err != nil {
					addFiles(sequence, sequence+1, err)
				}
			}
			later, failureCount = files[index], 0
		}
		end -= len(batch)
	}
	for index, run := range damaged {
		damaged[index].Rounds = a.findRoundsOfFiles(ctx, run.FirstSequence, run.LastSequence)
	}
	return slices.DeleteFunc(damaged, func(run MissingFiles) bool { return run.Rounds.End <= firstRetained })
}
