package bidlog

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/migrate"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type keyVisitor = func(key []byte) error

// ListKeyRanges implements replication.KeyLister, for the keys that take nearly all space in LegacyFormat.
func (*Machine) ListKeyRanges() []replication.KeyRange {
	newRange := func(prefix, nextPrefix byte) replication.KeyRange {
		return replication.KeyRange{
			Lower: []byte{prefix}, Upper: []byte{nextPrefix}, IsWriteOnce: prefix != migrate.PrefixAttestations,
			ListKeys: func(state pebble.Reader, visit keyVisitor) ([]byte, error) { return listKeys(state, prefix, visit) },
		}
	}
	return []replication.KeyRange{
		newRange(migrate.PrefixAttestations, migrate.PrefixBody), newRange(migrate.PrefixBody, migrate.PrefixHeader),
		newRange(migrate.PrefixHeader, migrate.PrefixID), newRange(migrate.PrefixID, migrate.PrefixID+1),
	}
}

func listKeys(state pebble.Reader, prefix byte, visit keyVisitor) (unlistedKey []byte, err error) {
	progress, err := readProgress(state)
	switch {
	case err != nil:
		return nil, err
	case progress.Format != LegacyFormat:
		return nil, fmt.Errorf("list the keys of format %d: the state has format %d", LegacyFormat, progress.Format)
	case prefix == migrate.PrefixID:
		return nil, migrate.ListIDKeys(state, visit)
	case prefix != migrate.PrefixAttestations:
		return nil, migrate.ListBidKeys(state, progress.getPurgePosition(), prefix, visit)
	}
	for round := network.Round(1); round <= progress.ClosedThrough && err == nil; round++ {
		err = visit(statekv.MakeRoundKey(prefix, round))
	}
	// An attestation can overtake its round's close.
	return statekv.MakeRoundKey(prefix, progress.ClosedThrough+1), err
}

// ListWrites implements replication.KeyLister.
func (*Machine) ListWrites(command []byte) (spans []replication.KeySpan) {
	addKey := func(key []byte) { spans = append(spans, replication.NewKeySpan(key)) }
	addSpan := func(lower, upper []byte) { spans = append(spans, replication.KeySpan{Lower: lower, Upper: upper}) }
	switch body := command[1:]; command[0] {
	case commandSubmitAbsent:
		body = body[min(8, len(body)):]
		fallthrough
	case commandSubmit:
		items, _ := migrate.DecodeSubmit(body)
		for _, item := range items {
			spans = append(spans, migrate.ListBidWrites(item.Sealed)...)
			addKey(makeReservedKey(item.Sealed.Round, item.Sealed.Trader))
		}
	case commandClose:
		addKey([]byte{prefixProgress})
		for _, item := range decodeItems[closeItem](body) {
			addSpan(statekv.MakeRoundKey(prefixOpened, min(item.Triggered, item.Released)), append(statekv.MakeRoundKey(prefixOpened, item.Released), 0))
		}
	case commandExpire:
		addKey([]byte{prefixProgress})
		addSpan([]byte{migrate.PrefixBody}, []byte{migrate.PrefixID + 1})
		addSpan([]byte{prefixOpened}, []byte{prefixReserved + 1})
		for _, item := range decodeItems[expireItem](body) {
			addKey(statekv.MakeRoundKey(migrate.PrefixRound, item.Through))
		}
	case commandEnroll:
		for _, trader := range decodeItems[Trader](body) {
			addKey(statekv.MakeIdentityKey(prefixTrader, trader.Identity))
		}
	case commandRevoke:
		for _, identity := range decodeItems[network.Identity](body) {
			addKey(statekv.MakeIdentityKey(prefixTrader, identity))
		}
	case commandAttest:
		for _, item := range decodeAttestCommand(body) {
			addKey(statekv.MakeRoundKey(migrate.PrefixAttestations, item.Round))
		}
	case commandAdvance:
		for _, cursor := range decodeItems[KeyperCursor](body) {
			addKey(statekv.MakeIdentityKey(prefixKeyper, cursor.Keyper))
		}
	default:
		addSpan(nil, []byte{math.MaxUint8})
	}
	return spans
}

