package bidlog

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxRoundBids is the number of bids that one round holds. It decides verdicts,
// so it is the same on every replica and not configurable.
const MaxRoundBids = 500_000

// Beyond firstReservedIndex a round takes at most maxReservedBids further bids of
// each trader, so that one trader cannot shut the others out of an auction.
const (
	firstReservedIndex = 400_000
	maxReservedBids    = 4
)

func makeReservedKey(round network.Round, trader network.Identity) []byte {
	return append(makeRoundKey(prefixReserved, round), trader[:]...)
}

// roundQuota decides whether an open round has room for a bid. It belongs to the goroutine that applies commands.
type roundQuota struct{}

// load rebuilds the quota's memory from state.
func (*roundQuota) load(pebble.Reader) error { return nil }

// reserveBid charges sealed to its round, which holds bidCount bids, unless the round has no room for it.
func (*roundQuota) reserveBid(batch *pebble.Batch, sealed *bid.Sealed, bidCount uint64) (hasRoom bool, err error) {
	if bidCount < firstReservedIndex || bidCount >= MaxRoundBids {
		return bidCount < MaxRoundBids, nil
	}
	key := makeReservedKey(sealed.Round, sealed.Trader)
	count, err := readUint64(batch, key)
	if err != nil || count >= maxReservedBids {
		return false, err
	}
	return true, batch.Set(key, appendUint64(nil, count+1), nil)
}
