package migrate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ListBidKeys visits the keys under prefix that the counts imply, from first on.
func ListBidKeys(state pebble.Reader, first Position, prefix byte, visit func(key []byte) error) error {
	lower, upper := statekv.MakeRoundKey(PrefixRound, first.Round), []byte{PrefixRound + 1}
	return statekv.ScanRange(state, lower, upper, func(key, value []byte) (_ bool, err error) {
		round, index := statekv.DecodeRound(key[1:]), uint64(0)
		if round == first.Round {
			index = first.Index
		}
		for ; index < binary.BigEndian.Uint64(value) && err == nil; index++ {
			err = visit(makeBidKey(prefix, round, index))
		}
		return true, err
	})
}

// ListIDKeys visits the keys under PrefixID that the headers imply.
func ListIDKeys(state pebble.Reader, visit func(key []byte) error) error {
	return statekv.ScanRange(state, []byte{PrefixHeader}, []byte{PrefixHeader + 1}, func(key, value []byte) (bool, error) {
		var header segment.Header
		if err := decodeHeader(key, value, &header); err != nil {
			return false, err
		}
		return true, visit(makeIDKey(header.Trader, header.ID))
	})
}

func newRoundSpan(prefix byte, round network.Round) replication.KeySpan {
	return replication.KeySpan{Lower: statekv.MakeRoundKey(prefix, round), Upper: statekv.MakeRoundKey(prefix, round+1)}
}

// FindWholeRounds returns the bid count of each retained round that has all its sealed bids.
// lost holds the rounds that may lack one, and the expired rounds that may lack their root.
func FindWholeRounds(state pebble.Reader, loss replication.KeyLoss, expiredThrough, lastRound network.Round,
) (bidCounts map[network.Round]uint64, lost roundset.Set, err error) {
	bidCounts = map[network.Round]uint64{}
	err = statekv.ScanRange(state, statekv.MakeRoundKey(PrefixBody, expiredThrough+1), []byte{PrefixBody + 1}, func(key, _ []byte) (bool, error) {
		bidCounts[statekv.DecodeRound(key[1:])]++
		return true, nil
	})
	var rounds []network.Round
	lower, upper := statekv.MakeRoundKey(PrefixRound, expiredThrough+1), []byte{PrefixRound + 1}
	err = errors.Join(err, statekv.ScanRange(state, lower, upper, func(key, value []byte) (bool, error) {
		if round := statekv.DecodeRound(key[1:]); bidCounts[round] != binary.BigEndian.Uint64(value) {
			rounds = append(rounds, round)
		}
		return true, nil
	}))
	// Without its count, a round is whole only if an iterator has read all of its span.
	unscanned := slices.Concat(loss.Hidden, loss.Gaps)
	for _, gap := range loss.Gaps {
		if len(gap.Lower) != 1+8 || gap.Lower[0] != PrefixRound {
			continue // Every key of a count is listed, so its gap is that one key.
		}
		round := statekv.DecodeRound(gap.Lower[1:])
		if round <= expiredThrough || slices.ContainsFunc(unscanned, newRoundSpan(PrefixBody, round).Overlaps) {
			rounds = append(rounds, round)
		}
	}
	lost = roundset.CollectRounds(rounds).Intersect(roundset.New(1, lastRound))
	maps.DeleteFunc(bidCounts, func(round network.Round, _ uint64) bool { return lost.Contains(round) })
	return bidCounts, lost, err
}

// RestoreRound writes the count and the IDs of a round that has all its sealed bids, and the headers that it lacks.
func RestoreRound(legacy Round, batch *pebble.Batch) error {
	span := newRoundSpan(PrefixBody, legacy.round)
	err := statekv.ScanRange(legacy.state, span.Lower, span.Upper, func(key, value []byte) (bool, error) {
		sealed, err := bid.Parse(bytes.Clone(value))
		if err != nil {
			return false, err
		}
		hash, headerKey, hasHeader := sealed.ComputeHash(), makeBidKey(PrefixHeader, legacy.round, binary.BigEndian.Uint64(key[9:])), false
		err = statekv.ReadValue(legacy.state, headerKey, headerSize, func([]byte) { hasHeader = true })
		if err == nil && !hasHeader {
			points, valid := bid.DecodePoints([]*bid.Sealed{sealed})
			if !valid[0] {
				return false, fmt.Errorf("bid %x has an invalid U", hash)
			}
			err = batch.Set(headerKey, encodeHeader(sealed, hash, points[0][:]), nil)
		}
		record := segment.Record{Round: sealed.Round, Epoch: sealed.Epoch, Hash: hash}
		return true, errors.Join(err, batch.Set(makeIDKey(sealed.Trader, sealed.ID), encodeRecord(record), nil))
	})
	return errors.Join(err, batch.Set(statekv.MakeRoundKey(PrefixRound, legacy.round), statekv.AppendUint64(nil, legacy.bidCount), nil))
}
