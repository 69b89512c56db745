package client

import (
	"hash/maphash"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// heldBid locates a fetched bid. It has no pointers, like bidKey: decrypting a large round
// causes many garbage collections, and each would otherwise visit every bid.
type heldBid struct {
	rangeIndex, offset, size uint32
	// keySource is the index of the first bid with the same trader and point U. Only its key is requested.
	keySource uint32
}

// heldBids is a list of sealed bids, which stay in the ranges in which they were fetched.
type heldBids struct {
	ranges [][]byte
	bids   []heldBid
	times  proof.TimeRanges
}

func (h *heldBids) getBuffer(index uint32) bid.Buffer {
	held := h.bids[index]
	return h.ranges[held.rangeIndex][held.offset:][:held.size:held.size]
}

type encapsulation struct {
	trader network.Identity
	point  network.G1
}

func (h *heldBids) getEncapsulation(index uint32) encapsulation {
	buffer := h.getBuffer(index)
	return encapsulation{buffer.GetTrader(), buffer.GetPoint()}
}

func (h *heldBids) encodeEncapsulations(indexes []uint32) []byte {
	data := make([]byte, 0, len(indexes)*keypool.EncapsulationSize)
	for _, index := range indexes {
		id := h.getEncapsulation(index)
		data = keypool.AppendEncapsulation(data, id.trader, id.point)
	}
	return data
}

// bidTable collects a round's bids while they are fetched, in commit order.
type bidTable struct {
	heldBids
	// keySources lists the indexes of the bids that are their own key source.
	keySources []uint32
	// coordinates has the y coordinates that the gateways have sent for consecutive key sources, from takenCount on.
	coordinates []byte
	takenCount  int
	// hashes holds the hash of each bid. The first leafCount of them have been taken for tree.
	hashes    []network.Hash
	leafCount int
	tree      proof.BidTreeBuilder
	// keySourcesByHash is keyed by the hash of an encapsulation. Whole keys would take five times the memory.
	keySourcesByHash map[uint64]uint32
	seed             maphash.Seed
	reserve          resultReserve
}

func newBidTable() *bidTable {
	return &bidTable{keySourcesByHash: map[uint64]uint32{}, seed: maphash.MakeSeed()}
}

func (t *bidTable) appendRange(added bidRange) {
	held := heldBid{rangeIndex: uint32(len(t.ranges))}
	t.ranges, t.hashes = append(t.ranges, added.data), append(t.hashes, added.hashes...)
	if len(added.times.ReceivedAt) > 0 {
		t.times = append(t.times, proof.TimeRange{FirstIndex: uint64(len(t.bids)), SignedTimes: added.times})
	}
	for offset, size := range added.sizes {
		index := uint32(len(t.bids))
		held.offset, held.size, held.keySource = held.offset+held.size, size, index
		t.bids = append(t.bids, held)
		id := t.getEncapsulation(index)
		hash := maphash.Comparable(t.seed, id)
		if source, found := t.keySourcesByHash[hash]; found && t.getEncapsulation(source) == id {
			t.bids[index].keySource = source
			continue
		}
		if len(added.coordinates) > 0 {
			gap := (len(t.keySources)-t.takenCount)*keypool.CoordinateSize - len(t.coordinates)
			t.coordinates = append(t.coordinates, make([]byte, gap)...)
			t.coordinates = append(t.coordinates, added.coordinates[offset*keypool.CoordinateSize:][:keypool.CoordinateSize]...)
		}
		t.keySourcesByHash[hash], t.keySources = index, append(t.keySources, index)
	}
}

// takeCoordinates returns those of the key sources from the previous call's end to before end, or of a prefix of them.
func (t *bidTable) takeCoordinates(end int) (taken []byte) {
	size := min((end-t.takenCount)*keypool.CoordinateSize, len(t.coordinates))
	taken, t.coordinates, t.takenCount = t.coordinates[:size:size], slices.Clone(t.coordinates[size:]), end
	return taken
}

// needsCoordinates reports whether enough bids have their own encapsulation to repay the bytes of everyone's y coordinate.
func (t *bidTable) needsCoordinates() bool {
	const maxBidsPerKeySource = 8
	return len(t.bids) <= maxBidsPerKeySource*len(t.keySources)
}

// takeHashes returns the hashes that tree lacks, for the caller to add.
func (t *bidTable) takeHashes() (taken []network.Hash) {
	taken, t.leafCount = t.hashes[t.leafCount:], len(t.hashes)
	return taken
}

// buildTree ends the appending and frees what only that has needed.
func (t *bidTable) buildTree() *proof.BidTree {
	t.tree.AddHashes(t.takeHashes())
	t.hashes, t.keySourcesByHash = nil, nil
	return t.tree.BuildTree()
}
