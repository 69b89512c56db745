package bidlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A salvage of LegacyFormat keeps each round whose sealed bids all survive, and computes its headers, IDs and count from them.
// It empties and marks the other rounds. Lost attestations are collected again, and a lost trader is no longer enrolled.

type batchWriter = func(fill func(*pebble.Batch) error) error

// NewLegacySalvage returns the salvage of a state of LegacyFormat that has no bid for a round above lastRound.
func NewLegacySalvage(lastRound network.Round) replication.StateSalvage {
	listProgressKey := func(_ pebble.Reader, visit keyVisitor) ([]byte, error) { return nil, visit([]byte{prefixProgress}) }
	listRoundKeys := func(state pebble.Reader, visit keyVisitor) (_ []byte, err error) {
		for round := network.Round(1); round <= lastRound && err == nil; round++ {
			err = visit(makeRoundKey(prefixRound, round))
		}
		return nil, err
	}
	return replication.StateSalvage{
		Prefixes: []byte{
			prefixAttestations, prefixBody, prefixHeader, prefixID, prefixKeyper,
			prefixProgress, prefixOpened, prefixReserved, prefixRound, prefixTrader,
		},
		Ranges: append([]replication.KeyRange{
			{Lower: []byte{prefixProgress}, Upper: []byte{prefixProgress + 1}, ListKeys: listProgressKey},
			{Lower: []byte{prefixRound}, Upper: []byte{prefixRound + 1}, ListKeys: listRoundKeys},
		}, new(Machine).ListKeyRanges()...),
		RestoreInvariants: func(state pebble.Reader, loss replication.KeyLoss, write batchWriter) error {
			return restoreLegacyState(state, loss, lastRound, write)
		},
	}
}

func newRoundSpan(prefix byte, round network.Round) replication.KeySpan {
	return replication.KeySpan{Lower: makeRoundKey(prefix, round), Upper: makeRoundKey(prefix, round+1)}
}

func restoreLegacyState(state pebble.Reader, loss replication.KeyLoss, lastRound network.Round, write batchWriter) error {
	if slices.ContainsFunc(loss.Gaps, replication.NewKeySpan([]byte{prefixProgress}).Overlaps) {
		return errors.New("no gateway can read which rounds are closed")
	}
	progress, err := readProgress(state)
	if err != nil {
		return err
	}
	bidCounts, lost, err := findWholeRounds(state, loss, progress.ExpiredThrough, lastRound)
	if err != nil {
		return err
	}
	progress.PurgeRound, progress.PurgeIndex = progress.ExpiredThrough+1, 0
	err = write(func(batch *pebble.Batch) error {
		deleteRounds := func(rounds roundset.Set, prefixes ...byte) (err error) {
			for _, prefix := range prefixes {
				for _, span := range rounds {
					err = errors.Join(err, batch.DeleteRange(makeRoundKey(prefix, span.First), makeRoundKey(prefix, span.Last+1), nil))
				}
			}
			return err
		}
		return errors.Join(
			deleteRounds(lost.Union(roundset.New(1, progress.ExpiredThrough)), prefixBody, prefixHeader, prefixReserved),
			deleteRounds(lost, prefixRound), addRoundSet(batch, prefixIncomplete, lost), writeProgress(batch, progress),
			batch.DeleteRange([]byte{prefixID}, []byte{prefixID + 1}, nil),
			// Without their cursors, the keypers are asked for every attestation that the state lacks.
			batch.DeleteRange([]byte{prefixKeyper}, []byte{prefixKeyper + 1}, nil))
	})
	for _, round := range slices.Sorted(maps.Keys(bidCounts)) {
		if err == nil {
			err = write(func(batch *pebble.Batch) error {
				return restoreRound(legacyRound{state, round, bidCounts[round]}, batch)
			})
		}
	}
	return err
}

// findWholeRounds returns the bid count of each retained round that has all its sealed bids.
// lost holds the rounds that may lack one, and the expired rounds that may lack their root.
func findWholeRounds(state pebble.Reader, loss replication.KeyLoss, expiredThrough, lastRound network.Round,
) (bidCounts map[network.Round]uint64, lost roundset.Set, err error) {
	bidCounts = map[network.Round]uint64{}
	err = scanRange(state, makeRoundKey(prefixBody, expiredThrough+1), []byte{prefixBody + 1}, func(key, _ []byte) (bool, error) {
		bidCounts[decodeRound(key[1:])]++
		return true, nil
	})
	var rounds []network.Round
	lower, upper := makeRoundKey(prefixRound, expiredThrough+1), []byte{prefixRound + 1}
	err = errors.Join(err, scanRange(state, lower, upper, func(key, value []byte) (bool, error) {
		if round := decodeRound(key[1:]); bidCounts[round] != binary.BigEndian.Uint64(value) {
			rounds = append(rounds, round)
		}
		return true, nil
	}))
	// Without its count, a round is whole only if an iterator has read all of its span.
	unscanned := slices.Concat(loss.Hidden, loss.Gaps)
	for _, gap := range loss.Gaps {
		if len(gap.Lower) != 1+8 || gap.Lower[0] != prefixRound {
			continue // Every key of a count is listed, so its gap is that one key.
		}
		round := decodeRound(gap.Lower[1:])
		if round <= expiredThrough || slices.ContainsFunc(unscanned, newRoundSpan(prefixBody, round).Overlaps) {
			rounds = append(rounds, round)
		}
	}
	lost = roundset.CollectRounds(rounds).Intersect(roundset.New(1, lastRound))
	maps.DeleteFunc(bidCounts, func(round network.Round, _ uint64) bool { return lost.Contains(round) })
	return bidCounts, lost, err
}

// restoreRound writes the count and the IDs of a round that has all its sealed bids, and the headers that it lacks.
func restoreRound(legacy legacyRound, batch *pebble.Batch) error {
	span := newRoundSpan(prefixBody, legacy.round)
	err := scanRange(legacy.state, span.Lower, span.Upper, func(key, value []byte) (bool, error) {
		sealed, err := bid.Parse(bytes.Clone(value))
		if err != nil {
			return false, err
		}
		hash, headerKey, hasHeader := sealed.ComputeHash(), makeBidKey(prefixHeader, legacy.round, binary.BigEndian.Uint64(key[9:])), false
		err = readValue(legacy.state, headerKey, headerSize, func([]byte) { hasHeader = true })
		if err == nil && !hasHeader {
			points, valid := bid.DecodePoints([]*bid.Sealed{sealed})
			if !valid[0] {
				return false, fmt.Errorf("bid %x has an invalid U", hash)
			}
			err = batch.Set(headerKey, encodeHeader(sealed, hash, points[0][:]), nil)
		}
		record := Record{Round: sealed.Round, Epoch: sealed.Epoch, Hash: hash}
		return true, errors.Join(err, batch.Set(makeIDKey(sealed.Trader, sealed.ID), encodeRecord(record), nil))
	})
	return errors.Join(err, batch.Set(makeRoundKey(prefixRound, legacy.round), appendUint64(nil, legacy.bidCount), nil))
}
