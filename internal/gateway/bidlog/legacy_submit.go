package bidlog

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Nothing proposes these commands. They remain in a Raft log of format 1, which a start replays.

// An item of commandSubmit is: bid hash, decoded U, size (4), sealed bid.
const submitPrefixSize = hashSize + pointSize + 4

// legacyItem is a Submission whose point stays encoded.
type legacyItem struct {
	sealed *bid.Sealed
	hash   network.Hash
	point  []byte
}

func decodeLegacySubmit(body []byte) (items []legacyItem, valid bool) {
	for len(body) > 0 {
		if len(body) < submitPrefixSize {
			return nil, false
		}
		size, rest := uint64(binary.BigEndian.Uint32(body[submitPrefixSize-4:])), body[submitPrefixSize:]
		if size > uint64(len(rest)) {
			return nil, false
		}
		sealed, err := bid.Parse(rest[:size])
		if err != nil {
			return nil, false
		}
		items = append(items, legacyItem{sealed, network.Hash(body), body[hashSize : hashSize+pointSize]})
		body = rest[size:]
	}
	return items, true
}

func (m *Machine) applySubmitAbsent(batch *pebble.Batch, body []byte) ([]byte, error) {
	if len(body) < 8 {
		return nil, nil
	}
	return m.applyLegacySubmit(batch, body[8:])
}

func (m *Machine) applyLegacySubmit(batch *pebble.Batch, body []byte) (_ []byte, err error) {
	items, valid := decodeLegacySubmit(body)
	if !valid {
		return nil, nil
	}
	verdicts := slices.Repeat([]byte{byte(verdictCheckAgain)}, len(items))
	if m.progress.Format != LegacyFormat {
		return verdicts, nil // The command was in flight during the activation, and its IDs may be in a segment.
	}
	for i, item := range items {
		record, err := readLegacyRecord(batch, item.sealed.Trader, item.sealed.ID)
		if err != nil {
			return nil, err
		}
		verdict, open, err := m.admitBid(batch, item.sealed, m.getAdmissionStatus(&m.progress, item.sealed, item.hash, record))
		if err == nil && open != nil {
			err = writeLegacyBid(batch, item, open.bidCount-1)
		}
		if err != nil {
			return nil, err
		}
		verdicts[i] = byte(verdict)
	}
	return verdicts, m.saveOpenRounds(batch)
}

func writeLegacyBid(batch *pebble.Batch, item legacyItem, index uint64) error {
	sealed := item.sealed
	record := Record{Round: sealed.Round, Epoch: sealed.Epoch, Hash: item.hash}
	return errors.Join(
		batch.Set(makeIDKey(sealed.Trader, sealed.ID), encodeRecord(record), nil),
		batch.Set(makeBidKey(prefixHeader, sealed.Round, index), encodeHeader(sealed, item.hash, item.point), nil),
		batch.Set(makeBidKey(prefixBody, sealed.Round, index), sealed.Bytes(), nil))
}
