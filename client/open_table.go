package client

import (
	"context"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// minParallelBids is the smallest number of bids that is worth a goroutine.
const minParallelBids = 256

// heldBid is a fetched bid. Of the bids that share a trader and a point U, the first is their leader.
type heldBid struct {
	buffer bid.Buffer
	// payload is nil until key has decrypted buffer. A leader's key is set also if it fails.
	payload []byte
	key     bid.Key
	// leader is nil in a leader.
	leader *heldBid
	index  uint32
	// worker supplied a leader's key.
	worker uint32
}

func (b *heldBid) getLeader() *heldBid {
	if b.leader == nil {
		return b
	}
	return b.leader
}

func (b *heldBid) decrypt(key bid.Key) {
	b.key = key
	b.payload, _ = b.buffer.Decrypt(key) // A failure leaves it nil.
}

type encapsulation struct {
	trader network.Identity
	point  network.G1
}

func (b *heldBid) getEncapsulation() encapsulation {
	return encapsulation{b.buffer.GetTrader(), b.buffer.GetPoint()}
}

// bidTable holds a prefix of a round's bids, in commit order.
type bidTable struct {
	bids    []*heldBid
	leaders []*heldBid
	// hashes holds the hash of each bid. The first leafCount of them have been taken for tree.
	hashes    []network.Hash
	leafCount int
	tree      proof.BidTreeBuilder
	// leaderIndexes maps the hash of an encapsulation to an index of bids. Whole keys would take five times the memory.
	leaderIndexes map[uint64]uint32
	seed          maphash.Seed
}

func newBidTable() *bidTable {
	return &bidTable{leaderIndexes: map[uint64]uint32{}, seed: maphash.MakeSeed()}
}

func (t *bidTable) appendRange(added bidRange) {
	t.hashes = append(t.hashes, added.hashes...)
	for offset := range added.bids {
		held := &added.bids[offset]
		held.index, t.bids = uint32(len(t.bids)), append(t.bids, held)
		id := held.getEncapsulation()
		hash := maphash.Comparable(t.seed, id)
		if index, found := t.leaderIndexes[hash]; found && t.bids[index].getEncapsulation() == id {
			held.leader = t.bids[index]
		} else {
			t.leaderIndexes[hash], t.leaders = held.index, append(t.leaders, held)
		}
	}
}

// takeHashes returns the hashes that tree lacks, for the caller to add.
func (t *bidTable) takeHashes() (taken []network.Hash) {
	taken, t.leafCount = t.hashes[t.leafCount:], len(t.hashes)
	return taken
}

// seal ends the appending. It returns the table's Merkle tree, and its bids without their payloads.
func (t *bidTable) seal() (*proof.BidTree, []OpenedBid) {
	t.tree.AddHashes(t.takeHashes())
	hashes := t.hashes
	t.hashes, t.leaderIndexes = nil, nil
	tree, opened := t.tree.BuildTree(), make([]OpenedBid, len(t.bids))
	filterInParallel(t.bids, func(held *heldBid) bool {
		opened[held.index] = OpenedBid{Trader: held.buffer.GetTrader(), ID: held.buffer.GetID(), Hash: hashes[held.index]}
		return false
	})
	return tree, opened
}

// decryptLeaders applies the concatenated keys that worker has returned for leaders.
func decryptLeaders(leaders []*heldBid, keys []byte, worker int) {
	for offset, leader := range leaders {
		leader.worker = uint32(worker)
		leader.decrypt(bid.Key(keys[offset*keypool.KeySize:]))
	}
}

// collectPayloads follows the last decryptLeaders. It decrypts the other bids, sets
// the payloads in opened, and returns the bids that the workers' keys do not decrypt.
func (t *bidTable) collectPayloads(opened []OpenedBid) (failed []*heldBid) {
	return filterInParallel(t.bids, func(held *heldBid) bool {
		if held.leader != nil {
			held.decrypt(held.leader.key)
		}
		opened[held.index].Payload = held.payload
		return held.payload == nil
	})
}

// decideFailedBids recomputes the keys of failed from the verified round key, once per leader, so
// that no worker can make a bid invalid. It completes opened, and returns the workers whose key was wrong.
func decideFailedBids(ctx context.Context, pool *keypool.Pool, priority keypool.Priority, opener *bid.Opener,
	failed []*heldBid, opened []OpenedBid,
) (lyingWorkers map[int]bool, err error) {
	var leaders []*bid.Sealed
	keyIndexes := map[*heldBid]int{}
	for _, held := range failed {
		if _, found := keyIndexes[held.getLeader()]; !found {
			sealed, err := bid.Parse(held.buffer)
			if err != nil {
				return nil, err
			}
			keyIndexes[held.getLeader()], leaders = len(leaders), append(leaders, sealed)
		}
	}
	keys, err := pool.DeriveFinalKeys(ctx, priority, opener, leaders)
	if err != nil {
		return nil, err
	}
	recovered := filterInParallel(failed, func(held *heldBid) bool {
		if key := keys[keyIndexes[held.getLeader()]]; key != held.key {
			held.decrypt(key)
		}
		opened[held.index].Payload, opened[held.index].Invalid = held.payload, held.payload == nil
		return held.payload != nil
	})
	lyingWorkers = map[int]bool{}
	for _, held := range recovered {
		lyingWorkers[int(held.getLeader().worker)] = true
	}
	return lyingWorkers, nil
}

// filterInParallel calls visit for each bid, on all cores, and returns in order those for which it is true.
func filterInParallel(bids []*heldBid, visit func(*heldBid) bool) []*heldBid {
	chunks := slices.Collect(slices.Chunk(bids, max(len(bids)/runtime.GOMAXPROCS(0)+1, minParallelBids)))
	selected := make([][]*heldBid, len(chunks))
	var visitors sync.WaitGroup
	for index, chunk := range chunks {
		visitors.Go(func() {
			for _, held := range chunk {
				if visit(held) {
					selected[index] = append(selected[index], held)
				}
			}
		})
	}
	visitors.Wait()
	return slices.Concat(selected...)
}
