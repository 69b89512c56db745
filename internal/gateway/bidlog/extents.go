package bidlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	sequenceKey = []byte{prefixArchiveExtent}
	forkKey     = []byte{prefixBidsExtent}
)

const extentSize = 3*8 + hashSize

var extentPrefixes = map[segment.Kind]byte{segment.KindBids: prefixBidsExtent, segment.KindArchive: prefixArchiveExtent}

// isStorable reports whether round can have a segment. Only a malformed command names another.
func isStorable(round network.Round) bool { return round > 0 && round < 1<<56 }

// ReadView returns what state says about the history. state need not be the live one.
func ReadView(state pebble.Reader) (view segment.View, err error) {
	progress, err := readProgress(state)
	if err != nil {
		return view, err
	}
	view = segment.View{
		OpenedThrough: progress.OpenedThrough, SettledThrough: progress.SettledThrough, ExpiredThrough: progress.ExpiredThrough,
		Extents: map[segment.ID]segment.Extent{},
	}
	if view.Discarded, err = readRoundSet(state, prefixDiscarded); err != nil {
		return view, err
	}
	if view.Incomplete, err = readRoundSet(state, prefixIncomplete); err != nil {
		return view, err
	}
	if view.ExpiredAuctions, err = readExpiredAuctions(state); err != nil {
		return view, err
	}
	view.Sequence, err = statekv.ReadUint64(state, sequenceKey)
	err = errors.Join(err, statekv.ReadValue(state, forkKey, binary.Size(view.Fork), func(value []byte) {
		_, _ = binary.Decode(value, binary.BigEndian, &view.Fork) // statekv.ReadValue has checked the size.
	}))
	for kind, prefix := range extentPrefixes {
		err = errors.Join(err, statekv.ScanRange(state, statekv.MakeRoundKey(prefix, 0), []byte{prefix + 1}, func(key, value []byte) (bool, error) {
			if len(value) != extentSize {
				return false, fmt.Errorf("extent has %d bytes, expected %d", len(value), extentSize)
			}
			view.Extents[segment.ID{Kind: kind, Round: statekv.DecodeRound(key[1:])}] = decodeExtent(value)
			return true, nil
		}))
	}
	return view, err
}

// decodeExtent requires extentSize bytes.
func decodeExtent(value []byte) segment.Extent {
	return segment.Extent{
		Count: binary.BigEndian.Uint64(value), Size: binary.BigEndian.Uint64(value[8:]),
		Sequence: binary.BigEndian.Uint64(value[16:]), RunningHash: network.Hash(value[24:]),
	}
}

// saveExtent copies the extent of a segment from the store to the state, after appends.
func (m *Machine) saveExtent(batch *pebble.Batch, id segment.ID) error {
	extent := m.store.GetExtent(id)
	value := statekv.AppendUint64(statekv.AppendUint64(statekv.AppendUint64(make([]byte, 0, extentSize), extent.Count), extent.Size), extent.Sequence)
	return batch.Set(statekv.MakeRoundKey(extentPrefixes[id.Kind], id.Round), append(value, extent.RunningHash[:]...), nil)
}

// startFork lets a replica that returns after a rebuild tell which of its segments may differ from the group's.
func (m *Machine) startFork(batch *pebble.Batch, generation uint64, lastRound network.Round) error {
	if err := m.store.QuarantineUnnamedRounds(generation); err != nil {
		return err
	}
	value, err := binary.Append(nil, binary.BigEndian, m.store.StartFork(generation, lastRound))
	return errors.Join(err, batch.Set(forkKey, value, nil))
}

// appendArchive cannot tell whether the archive already holds data, so readers must skip repetitions.
func (m *Machine) appendArchive(batch *pebble.Batch, round network.Round, recordType segment.RecordType, data []byte) error {
	if m.progress.Format == LegacyFormat {
		return nil
	} else if setkey.IsAuction(round) {
		return saveAuctionRecord(batch, round, recordType, data)
	} else if !isStorable(round) && !isLockKey(round) {
		return nil
	}
	if err := errors.Join(m.saveLossOffset(batch, round), m.store.AppendArchive(round, recordType, data)); err != nil {
		return err
	}
	return m.saveExtent(batch, segment.GetArchiveID(round))
}
