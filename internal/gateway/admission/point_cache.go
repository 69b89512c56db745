package admission

import (
	"encoding/binary"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// pointCacheSize entries take 2.4 MB, and hold about one encapsulation for each of 10,000 traders.
const pointCacheSize = 1 << 14

// pointCache remembers valid encapsulations, because a trader may seal many bids with one. A new entry replaces
// the one in its slot, so a trader that aims at a slot costs another trader one decoding. Its zero value is empty.
type pointCache struct {
	mutex   sync.Mutex
	entries [pointCacheSize]cachedPoint
}

type cachedPoint struct {
	encoded network.G1
	point   bid.Point
}

func (c *pointCache) getSlot(encoded network.G1) *cachedPoint {
	return &c.entries[binary.BigEndian.Uint16(encoded[len(encoded)-2:])%pointCacheSize]
}

// decodePoints is bid.DecodePoints.
func (c *pointCache) decodePoints(bids []*bid.Sealed) (points []bid.Point, valid []bool) {
	points, valid = make([]bid.Point, len(bids)), make([]bool, len(bids))
	missingBids, missingIndexes := make([]*bid.Sealed, 0, len(bids)), make([]int, 0, len(bids))
	c.mutex.Lock()
	for i, sealed := range bids {
		if entry := c.getSlot(sealed.Point); entry.encoded == sealed.Point && entry.point != (bid.Point{}) {
			points[i], valid[i] = entry.point, true
		} else {
			missingBids, missingIndexes = append(missingBids, sealed), append(missingIndexes, i)
		}
	}
	c.mutex.Unlock()
	decoded, isDecoded := bid.DecodePoints(missingBids)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, i := range missingIndexes {
		if points[i], valid[i] = decoded[position], isDecoded[position]; valid[i] {
			*c.getSlot(bids[i].Point) = cachedPoint{bids[i].Point, points[i]}
		}
	}
	return points, valid
}
