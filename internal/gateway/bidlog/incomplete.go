package bidlog

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

// A rebuild of the group records for good which rounds may lack acknowledged bids or their anchor:
//
//	'n' first last   incomplete rounds; no value
//	'N' first last   settled rounds whose bids no gateway had, which read as empty; no value
const (
	commandDiscard    byte = 32 // lossItem
	commandMarkRounds byte = 47 // roundset.Range
	prefixIncomplete  byte = 'n'
	prefixDiscarded   byte = 'N'
)

// MarkingFormat is the first format of the group that has commandMarkRounds.
const MarkingFormat = 3

// lossItem is a range of segments that no gateway holds.
type lossItem struct {
	IsArchive bool
	Rounds    roundset.Range
}

// incompleteRounds copies the stored ranges.
type incompleteRounds struct{ atomic.Pointer[roundset.Set] }

func (n *incompleteRounds) load(state pebble.Reader) error {
	rounds, err := readRoundSet(state, prefixIncomplete)
	n.Store(&rounds)
	return err
}

func readRoundSet(state pebble.Reader, prefix byte) (roundset.Set, error) {
	var ranges []roundset.Range
	err := statekv.ScanRange(state, []byte{prefix}, []byte{prefix + 1}, func(key, _ []byte) (bool, error) {
		ranges = append(ranges, roundset.Range{First: statekv.DecodeRound(key[1:]), Last: statekv.DecodeRound(key[9:])})
		return true, nil
	})
	return roundset.CollectRanges(ranges), err
}

func addRoundSet(batch *pebble.Batch, prefix byte, rounds roundset.Set) (err error) {
	for _, span := range rounds {
		err = errors.Join(err, batch.Set(statekv.AppendUint64(statekv.MakeRoundKey(prefix, span.First), span.Last), nil, nil))
	}
	return err
}

func listLossItems(lost segment.Rounds) (items []lossItem) {
	for _, span := range lost.Bids {
		items = append(items, lossItem{false, span})
	}
	for _, span := range lost.Archive {
		items = append(items, lossItem{true, span})
	}
	return items
}

func (m *Machine) applyDiscard(batch *pebble.Batch, body []byte) ([]byte, error) {
	return nil, m.recordLoss(batch, nil, collectLossItems(decodeItems[lossItem](body)))
}

// MarkRounds marks rounds as incomplete, and keeps their bids. It needs MarkingFormat.
func (l *Log) MarkRounds(ctx context.Context, rounds roundset.Set) error {
	return proposeItems(ctx, l, commandMarkRounds, rounds...)
}

func (m *Machine) applyMarkRounds(batch *pebble.Batch, rounds roundset.Range) error {
	return m.addMarks(batch, roundset.New(rounds.First, rounds.Last))
}

func (m *Machine) addMarks(batch *pebble.Batch, rounds roundset.Set) error {
	m.incomplete.Store(new(m.incomplete.Load().Union(rounds)))
	return addRoundSet(batch, prefixIncomplete, rounds)
}

func collectLossItems(items []lossItem) (lost segment.Rounds) {
	for _, item := range items {
		if rounds := roundset.New(item.Rounds.First, item.Rounds.Last); item.IsArchive {
			lost.Archive = lost.Archive.Union(rounds)
		} else {
			lost.Bids = lost.Bids.Union(rounds)
		}
	}
	return lost
}

func (m *Machine) recordLoss(batch *pebble.Batch, uncertain roundset.Set, lost segment.Rounds) error {
	if !lost.IsEmpty() {
		// The store changes now and the state with the commit. No load count may span either change.
		m.loadCount.Add(1)
		defer m.loadCount.Add(1)
		m.discarded = true
	}
	discarded, err := m.discardSegments(batch, lost)
	return errors.Join(err, m.addMarks(batch, uncertain.Union(lost.Bids).Union(discarded)))
}

// discardSegments returns the settled rounds that read as empty from now on.
func (m *Machine) discardSegments(batch *pebble.Batch, lost segment.Rounds) (roundset.Set, error) {
	dropped, settled, err := m.store.Discard(lost)
	for _, id := range dropped {
		if id.Kind == segment.KindBids {
			delete(m.openRounds, id.Round)
			err = errors.Join(err, deleteAuctionIDs(batch, id.Round))
		}
		err = errors.Join(err, batch.Delete(statekv.MakeRoundKey(extentPrefixes[id.Kind], id.Round), nil))
	}
	if len(lost.Archive) > 0 {
		// Without their cursors, the keypers are asked for every attestation that the archive lacks.
		err = errors.Join(err, batch.DeleteRange([]byte{prefixKeyper}, []byte{prefixKeyper + 1}, nil))
	}
	return settled, errors.Join(err, addRoundSet(batch, prefixDiscarded, settled))
}

// GetIncompleteRounds returns the rounds that may lack acknowledged bids. It covers every rebuild
// that precedes the close of a round that GetProgress has shown as closed.
func (l *Log) GetIncompleteRounds() roundset.Set { return *l.machine.incomplete.Load() }
