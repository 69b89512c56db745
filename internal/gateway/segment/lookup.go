package segment

import (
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
	"github.com/tuvalo-exchange/tuvalo/proof"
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
	Round      network.Round
	Epoch      network.Epoch
	Hash       network.Hash
	ReceivedAt proof.ReceiptTime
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
func (x *Index) FindBids(ctx context.Context, names []BidName) (Findings, error) {
	return x.findBids(ctx, names, false)
}

// FindSurvivingBids is FindBids, but does without the bids that IndexLostRounds has found nowhere.
func (x *Index) FindSurvivingBids(ctx context.Context, names []BidName) (Findings, error) {
	return x.findBids(ctx, names, true)
}

func (x *Index) findBids(ctx context.Context, names []BidName, ignoresLostBids bool) (Findings, error) {
	x.mutex.Lock()
	sequence, version, unindexed := x.view.Sequence, x.version, x.indexed.Missing.Bids
	var lost roundset.Set
	if ignoresLostBids {
		lost, unindexed = unindexed, unindexed.Subtract(x.getPartlyIndexedRounds())
	}
	x.mutex.Unlock()
	if len(unindexed) > 0 {
		return Findings{}, fmt.Errorf("%w: the ID index lacks %d rounds", ErrIncomplete, unindexed.Count())
	}
	records := make([]Record, len(names))
	var unreadable map[int]error
	for i, name := range names {
		locations, err := x.ids.Find(idindex.ComputeKey(name.Trader, name.ID))
		if datadir.IsLost(err) {
			wakeup.Signal(x.flushDue)
			err = fmt.Errorf("%w: %s", ErrIncomplete, err.Error())
		}
		if err != nil {
			return Findings{}, err
		}
		records[i], err = x.selectRecord(ctx, name, locations)
		if errors.Is(err, ErrIncomplete) {
			if unreadable == nil {
				unreadable = map[int]error{}
			}
			unreadable[i] = err
		} else if err != nil {
			return Findings{}, err
		}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.version != version {
		return Findings{}, fmt.Errorf("%w: the ID index changed during the lookup", ErrIncomplete)
	}
	return Findings{records, sequence, x.view.ExpiredThrough, unreadable, lost}, nil
}

// ReusedIDError is the ErrIncomplete of a name without a PreferredRound that several bids have, because either record would deny the others.
type ReusedIDError struct {
	ID bid.ID
	// Rounds ascends.
	Rounds []network.Round
}

func (e *ReusedIDError) Error() string {
	return fmt.Sprintf("%v: each of the rounds %d has a bid with ID %s; submit a bid again for its receipt", ErrIncomplete, e.Rounds, e.ID)
}

func (e *ReusedIDError) Unwrap() error { return ErrIncomplete }

func (x *Index) selectRecord(ctx context.Context, name BidName, locations []idindex.Location) (selected Record, _ error) {
	var otherRounds []network.Round
	for _, location := range locations {
		if location.Round == selected.Round || slices.Contains(otherRounds, location.Round) {
			continue
		}
		switch record, err := x.readRecord(ctx, name, location); {
		case err != nil:
			return Record{}, err
		case record.Round == 0:
		case record.Round == name.PreferredRound:
			return record, nil
		case selected.Round > 0 && name.PreferredRound == 0:
			otherRounds = append(otherRounds, record.Round)
		default:
			selected = record
		}
	}
	if len(otherRounds) > 0 {
		return Record{}, &ReusedIDError{name.ID, slices.Sorted(slices.Values(append(otherRounds, selected.Round)))}
	}
	return selected, nil
}

// readRecord returns the zero record unless the retained bid at location has name.
func (x *Index) readRecord(ctx context.Context, name BidName, location idindex.Location) (record Record, err error) {
	id := GetBidsID(location.Round)
	readBid := func(reader *segmentReader, extent Extent) error {
		// The index can be ahead of the state after a restart, and the range is then empty.
		end := min(location.Offset+uint64(RecordHeaderSize+coordinateSize+receiptTimeSize+bid.MaxSealedSize), extent.Size)
		return reader.scan(location.Offset, end, func(_ uint64, payload []byte) bool {
			var stored Bid
			if stored.ParsePayload(payload) == nil && name.Trader == stored.Trader && name.ID == stored.ID {
				record = Record{stored.Round, stored.Epoch, stored.ComputeHash(), proof.NewReceiptTime(stored.ReceivedAt)}
			}
			return false
		})
	}
	extent, err := x.segments.findExtent(ctx, id)
	if err == nil {
		// The round was verified when it was indexed, so the record's checksum suffices.
		reader := x.segments.newReader(id)
		err = readBid(reader, extent)
		reader.close()
	}
	if datadir.IsLost(err) {
		err = x.segments.readSegment(ctx, id, func(reader *segmentReader, loaded *table) error {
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
