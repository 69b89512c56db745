package segment

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

// A round of which no gateway has a whole copy can never be indexed in full, and would stop all bids. So the ID index takes
// the bids that are intact at any gateway, and FindSurvivingBids does without the others, of which no copy is left.

// partlyIndexedRounds holds the rounds that IndexLostRounds has finished in one generation of the store.
type partlyIndexedRounds struct {
	rounds     roundset.Set
	generation uint64
}

// getPartlyIndexedRounds requires the store's mutex.
func (s *Store) getPartlyIndexedRounds() roundset.Set {
	if s.partlyIndexed.generation != s.generation {
		return nil
	}
	return s.partlyIndexed.rounds
}

// IndexLostRounds indexes what this disk and peers have of lost. Each other gateway must be among peers, and have no whole copy.
// peers return the result of ReadRawStrictly.
func (s *Store) IndexLostRounds(ctx context.Context, lost roundset.Set, peers []RawReader) error {
	generation, copies := s.getSegmentView(ID{}).generation, []Copy{{Read: s.ReadRawStrictly}}
	for _, read := range peers {
		copies = append(copies, Copy{Read: read})
	}
	for id := range (Rounds{Bids: lost.Intersect(s.GetUnindexedRounds())}).All() {
		if err := s.indexIntactBids(ctx, id, copies); err != nil {
			return err
		}
		s.mutex.Lock()
		if s.generation == generation {
			s.partlyIndexed = partlyIndexedRounds{s.getPartlyIndexedRounds().Union(roundset.Set{id.GetRounds()}), generation}
		}
		s.mutex.Unlock()
	}
	return nil
}

func (s *Store) indexIntactBids(ctx context.Context, id ID, copies []Copy) error {
	for offset := uint64(0); ctx.Err() == nil; {
		records, isEnd, err := readBestRecords(ctx, copies, id, offset)
		if err != nil || isEnd {
			return err
		}
		for index, payload := range iterateIntactRecords(id, offset, records) {
			if stored := new(Bid); stored.parse(payload) == nil {
				s.ids.Add(idindex.ComputeKey(stored.Trader, stored.ID), idindex.Location{Round: id.Round, Offset: offset + uint64(index)})
			}
		}
		if offset += uint64(len(records)); len(records) == 0 {
			if offset, err = skipLostRecords(ctx, id, copies, offset); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// skipLostRecords returns an offset above lostOffset, such that no copy has an intact record between the two.
func skipLostRecords(ctx context.Context, id ID, copies []Copy, lostOffset uint64) (uint64, error) {
	offset, distance := lostOffset+1, readSize-maxRecordSize
	for _, source := range copies {
		data, err := source.Read(ctx, id, offset, readSize)
		if err != nil {
			return 0, err
		}
		for index := range iterateIntactRecords(id, offset, data) {
			distance = min(distance, index)
			break
		}
	}
	return offset + uint64(distance), nil
}
