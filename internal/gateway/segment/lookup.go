package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// BidName identifies a bid among the retained ones.
type BidName struct {
	Trader network.Identity
	ID     bid.ID
	// PreferredRound, unless it is 0, chooses among bids that share the name. The ID of a lost round can be used again before that is restored.
	PreferredRound network.Round
}

// Record describes the bid that has a name. Round is 0 if there is none.
type Record struct {
	Round network.Round
	Epoch network.Epoch
	Hash  network.Hash
}

// Findings is the result of FindBids. A bid without a record is unreadable, was not appended up to Sequence, or has expired.
type Findings struct {
	Records        []Record
	Sequence       uint64
	ExpiredThrough network.Round
	// Unreadable holds the error for the index of each name whose record could be neither read nor repaired.
	Unreadable map[int]error
	// LostRounds may also have had a bid without a record. Only FindSurvivingBids sets it.
	LostRounds roundset.Set
}

// CheckReadable fails with ErrIncomplete if any record is unreadable.
func (f Findings) CheckReadable() error {
	for _, err := range f.Unreadable {
		return err
	}
	return nil
}

// FindBids returns the record of each name. It fails with ErrIncomplete while the ID index lacks a round.
func (s *Store) FindBids(ctx context.Context, names []BidName) (Findings, error) {
	return s.findBids(ctx, names, false)
}

// FindSurvivingBids is FindBids, but does without the bids that IndexLostRounds has found nowhere.
func (s *Store) FindSurvivingBids(ctx context.Context, names []BidName) (Findings, error) {
	return s.findBids(ctx, names, true)
}

func (s *Store) findBids(ctx context.Context, names []BidName, ignoresLostBids bool) (Findings, error) {
	s.mutex.Lock()
	sequence, generation, unindexed := s.view.Sequence, s.generation, s.indexed.Missing.Bids
	var lost roundset.Set
	if ignoresLostBids {
		lost, unindexed = unindexed, unindexed.Subtract(s.getPartlyIndexedRounds())
	}
	s.mutex.Unlock()
	if len(unindexed) > 0 {
		return Findings{}, fmt.Errorf("%w: the ID index lacks %d rounds", ErrIncomplete, unindexed.Count())
	}
	records := make([]Record, len(names))
	var unreadable map[int]error
	for i, name := range names {
		locations, err := s.ids.Find(idindex.ComputeKey(name.Trader, name.ID))
		if datadir.IsLost(err) {
			wakeup.Signal(s.flushDue)
			err = fmt.Errorf("%w: %s", ErrIncomplete, err.Error())
		}
		if err != nil {
			return Findings{}, err
		}
		records[i], err = s.selectRecord(ctx, name, locations)
		if errors.Is(err, ErrIncomplete) {
			if unreadable == nil {
				unreadable = map[int]error{}
			}
			unreadable[i] = err
		} else if err != nil {
			return Findings{}, err
		}
	}
	view := s.getSegmentView(ID{})
	if view.generation != generation {
		return Findings{}, fmt.Errorf("%w: the ID index changed during the lookup", ErrIncomplete)
	}
	return Findings{records, sequence, view.ExpiredThrough, unreadable, lost}, nil
}

// selectRecord fails with ErrIncomplete if several bids have a name without a PreferredRound, because either record would deny the other bid.
func (s *Store) selectRecord(ctx context.Context, name BidName, locations []idindex.Location) (selected Record, _ error) {
	for _, location := range locations {
		if location.Round == selected.Round {
			continue
		}
		switch record, err := s.readRecord(ctx, name, location); {
		case err != nil:
			return Record{}, err
		case record.Round == 0:
		case record.Round == name.PreferredRound:
			return record, nil
		case selected.Round > 0 && name.PreferredRound == 0:
			return Record{}, fmt.Errorf("%w: rounds %d and %d both have a bid with ID %s; submit a bid again for its receipt",
				ErrIncomplete, selected.Round, record.Round, name.ID)
		default:
			selected = record
		}
	}
	return selected, nil
}

