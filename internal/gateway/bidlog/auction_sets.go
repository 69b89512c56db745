package bidlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ListAuctionSetsWithBids returns the ascending keys of the auctions' sets that have bids in this replica's state,
// and of those whose bids have expired although their closing round is firstRound or later.
func (l *Log) ListAuctionSetsWithBids(firstRound network.Round) (retained, expired []network.Round, _ error) {
	err := l.group.View(func(state pebble.Reader) (err error) {
		retained, err = listAuctionSets(state)
		lower, upper := makeAuctionRecordKey(setkey.Make(0, firstRound), segment.RecordSettlement), makeAuctionRecordKey(0, segment.RecordSettlement+1)
		return errors.Join(err, statekv.ScanRange(state, lower, upper, func(key, _ []byte) (bool, error) {
			expired = append(expired, statekv.DecodeRound(key[2:]))
			return true, nil
		}))
	})
	return retained, expired, err
}
