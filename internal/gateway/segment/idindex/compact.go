package idindex

import (
	"context"
	"errors"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A merge takes mergeWidth runs of one tier. Each tier rewrites 24 bytes for each bid, and adds
	// mergeWidth/2 runs to an average lookup.
	mergeWidth = 8
	// Runs of tierCount and above, which have some 500 million entries, are left to expire.
	tierCount = 4
	// A merge checks for cancellation after this many entries.
	cancellationInterval = 1 << 16
)

func (r *run) getTier() (tier int) {
	for count := r.EntryCount / (FlushCount / 2); count >= mergeWidth; count /= mergeWidth {
		tier++
	}
	return tier
}

// Compact deletes the runs that hold no round above expiredThrough, merges runs until no tier is full, and builds filters.
// It stops at a damaged run without an error; see HasDamage.
func (x *Index) Compact(ctx context.Context, expiredThrough network.Round) error {
	isExpired := func(r *run) bool { return r.LastRound <= expiredThrough }
	if slices.ContainsFunc(x.listRuns(), isExpired) {
		if err := x.replaceRuns(nil, isExpired, nil); err != nil {
			return err
		}
	}
	for inputs := x.selectMergeInputs(); inputs != nil; inputs = x.selectMergeInputs() {
		writer, err := createRun(x.directory)
		if err != nil {
			return err
		}
		if err := mergeRuns(ctx, inputs, expiredThrough, writer); err != nil {
			// Flush may have closed an input that a lookup found damaged.
			if datadir.IsLost(err) || slices.ContainsFunc(inputs, func(r *run) bool { return r.isDamaged.Load() }) {
				err = nil
			}
			return errors.Join(err, writer.discard())
		}
		merged, err := writer.finish()
		if err != nil {
			return err
		}
		if err := x.replaceRuns(merged, func(r *run) bool { return slices.Contains(inputs, r) }, nil); err != nil {
			return err
		}
	}
	return x.buildFilters(ctx)
}

// selectMergeInputs returns the oldest runs of the lowest full tier, or nil.
func (x *Index) selectMergeInputs() []*run {
	runs := x.listRuns()
	for tier := range tierCount {
		var inputs []*run
		var byteCount uint64
		for _, r := range runs {
			if r.getTier() == tier && !r.isDamaged.Load() && len(inputs) < mergeWidth {
				inputs, byteCount = append(inputs, r), byteCount+r.PageCount*pageSize
			}
		}
		if len(inputs) < mergeWidth {
			continue
		}
		// A merge only speeds up lookups, so it must not take the space that bids need.
		if usage, err := x.directory.FS.GetDiskUsage(x.directory.Path); err != nil || usage.AvailBytes > 4*byteCount {
			return inputs
		}
	}
	return nil
}

func mergeRuns(ctx context.Context, inputs []*run, expiredThrough network.Round, writer *runWriter) error {
	readers := make([]*runReader, len(inputs))
	for i, input := range inputs {
		readers[i] = newRunReader(input)
		if _, err := readers[i].advance(); err != nil { // No run is empty.
			return err
		}
	}
	for count := 0; len(readers) > 0; count++ {
		if count%cancellationInterval == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		lowest := 0
		for i := 1; i < len(readers); i++ {
			if compareEntries(readers[i].current, readers[lowest].current) < 0 {
				lowest = i
			}
		}
		if next := readers[lowest].current; next.getLocation().Round > expiredThrough {
			writer.add(next)
		}
		hasMore, err := readers[lowest].advance()
		if err != nil {
			return err
		}
		if !hasMore {
			readers = slices.Delete(readers, lowest, lowest+1)
		}
	}
	return nil
}
