package bidlog

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type keyVisitor = func(key []byte) error

// ListKeyRanges implements replication.KeyLister, for the keys that take nearly all space in LegacyFormat.
func (*Machine) ListKeyRanges() []replication.KeyRange {
	newRange := func(prefix, nextPrefix byte) replication.KeyRange {
		return replication.KeyRange{
			Lower: []byte{prefix}, Upper: []byte{nextPrefix}, IsWriteOnce: prefix != prefixAttestations,
			ListKeys: func(state pebble.Reader, visit keyVisitor) ([]byte, error) { return listKeys(state, prefix, visit) },
		}
	}
	return []replication.KeyRange{
		newRange(prefixAttestations, prefixBody), newRange(prefixBody, prefixHeader),
		newRange(prefixHeader, prefixID), newRange(prefixID, prefixID+1),
	}
}

func listKeys(state pebble.Reader, prefix byte, visit keyVisitor) (unlistedKey []byte, err error) {
	progress, err := readProgress(state)
	switch {
	case err != nil:
		return nil, err
	case progress.Format != LegacyFormat:
		return nil, fmt.Errorf("list the keys of format %d: the state has format %d", LegacyFormat, progress.Format)
	case prefix == prefixID:
		return nil, listIDKeys(state, visit)
	case prefix != prefixAttestations:
		return nil, listBidKeys(state, progress, prefix, visit)
	}
	for round := network.Round(1); round <= progress.ClosedThrough && err == nil; round++ {
		err = visit(makeRoundKey(prefix, round))
	}
	// An attestation can overtake its round's close.
	return makeRoundKey(prefix, progress.ClosedThrough+1), err
}

func listBidKeys(state pebble.Reader, progress Progress, prefix byte, visit keyVisitor) error {
	lower, upper := makeRoundKey(prefixRound, progress.PurgeRound), []byte{prefixRound + 1}
	return scanRange(state, lower, upper, func(key, value []byte) (_ bool, err error) {
		round, index := decodeRound(key[1:]), uint64(0)
		if round == progress.PurgeRound {
			index = progress.PurgeIndex
		}
		for ; index < binary.BigEndian.Uint64(value) && err == nil; index++ {
			err = visit(makeBidKey(prefix, round, index))
		}
		return true, err
	})
}

func listIDKeys(state pebble.Reader, visit keyVisitor) error {
	return scanRange(state, []byte{prefixHeader}, []byte{prefixHeader + 1}, func(key, value []byte) (bool, error) {
		var header Header
		if err := decodeHeader(key, value, &header); err != nil {
			return false, err
		}
		return true, visit(makeIDKey(header.Trader, header.ID))
	})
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
		items, _ := decodeLegacySubmit(body)
		for _, item := range items {
			round := item.sealed.Round
			addSpan(makeRoundKey(prefixBody, round), makeBidKey(prefixBody, round, math.MaxUint64))
			addSpan(makeRoundKey(prefixHeader, round), makeBidKey(prefixHeader, round, math.MaxUint64))
			addKey(makeIDKey(item.sealed.Trader, item.sealed.ID))
			addKey(makeReservedKey(round, item.sealed.Trader))
			addKey(makeRoundKey(prefixRound, round))
		}
	case commandClose:
		addKey([]byte{prefixProgress})
		for _, item := range decodeItems[closeItem](body) {
			addSpan(makeRoundKey(prefixOpened, min(item.Triggered, item.Released)), append(makeRoundKey(prefixOpened, item.Released), 0))
		}
	case commandExpire:
		addKey([]byte{prefixProgress})
		addSpan([]byte{prefixBody}, []byte{prefixID + 1})
		addSpan([]byte{prefixOpened}, []byte{prefixReserved + 1})
		for _, item := range decodeItems[expireItem](body) {
			addKey(makeRoundKey(prefixRound, item.Through))
		}
	case commandEnroll:
		for _, trader := range decodeItems[Trader](body) {
			addKey(makeIdentityKey(prefixTrader, trader.Identity))
		}
	case commandRevoke:
		for _, identity := range decodeItems[network.Identity](body) {
			addKey(makeIdentityKey(prefixTrader, identity))
		}
	case commandAttest:
		for _, item := range decodeItems[RoundAttestation](body) {
			addKey(makeRoundKey(prefixAttestations, item.Round))
		}
	case commandAdvance:
		for _, cursor := range decodeItems[KeyperCursor](body) {
			addKey(makeIdentityKey(prefixKeyper, cursor.Keyper))
		}
	default:
		addSpan(nil, []byte{math.MaxUint8})
	}
	return spans
}
