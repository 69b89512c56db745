package idindex

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FindLastOffsets returns the highest offset that the index has for each of rounds. It reads every run that
// covers one of them, as far as that is intact, and fails if a merge closes that run meanwhile.
func (x *Index) FindLastOffsets(ctx context.Context, rounds roundset.Set) (map[network.Round]uint64, error) {
	offsets := map[network.Round]uint64{}
	addEntry := func(found entry) {
		if location := found.getLocation(); rounds.Contains(location.Round) {
			offsets[location.Round] = max(offsets[location.Round], location.Offset)
		}
	}
	// Memory is read first, as in Find.
	x.memoryMutex.RLock()
	for _, entries := range [][]entry{x.active.entries, x.frozen.entries} {
		for _, found := range entries {
			addEntry(found)
		}
	}
	x.memoryMutex.RUnlock()
	for _, r := range x.listRuns() {
		if r.file == nil || len(rounds.Intersect(roundset.New(r.FirstRound, r.LastRound))) == 0 {
			continue
		}
		reader := newRunReader(r)
		hasMore, err := reader.advance()
		for ; hasMore && ctx.Err() == nil; hasMore, err = reader.advance() {
			addEntry(reader.current)
		}
		if err != nil && !datadir.IsLost(err) {
			return nil, err
		}
	}
	return offsets, ctx.Err()
}
