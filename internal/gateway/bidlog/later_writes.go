package bidlog

import (
	"math"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

var _ replication.LaterWriteLister = (*Machine)(nil)

// traderPrefixes, in ascending order, start the keys that only the exchange's own commands and recoveries write.
var traderPrefixes = []byte{prefixRevocation, prefixTrader, prefixRevision, prefixChangeResult}

// ListLaterWrites implements replication.LaterWriteLister. It says only that the commands of
// bids and rounds leave the traders alone, because their other keys depend on the state.
func (*Machine) ListLaterWrites(command []byte) (spans []replication.KeySpan) {
	var lower []byte
	switch command[0] {
	case commandAppend, commandAppendOrdered, commandAppendRecorded, commandClose, commandAttest, commandAdvance, commandExpire, commandSettle, commandAnchor, commandDeny,
		commandEndAuction, commandExpireAuction, commandChangeConsumer, commandCountedAdvance:
		for _, prefix := range traderPrefixes {
			spans, lower = append(spans, replication.KeySpan{Lower: lower, Upper: []byte{prefix}}), []byte{prefix + 1}
		}
	}
	return append(spans, replication.KeySpan{Lower: lower, Upper: []byte{math.MaxUint8}})
}
