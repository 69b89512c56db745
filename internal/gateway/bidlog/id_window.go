package bidlog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The window must outlast the time from a gateway's ID check to the application of its command.
// It takes 8 bytes for each bid.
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
	floor    uint64
	groups   []idGroup
	bidCount int
}

// idGroup is one key of the window with its value.
type idGroup struct {
	sequence uint64
	value    []byte
}

func (w *idWindow) load(state pebble.Reader) (err error) {
	*w = idWindow{}
	if w.floor, err = statekv.ReadUint64(state, []byte{prefixWindow}); err != nil {
		return err
	}
	return statekv.ScanRange(state, makeWindowKey(w.floor), []byte{prefixWindow + 1}, func(key, value []byte) (bool, error) {
		if len(value) == 0 || len(value)%8 != 0 {
			return false, fmt.Errorf("value has %d bytes, expected a positive multiple of 8", len(value))
		}
		w.addGroup(idGroup{binary.BigEndian.Uint64(key[1:]), slices.Clone(value)})
		return true, nil
	})
}

func makeWindowKey(sequence uint64) []byte {
	return statekv.AppendUint64(append(make([]byte, 0, 9), prefixWindow), sequence)
}

func (g idGroup) countBids() int { return len(g.value)/8 - 1 }

// findStoredSince maps each fingerprint to whether it may have been stored after sequence.
//
// It scans the bids since then, which are those of a few milliseconds. A hash table
// of the whole window would cost three cache misses for every bid instead.
func (w *idWindow) findStoredSince(sequence uint64, fingerprints []uint64) map[uint64]bool {
	isStored := make(map[uint64]bool, len(fingerprints))
	// One bit for each value of the low 16 bits spares nearly all lookups in the map.
	var filter [1 << 16 / 64]uint64
	for _, fingerprint := range fingerprints {
		isStored[fingerprint] = sequence < w.floor
		filter[uint16(fingerprint)/64] |= 1 << (fingerprint % 64)
	}
	for index := len(w.groups) - 1; index >= 0 && w.groups[index].sequence > sequence; index-- {
		for rest := w.groups[index].value[8:]; len(rest) >= 8; rest = rest[8:] {
			fingerprint := binary.BigEndian.Uint64(rest)
			if filter[uint16(fingerprint)/64]&(1<<(fingerprint%64)) == 0 {
				continue
			}
			if _, isQueried := isStored[fingerprint]; isQueried {
				isStored[fingerprint] = true
			}
		}
	}
	return isStored
}

func (w *idWindow) addGroup(group idGroup) {
	w.groups, w.bidCount = append(w.groups, group), w.bidCount+group.countBids()
}

func (w *idWindow) saveGroup(batch *pebble.Batch, group idGroup) error {
	w.addGroup(group)
	return batch.Set(makeWindowKey(group.sequence), group.value, nil)
}

// trim drops the oldest groups that are beyond either bound.
func (w *idWindow) trim(batch *pebble.Batch, closedThrough network.Round) error {
	floor := w.floor
	for len(w.groups) > 0 && (w.bidCount > maxWindowBids || closedThrough-statekv.DecodeRound(w.groups[0].value) > maxWindowRounds) {
		w.bidCount -= w.groups[0].countBids()
		w.floor, w.groups[0] = w.groups[0].sequence, idGroup{}
		w.groups = w.groups[1:]
		if err := batch.Delete(makeWindowKey(w.floor), nil); err != nil {
			return err
		}
	}
	if w.floor == floor {
		return nil
	}
	return batch.Set([]byte{prefixWindow}, statekv.AppendUint64(nil, w.floor), nil)
}
