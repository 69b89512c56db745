package client

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// earlyRoot computes a round's Merkle root as soon as the stripes' sealed bids add
// up to the count in any summary, which is usually long before their keys arrive.
type earlyRoot struct {
	mutex sync.Mutex
	// hashes holds the longest list of each stripe so far. It is fixed once computeRoot is set.
	hashes      [][]network.Hash
	bidCounts   []uint64
	computeRoot func() network.Hash
	// allocateBids is set with computeRoot, and returns the slice for the round's bids.
	allocateBids func() []OpenedBid
	areBidsTaken bool
}

func computeMerkleRoot(stripes [][]network.Hash) network.Hash {
	return proof.NewBidTree(slices.Concat(stripes...)).ComputeRoot(0).Root
}

// addProgress notes what a stripe has received. It returns the computation to the one caller that should start it.
func (e *earlyRoot) addProgress(stripe int, reader *stripeReader) (prepare func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.computeRoot != nil {
		return nil
	}
	if len(reader.hashes) > len(e.hashes[stripe]) {
		e.hashes[stripe] = reader.hashes
	}
	if reader.hasSummary && !slices.Contains(e.bidCounts, reader.root.BidCount) {
		e.bidCounts = append(e.bidCounts, reader.root.BidCount)
	}
	var receivedCount uint64
	for _, hashes := range e.hashes {
		receivedCount += uint64(len(hashes))
	}
	if slices.Contains(e.bidCounts, receivedCount) {
		e.computeRoot = sync.OnceValue(func() network.Hash { return computeMerkleRoot(e.hashes) })
		e.allocateBids = sync.OnceValue(func() []OpenedBid { return allocateResident(receivedCount) })
		return func() { e.computeRoot(); e.allocateBids() }
	}
	return nil
}

// allocateResident takes the page faults of a large slice now, while the keys are still being computed.
func allocateResident(bidCount uint64) []OpenedBid {
	bids := make([]OpenedBid, bidCount)
	clear(bids)
	return bids
}

// takeBids returns a slice of bidCount bids that no other caller gets.
func (e *earlyRoot) takeBids(bidCount uint64) []OpenedBid {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.allocateBids != nil && !e.areBidsTaken && uint64(len(e.allocateBids())) == bidCount {
		e.areBidsTaken = true
		return e.allocateBids()
	}
	return make([]OpenedBid, bidCount)
}

// getRoot returns the root of complete stripes. They differ from the early ones only if a gateway is faulty.
func (e *earlyRoot) getRoot(stripes []*stripeResult) network.Hash {
	complete := convert.Map(stripes, func(stripe *stripeResult) []network.Hash { return stripe.hashes })
	e.mutex.Lock()
	computeRoot := e.computeRoot
	e.mutex.Unlock()
	if computeRoot == nil || !slices.EqualFunc(e.hashes, complete, slices.Equal) {
		return computeMerkleRoot(complete)
	}
	return computeRoot()
}

// assembleRound orders the bids of all stripes and checks them against the signed root.
func (o *opening) assembleRound(stripes []*stripeResult) (*OpenedRound, error) {
	root := stripes[0].root
	var bidCount uint64
	for _, stripe := range stripes {
		if stripe.root.Root != root.Root || stripe.root.BidCount != root.BidCount {
			return nil, fmt.Errorf("gateways %s and %s signed different roots", root.Gateway, stripe.root.Gateway)
		}
		bidCount += uint64(len(stripe.bids))
	}
	if bidCount != root.BidCount {
		return nil, fmt.Errorf("received %d bids, but the root counts %d", bidCount, root.BidCount)
	}
	seen := make([]bool, bidCount)
	for _, stripe := range stripes {
		for _, index := range stripe.indexes {
			if index >= bidCount || seen[index] {
				return nil, fmt.Errorf("bid index %d is repeated or not below the count %d", index, bidCount)
			}
			seen[index] = true
		}
	}
	// A large round takes tens of megabytes, which one core would be slow to write.
	bids := o.earlyRoot.takeBids(bidCount)
	var copies sync.WaitGroup
	for _, stripe := range stripes {
		copies.Go(func() {
			for position, index := range stripe.indexes {
				bids[index] = stripe.bids[position]
			}
		})
	}
	copies.Wait()
	if computed := o.earlyRoot.getRoot(stripes); computed != root.Root {
		return nil, fmt.Errorf("the bids have the Merkle root %s, but the signed root is %s", computed, root.Root)
	}
	return &OpenedRound{Release: stripes[0].release, Root: root, Bids: bids}, nil
}