// A salvage of LegacyFormat keeps each round whose sealed bids all survive, and computes its headers, IDs and count from them.
// It empties and marks the other rounds. Lost attestations are collected again, and a lost trader is no longer enrolled.

type batchWriter = func(fill func(*pebble.Batch) error) error

// NewLegacySalvage returns the salvage of a state of LegacyFormat that has no bid for a round above lastRound.
func NewLegacySalvage(lastRound network.Round) replication.StateSalvage {
	listProgressKey := func(_ pebble.Reader, visit keyVisitor) ([]byte, error) { return nil, visit([]byte{prefixProgress}) }
	listRoundKeys := func(state pebble.Reader, visit keyVisitor) (_ []byte, err error) {
		for round := network.Round(1); round <= lastRound && err == nil; round++ {
			err = visit(statekv.MakeRoundKey(migrate.PrefixRound, round))
		}
		return nil, err
	}
	return replication.StateSalvage{
		Prefixes: []byte{
			migrate.PrefixAttestations, migrate.PrefixBody, migrate.PrefixHeader, migrate.PrefixID, prefixKeyper,
			prefixProgress, prefixOpened, prefixReserved, migrate.PrefixRound, prefixTrader,
		},
		Ranges: append([]replication.KeyRange{
			{Lower: []byte{prefixProgress}, Upper: []byte{prefixProgress + 1}, ListKeys: listProgressKey},
			{Lower: []byte{migrate.PrefixRound}, Upper: []byte{migrate.PrefixRound + 1}, ListKeys: listRoundKeys},
		}, new(Machine).ListKeyRanges()...),
		RestoreInvariants: func(state pebble.Reader, loss replication.KeyLoss, write batchWriter) error {
			return restoreLegacyState(state, loss, lastRound, write)
		},
	}
}

func restoreLegacyState(state pebble.Reader, loss replication.KeyLoss, lastRound network.Round, write batchWriter) error {
	if slices.ContainsFunc(loss.Gaps, replication.NewKeySpan([]byte{prefixProgress}).Overlaps) {
		return errors.New("no gateway can read which rounds are closed")
	}
	progress, err := readProgress(state)
	if err != nil {
		return err
	}
	bidCounts, lost, err := migrate.FindWholeRounds(state, loss, progress.ExpiredThrough, lastRound)
	if err != nil {
		return err
	}
	progress.PurgeRound, progress.PurgeIndex = progress.ExpiredThrough+1, 0
	err = write(func(batch *pebble.Batch) error {
		deleteRounds := func(rounds roundset.Set, prefixes ...byte) (err error) {
			for _, prefix := range prefixes {
				for _, span := range rounds {
					err = errors.Join(err, batch.DeleteRange(statekv.MakeRoundKey(prefix, span.First), statekv.MakeRoundKey(prefix, span.Last+1), nil))
				}
			}
			return err
		}
		return errors.Join(
			deleteRounds(lost.Union(roundset.New(1, progress.ExpiredThrough)), migrate.PrefixBody, migrate.PrefixHeader, prefixReserved),
			deleteRounds(lost, migrate.PrefixRound), addRoundSet(batch, prefixIncomplete, lost), writeProgress(batch, progress),
			batch.DeleteRange([]byte{migrate.PrefixID}, []byte{migrate.PrefixID + 1}, nil),
			// Without their cursors, the keypers are asked for every attestation that the state lacks.
			batch.DeleteRange([]byte{prefixKeyper}, []byte{prefixKeyper + 1}, nil))
	})
	for _, round := range slices.Sorted(maps.Keys(bidCounts)) {
		if err == nil {
			err = write(func(batch *pebble.Batch) error {
				return migrate.RestoreRound(migrate.OpenRound(state, round, bidCounts[round]), batch)
			})
		}
	}
	return err
}
