package migrate

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An item of the command is: bid hash, decoded U, size (4), sealed bid.
const submitPrefixSize = hashSize + pointSize + 4

// Bid is a sealed bid with its hash and its bid.Point.
type Bid struct {
	Sealed *bid.Sealed
	Hash   network.Hash
	Point  []byte
}

// DecodeSubmit parses the command with which format 1 stored bids.
func DecodeSubmit(body []byte) (items []Bid, valid bool) {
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
		items = append(items, Bid{sealed, network.Hash(body), body[hashSize : hashSize+pointSize]})
		body = rest[size:]
	}
	return items, true
}

// WriteBid stores item at index of its round. The caller writes the count.
func WriteBid(batch *pebble.Batch, item Bid, index uint64) error {
	sealed := item.Sealed
	record := segment.Record{Round: sealed.Round, Epoch: sealed.Epoch, Hash: item.Hash}
	return errors.Join(
		batch.Set(makeIDKey(sealed.Trader, sealed.ID), encodeRecord(record), nil),
		batch.Set(makeBidKey(PrefixHeader, sealed.Round, index), encodeHeader(sealed, item.Hash, item.Point), nil),
		batch.Set(makeBidKey(PrefixBody, sealed.Round, index), sealed.Bytes(), nil))
}

// ListBidWrites returns spans that include the keys of WriteBid, at any index, and that of the round's count.
func ListBidWrites(sealed *bid.Sealed) []replication.KeySpan {
	newBidSpan := func(prefix byte) replication.KeySpan {
		return replication.KeySpan{Lower: statekv.MakeRoundKey(prefix, sealed.Round), Upper: makeBidKey(prefix, sealed.Round, math.MaxUint64)}
	}
	return []replication.KeySpan{
		newBidSpan(PrefixBody), newBidSpan(PrefixHeader),
		replication.NewKeySpan(makeIDKey(sealed.Trader, sealed.ID)), replication.NewKeySpan(statekv.MakeRoundKey(PrefixRound, sealed.Round)),
	}
}
