package bidlog

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidstore"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

// A rebuild of the group records for good which rounds may lack acknowledged bids:
//
//	'n' first last   incomplete rounds; no value
//	'N' first last   settled rounds whose bids no gateway had, which read as empty; no value
const (
	commandMarkIncomplete  byte = 30 // One RecoveryMark, then lossItem. Only a log of format 2 has it.
	commandStartGeneration byte = 44 // The generation's number (8), then the body of commandMarkIncomplete
	commandDiscard         byte = 32 // lossItem
	prefixIncomplete       byte = 'n'
	prefixDiscarded        byte = 'N'
)

// lossItem is a range of segments that no gateway holds. The first item of a command instead
// has the rounds for which the lost log may have acknowledged bids.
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

func readRoundSet(state pebble.Reader, prefix byte) (rounds roundset.Set, err error) {
	err = scanRange(state, []byte{prefix}, []byte{prefix + 1}, func(key, _ []byte) (bool, error) {
		rounds = rounds.Union(roundset.New(decodeRound(key[1:]), decodeRound(key[9:])))
		return true, nil
	})
	return rounds, err
}

func addRoundSet(batch *pebble.Batch, prefix byte, rounds roundset.Set) (err error) {
	for _, span := range rounds {
		err = errors.Join(err, batch.Set(appendUint64(makeRoundKey(prefix, span.First), span.Last), nil, nil))
	}
	return err
}

// EncodeLoss returns the command with which a rebuilt group starts. The lost log may have
// acknowledged bids for the rounds of uncertain, and no gateway holds the segments of lost.
func EncodeLoss(generation uint64, mark RecoveryMark, uncertain roundset.Range, lost bidstore.Rounds) ([]byte, error) {
	items := append([]lossItem{{Rounds: uncertain}}, listLossItems(lost)...)
	command, err := binary.Append(appendUint64([]byte{commandStartGeneration}, generation), binary.BigEndian, mark)
	if err != nil {
		return nil, err
	}
	return binary.Append(command, binary.BigEndian, items)
}

func listLossItems(lost bidstore.Rounds) (items []lossItem) {
	for _, span := range lost.Bids {
		items = append(items, lossItem{false, span})
	}
	for _, span := range lost.Archive {
		items = append(items, lossItem{true, span})
	}
	return items
}

// DiscardRounds makes the segments of lost, which no gateway of a working group holds, read as empty and incomplete.
func (l *Log) DiscardRounds(ctx context.Context, lost bidstore.Rounds) error {
	return proposeItems(ctx, l, commandDiscard, listLossItems(lost)...)
}

func (m *Machine) applyDiscard(batch *pebble.Batch, body []byte) ([]byte, error) {
	return nil, m.recordLoss(batch, roundset.Range{}, decodeItems[lossItem](body))
}

func (m *Machine) applyMarkIncomplete(batch *pebble.Batch, body []byte) ([]byte, error) {
	return nil, m.applyLoss(batch, 0, body)
}

func (m *Machine) applyStartGeneration(batch *pebble.Batch, body []byte) ([]byte, error) {
	if len(body) < 8 {
		return nil, nil
	}
	return nil, m.applyLoss(batch, binary.BigEndian.Uint64(body), body[8:])
}

func (m *Machine) applyLoss(batch *pebble.Batch, generation uint64, body []byte) error {
	markSize := min(binary.Size(RecoveryMark{}), len(body))
	marks, items := decodeItems[RecoveryMark](body[:markSize]), decodeItems[lossItem](body[markSize:])
	if len(items) == 0 {
		return nil
	}
	uncertain := items[0].Rounds
	if err := errors.Join(m.applyRecoveryMark(batch, marks[0]), m.startFork(batch, generation, uncertain.Last)); err != nil {
		return err
	}
	return m.recordLoss(batch, uncertain, items[1:])
}

func (m *Machine) recordLoss(batch *pebble.Batch, uncertain roundset.Range, items []lossItem) error {
	var lost bidstore.Rounds
	for _, item := range items {
		if rounds := roundset.New(item.Rounds.First, item.Rounds.Last); item.IsArchive {
			lost.Archive = lost.Archive.Union(rounds)
		} else {
			lost.Bids = lost.Bids.Union(rounds)
		}
	}
	discarded, err := m.discardSegments(batch, lost)
	incomplete := roundset.New(uncertain.First, uncertain.Last).Union(lost.Bids).Union(discarded)
	m.incomplete.Store(new(m.incomplete.Load().Union(incomplete)))
	return errors.Join(err, addRoundSet(batch, prefixIncomplete, incomplete))
}

// discardSegments returns the settled rounds that read as empty from now on.
func (m *Machine) discardSegments(batch *pebble.Batch, lost bidstore.Rounds) (roundset.Set, error) {
	dropped, settled, err := m.store.Discard(lost)
	for _, id := range dropped {
		if id.Kind == bidstore.KindBids {
			delete(m.openRounds, id.Round)
		}
		err = errors.Join(err, batch.Delete(makeRoundKey(extentPrefixes[id.Kind], id.Round), nil))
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