// readRecord returns the zero record unless the retained bid at location has name.
func (s *Store) readRecord(ctx context.Context, name BidName, location idindex.Location) (record Record, err error) {
	id := GetBidsID(location.Round)
	readBid := func(reader *segmentReader, extent Extent) error {
		// The index can be ahead of the state after a restart, and the range is then empty.
		end := min(location.Offset+uint64(recordHeaderSize+coordinateSize+bid.MaxSealedSize), extent.Size)
		return reader.scan(location.Offset, end, func(_ uint64, payload []byte) bool {
			var stored Bid
			if stored.parse(payload) == nil && name.Trader == stored.Trader && name.ID == stored.ID {
				record = Record{stored.Round, stored.Epoch, stored.ComputeHash()}
			}
			return false
		})
	}
	extent, err := s.findExtent(ctx, id)
	if err == nil {
		// The round was verified when it was indexed, so the record's checksum suffices.
		reader := s.newReader(id)
		err = readBid(reader, extent)
		reader.close()
	}
	if datadir.IsLost(err) {
		err = s.readSegment(ctx, id, func(reader *segmentReader, loaded *table) error {
			// An entry from before the group was rebuilt can point between two records.
			if _, isBoundary := slices.BinarySearch(loaded.ends, location.Offset); !isBoundary && location.Offset > 0 {
				return nil
			}
			return readBid(reader, loaded.extent)
		})
	}
	if errors.Is(err, ErrExpired) {
		return Record{}, nil
	}
	return record, err
}

// IndexRounds adds the rounds that this disk holds and the ID index lacks. Run calls it.
func (s *Store) IndexRounds(ctx context.Context) error {
	// A round that cannot be read is damaged, or its archive segment is. Its repair starts the next pass.
	var unreadable roundset.Set
	for ctx.Err() == nil {
		s.mutex.Lock()
		pending, generation := s.indexed.Missing.Bids.Subtract(s.held.Missing.Bids).Subtract(unreadable), s.generation
		s.mutex.Unlock()
		if len(pending) == 0 {
			return nil
		}
		round := pending.GetHighest()
		indexed, err := s.indexRound(ctx, round)
		if err != nil {
			unreadable = unreadable.Union(roundset.New(round, round))
		}
		s.mutex.Lock()
		if err == nil && s.generation == generation {
			s.indexed.markComplete(KindBids, indexed, s.view)
		}
		s.mutex.Unlock()
		if err := s.flushIDsIfDue(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// indexRound returns the rounds that it has covered: round, and if that is empty, the empty rounds around it.
func (s *Store) indexRound(ctx context.Context, round network.Round) (roundset.Set, error) {
	var offset uint64
	err := s.ScanBids(ctx, round, 0, func(stored *Bid) bool {
		s.ids.Add(idindex.ComputeKey(stored.Trader, stored.ID), idindex.Location{Round: round, Offset: offset})
		offset += uint64(recordHeaderSize + coordinateSize + len(stored.Bytes()))
		return ctx.Err() == nil
	})
	var empty roundset.Set
	if err == nil && offset == 0 {
		empty, err = s.findEmptyRounds(ctx, round)
	}
	return empty.Union(roundset.New(round, round)), cmp.Or(err, ctx.Err())
}

// After a crash, no bid is admitted until the rounds since the last flush are indexed. Each costs a seek, however small it is.
const maxUnflushedRounds = 2048

func (s *Store) flushIDsIfDue() error {
	s.mutex.Lock()
	isRecent := s.indexed.SettledThrough < s.flushedThrough+maxUnflushedRounds
	s.mutex.Unlock()
	if isRecent && s.ids.GetPendingCount() < idindex.FlushCount && !s.ids.HasDamage() {
		return nil
	}
	return s.flushIDs()
}

// flushIDs stores the ID index with what it covers. After a crash, IndexRounds adds what came later.
func (s *Store) flushIDs() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	// Freeze would discard the entries of a failed flush.
	if err := s.directory.GetFailure(); err != nil {
		return err
	}
	s.mutex.Lock()
	lost := s.ids.Freeze()
	if len(lost) > 0 {
		s.generation++
		s.indexed.Missing.Bids = s.indexed.Missing.Bids.Union(lost)
		s.advanceInventories()
	}
	checkpoint := s.indexed.Encode()
	s.flushedThrough = s.indexed.SettledThrough
	s.mutex.Unlock()
	if len(lost) > 0 {
		s.log.Error("the ID index is damaged; indexing its rounds again", "round_count", lost.Count())
		wakeup.Signal(s.indexingDue)
	}
	return s.directory.RecordFailure(s.ids.Flush(checkpoint))
}
