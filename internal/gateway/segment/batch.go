package segment

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A round trip for each round would limit the backfill of small rounds to a few hundred a second.
// So the rounds of which this disk has no byte are fetched many at a time, and each is verified in memory.

// RoundSize requests the first Size bytes of a round's bids.
type RoundSize struct {
	Round network.Round
	Size  uint32
}

// Batch is small rounds to fetch together. It is not safe for concurrent use.
type Batch struct {
	store *Store
	// version is that of the store for which the extents were read.
	version uint64
	pending []roundExtent
	written []network.Round
}

type roundExtent struct {
	id     ID
	extent Extent
}

// PlanRepairBatches returns batches of at most maxBytes for rounds, which are in the range of the archive segment id.
func (s *Store) PlanRepairBatches(id ID, rounds roundset.Set, maxBytes uint64) ([]*Batch, error) {
	view := s.getSegmentView(id)
	extents, err := s.readSettledExtents(id, view.extent)
	if err != nil {
		return nil, err
	}
	for unsettled := range (Rounds{Bids: rounds.Subtract(roundset.New(1, view.SettledThrough))}).All() {
		extents[unsettled] = s.GetExtent(unsettled)
	}
	return s.planBatches(view.version, extents, rounds.Subtract(view.Discarded), maxBytes), nil
}

// PlanPrefetchBatches is PlanRepairBatches for the unsettled rounds of a view that is not loaded yet, or for the result of ResolveArchive.
func (s *Store) PlanPrefetchBatches(resolved View, rounds roundset.Set, maxBytes uint64) []*Batch {
	return s.planBatches(s.getSegmentView(ID{}).version, resolved.Extents, rounds, maxBytes)
}

// planBatches returns the newest rounds first. It omits a round that would be alone in its batch.
func (s *Store) planBatches(version uint64, extents map[ID]Extent, rounds roundset.Set, maxBytes uint64) (batches []*Batch) {
	var byteCount uint64
	for id := range (Rounds{Bids: rounds}).All() {
		extent := extents[id]
		if extent.Size == 0 || extent.Size > maxBytes/2 || extent == unknownExtent {
			continue
		}
		if _, err := s.files.measureSize(id); !errors.Is(err, datadir.ErrNotFound) || s.buffers.getEnd(id) > 0 {
			continue
		}
		if byteCount += extent.Size; len(batches) == 0 || byteCount > maxBytes || len(batches[len(batches)-1].pending) == ArchiveRoundCount {
			batches, byteCount = append(batches, &Batch{store: s, version: version}), extent.Size
		}
		last := batches[len(batches)-1]
		last.pending = append(last.pending, roundExtent{id, extent})
	}
	for _, batch := range batches {
		slices.Reverse(batch.pending) // The peer then reads its pack forwards.
	}
	return slices.DeleteFunc(batches, func(batch *Batch) bool { return len(batch.pending) == 1 })
}

// ListPending returns the argument of ReadRounds for the rounds that are not written yet.
func (b *Batch) ListPending() (rounds []RoundSize) {
	for _, round := range b.pending {
		rounds = append(rounds, RoundSize{round.id.Round, uint32(round.extent.Size)})
	}
	return rounds
}

// GetWritten returns the rounds that WriteVerified has written.
func (b *Batch) GetWritten() roundset.Set { return roundset.CollectRounds(b.written) }

// WriteVerified takes a peer's result of ReadRounds for ListPending, and writes each round that matches its running hash.
func (b *Batch) WriteVerified(data []byte) error {
	var unverified []roundExtent
	for _, round := range b.pending {
		records := data[:min(round.extent.Size, uint64(len(data)))]
		data = data[len(records):]
		if !matchesExtent(round.id, records, round.extent) {
			unverified = append(unverified, round)
			continue
		}
		if b.store.getSegmentView(round.id).version != b.version {
			return fmt.Errorf("write %s: another state was loaded meanwhile", round.id)
		}
		if err := b.store.writeRange(round.id, 0, records); err != nil {
			return err
		}
		b.written = append(b.written, round.id.Round)
	}
	b.pending = unverified
	return nil
}

func matchesExtent(id ID, data []byte, expected Extent) bool {
	var actual Extent
	for payload := ParseRecord(id, 0, data); payload != nil; payload = ParseRecord(id, actual.Size, data[actual.Size:]) {
		actual.AddRecord(id.Kind, payload)
	}
	return actual.Size == expected.Size && actual.RunningHash == expected.RunningHash
}

// MarkRepaired removes the written rounds of a result of PlanRepairBatches from GetMissing.
func (b *Batch) MarkRepaired() {
	s, written := b.store, b.GetWritten()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.version == b.version && len(written) > 0 {
		s.held.markComplete(KindBids, written, s.view)
		wakeup.Signal(s.index.indexingDue)
	}
}

// ReadRounds returns the requested bytes of each round, one after the other and unverified.
// It has zeros for a round that it cannot read, and ends after the last one that it can.
func (s *Store) ReadRounds(rounds []RoundSize) ([]byte, error) {
	var byteCount, start, end uint64
	for _, round := range rounds {
		byteCount += uint64(round.Size)
	}
	if byteCount > MaxChunkSize || len(rounds) > ArchiveRoundCount {
		return nil, fmt.Errorf("read %d rounds of %d bytes: the limits are %d and %d", len(rounds), byteCount, ArchiveRoundCount, MaxChunkSize)
	}
	data := make([]byte, byteCount)
	for _, round := range rounds {
		reader, next := s.newReader(GetBidsID(round.Round)), start+uint64(round.Size)
		if records, _ := reader.readAt(data[start:next], 0); len(records) == int(round.Size) {
			end = next
		}
		reader.close()
		start = next
	}
	return data[:end], nil
}
