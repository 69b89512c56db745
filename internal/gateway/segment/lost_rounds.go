package segment

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

// A round of which no gateway has a whole copy can never be indexed in full, and would stop all bids. So the ID index takes
// the bids that are intact at any gateway, and FindSurvivingBids does without the others, of which no copy is left.

// partlyIndexedRounds holds the rounds that IndexLostRounds has finished in one version of the index.
type partlyIndexedRounds struct {
	rounds  roundset.Set
	version uint64
}

// getPartlyIndexedRounds requires the index's mutex.
func (x *Index) getPartlyIndexedRounds() roundset.Set {
	if x.partlyIndexed.version != x.version {
		return nil
	}
	return x.partlyIndexed.rounds
}

// IndexLostRounds indexes what this disk and peers have of lost. Each other gateway must be among peers, and have no whole copy.
// peers return the result of ReadRawStrictly.
func (x *Index) IndexLostRounds(ctx context.Context, lost roundset.Set, peers []RawReader) error {
	version, copies := x.getVersion(), []Copy{{Read: x.segments.ReadRawStrictly}}
	for _, read := range peers {
		copies = append(copies, Copy{Read: read})
	}
	for id := range (Rounds{Bids: lost.Intersect(x.GetUnindexedRounds())}).All() {
		if err := x.indexIntactBids(ctx, id, copies); err != nil {
			return err
		}
		x.mutex.Lock()
		if x.version == version {
			x.partlyIndexed = partlyIndexedRounds{x.getPartlyIndexedRounds().Union(roundset.Set{id.GetRounds()}), version}
		}
		x.mutex.Unlock()
	}
	return nil
}

func (x *Index) indexIntactBids(ctx context.Context, id ID, copies []Copy) error {
	for offset := uint64(0); ctx.Err() == nil; {
		records, isEnd, err := ReadBestRecords(ctx, copies, id, offset)
		if err != nil || isEnd {
			return err
		}
		for index, payload := range IterateIntactRecords(id, offset, records) {
			if stored := new(Bid); stored.ParsePayload(payload) == nil {
				x.ids.Add(idindex.ComputeKey(stored.Trader, stored.ID), idindex.Location{Round: id.Round, Offset: offset + uint64(index)})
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
		for index := range IterateIntactRecords(id, offset, data) {
			distance = min(distance, index)
			break
		}
	}
	return offset + uint64(distance), nil
}
