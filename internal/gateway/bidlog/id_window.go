package bidlog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The window must outlast the time from a gateway's ID check to the application of its command.
// It takes 8 bytes of the state and about 30 of memory for each bid.
const (
	// maxWindowBids last 2.6 s at 100,000 bids/s.
	maxWindowBids = 1 << 18
	// maxWindowRounds keeps the window small at lower rates.
	maxWindowRounds = 16
)

// idWindow holds a fingerprint of the ID of every bid that was stored after the sequence floor.
//
// Apply must not read the ID index, which is local and may be incomplete. Instead, the gateway that proposes
// a bid finds its ID absent up to some sequence, and the window shows that it has not been stored since.
// If the window cannot show that, the gateway checks again. The window decides verdicts, so it is replicated:
//
//	'w'           floor
//	'w' sequence  the closed round then; the fingerprints of the bids of one command, of which the last has sequence
type idWindow struct {
	floor     uint64
	groups    []idGroup
	bidCount  int
	sequences map[uint64]uint64
}

// idGroup is one key of the window with its value.
type idGroup struct {
	sequence uint64
	value    []byte
}

func (w *idWindow) load(state pebble.Reader) (err error) {
	*w = idWindow{sequences: map[uint64]uint64{}}
	if w.floor, err = readUint64(state, []byte{prefixWindow}); err != nil {
		return err
	}
	return scanRange(state, makeWindowKey(w.floor), []byte{prefixWindow + 1}, func(key, value []byte) (bool, error) {
		if len(value) == 0 || len(value)%8 != 0 {
			return false, fmt.Errorf("value has %d bytes, expected a positive multiple of 8", len(value))
		}
		group := idGroup{binary.BigEndian.Uint64(key[1:]), slices.Clone(value)}
		group.visitBids(w.addBid)
		w.groups = append(w.groups, group)
		return true, nil
	})
}

func makeWindowKey(sequence uint64) []byte {
	return appendUint64(append(make([]byte, 0, 9), prefixWindow), sequence)
}

func (g idGroup) visitBids(visit func(fingerprint, sequence uint64)) {
	for rest := g.value[8:]; len(rest) > 0; rest = rest[8:] {
		visit(binary.BigEndian.Uint64(rest), g.sequence+1-uint64(len(rest)/8))
	}
}

// isStillAbsent reports whether an ID that was absent up to sequence is certain to be absent now.
func (w *idWindow) isStillAbsent(fingerprint, sequence uint64) bool {
	return sequence >= w.floor && w.sequences[fingerprint] <= sequence
}

// addBid takes effect at once, for the later bids of the same command. saveGroup must follow.
func (w *idWindow) addBid(fingerprint, sequence uint64) {
	w.sequences[fingerprint] = sequence
	w.bidCount++
}

func (w *idWindow) saveGroup(batch *pebble.Batch, group idGroup) error {
	w.groups = append(w.groups, group)
	return batch.Set(makeWindowKey(group.sequence), group.value, nil)
}

// trim drops the oldest groups that are beyond either bound.
func (w *idWindow) trim(batch *pebble.Batch, closedThrough network.Round) error {
	floor := w.floor
	for len(w.groups) > 0 && (w.bidCount > maxWindowBids || closedThrough-decodeRound(w.groups[0].value) > maxWindowRounds) {
		w.groups[0].visitBids(func(fingerprint, sequence uint64) {
			if w.bidCount--; w.sequences[fingerprint] == sequence {
				delete(w.sequences, fingerprint)
			}
		})
		w.floor, w.groups[0] = w.groups[0].sequence, idGroup{}
		w.groups = w.groups[1:]
		if err := batch.Delete(makeWindowKey(w.floor), nil); err != nil {
			return err
		}
	}
	if w.floor == floor {
		return nil
	}
	return batch.Set([]byte{prefixWindow}, appendUint64(nil, w.floor), nil)
}
