package proof

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// treeChunkSize hashes are sorted or hashed by one goroutine, in under a millisecond.
	treeChunkSize = 4096
	// A tree stores its nodes from storedLevel up. Allocating the lower levels of a large tree
	// takes longer than hashing them, and an audit path recomputes its part in microseconds.
	storedLevel = 6
	subtreeSize = 1 << storedLevel
	bucketCount = 256
)

// requireValue turns an error that the arguments rule out into a panic.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func compareHashes(a, b network.Hash) int { return bytes.Compare(a[:], b[:]) }

// forEachRange calls process on consecutive ranges of size indexes below count, in parallel.
func forEachRange(count, size int, process func(first, end int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for first := size; first < count; first += size {
		group.Go(func() error { process(first, min(first+size, count)); return nil })
	}
	process(0, min(size, count))
	_ = group.Wait() // No task returns an error.
}

type treeLeaf struct {
	bidHash  network.Hash
	leafHash tlog.Hash
}

func searchLeaves(leaves []treeLeaf, bidHash network.Hash) (index int, found bool) {
	index = sort.Search(len(leaves), func(index int) bool { return bytes.Compare(leaves[index].bidHash[:], bidHash[:]) >= 0 })
	return index, index < len(leaves) && leaves[index].bidHash == bidHash
}

// sortedLeaves holds leaves in ascending order of their bid hashes. They are
// split by the first byte, so that all cores can merge new ones in place.
type sortedLeaves struct {
	buckets [bucketCount][]treeLeaf
	// starts holds the index of each bucket's first leaf, and then the total.
	starts [bucketCount + 1]int
}

func (s *sortedLeaves) getCount() int { return s.starts[bucketCount] }

func (s *sortedLeaves) addHashes(bidHashes []network.Hash) {
	var added [bucketCount][]network.Hash
	for _, hash := range bidHashes {
		added[hash[0]] = append(added[hash[0]], hash)
	}
	forEachRange(bucketCount, bucketCount*treeChunkSize/(s.getCount()+len(bidHashes)+1)+1, func(first, end int) {
		for bucket := first; bucket < end; bucket++ {
			s.buckets[bucket] = mergeLeaves(s.buckets[bucket], added[bucket])
		}
	})
	for bucket, leaves := range s.buckets {
		s.starts[bucket+1] = s.starts[bucket] + len(leaves)
	}
}

// mergeLeaves sorts added and merges it into leaves from the back.
func mergeLeaves(leaves []treeLeaf, added []network.Hash) []treeLeaf {
	slices.SortFunc(added, compareHashes)
	end, count := len(leaves), len(leaves)+len(added)
	if count > cap(leaves) {
		// The slack usually takes the bids that arrive just before the close.
		leaves = slices.Grow(leaves, len(added)+count/4)
	}
	leaves = leaves[:count]
	for index, hash := range slices.Backward(added) {
		// The earlier leaves below end have not moved yet.
		first, _ := searchLeaves(leaves[:end], hash)
		copy(leaves[first+index+1:], leaves[first:end])
		leaves[first+index], end = treeLeaf{hash, tlog.RecordHash(added[index][:])}, first
	}
	return leaves
}

// findHash returns the index that bidHash has, or would have.
func (s *sortedLeaves) findHash(bidHash network.Hash) (index int, found bool) {
	index, found = searchLeaves(s.buckets[bidHash[0]], bidHash)
	return s.starts[bidHash[0]] + index, found
}

// getRun returns the leaves from index to the end of its bucket.
func (s *sortedLeaves) getRun(index int) []treeLeaf {
	bucket := sort.SearchInts(s.starts[1:], index+1)
	return s.buckets[bucket][index-s.starts[bucket]:]
}

// computeNode returns the node at index of a level up to storedLevel.
func (s *sortedLeaves) computeNode(level, index int) tlog.Hash {
	var hashes [subtreeSize]tlog.Hash
	count := 0
	for count < 1<<level {
		run := s.getRun(index<<level + count)
		for offset := range min(len(run), 1<<level-count) {
			hashes[count] = run[offset].leafHash
			count++
		}
	}
	for count /= 2; count > 0; count /= 2 {
		for parent := range count {
			hashes[parent] = tlog.NodeHash(hashes[2*parent], hashes[2*parent+1])
		}
	}
	return hashes[0]
}

// BidTreeBuilder sorts and hashes the leaves of a round while its bids still arrive, which
// leaves only the inner nodes until after the close. Its zero value is empty.
type BidTreeBuilder struct {
	leaves sortedLeaves
	order  OrderHasher
}

// GetCount returns the number of added hashes.
func (b *BidTreeBuilder) GetCount() int { return b.leaves.getCount() }

// AddHashes appends bidHashes to the commit order. It does not modify them. Each call moves many earlier leaves.
func (b *BidTreeBuilder) AddHashes(bidHashes []network.Hash) {
	b.order.AddHashes(bidHashes...)
	b.leaves.addHashes(bidHashes)
}

// BuildTree returns the tree of the added hashes and empties the builder. A large
// tree is built on all cores, because its round must be anchored within the cutoff margin.
func (b *BidTreeBuilder) BuildTree() *BidTree {
	tree := &BidTree{leaves: b.leaves, orderHash: b.order.Sum()}
	*b = BidTreeBuilder{}
	nodes := make([]tlog.Hash, tree.leaves.getCount()/subtreeSize)
	forEachRange(len(nodes), treeChunkSize/subtreeSize, func(first, end int) {
		for index := first; index < end; index++ {
			nodes[index] = tree.leaves.computeNode(storedLevel, index)
		}
	})
	for len(nodes) > 0 {
		parents := make([]tlog.Hash, len(nodes)/2)
		for index := range parents {
			parents[index] = tlog.NodeHash(nodes[2*index], nodes[2*index+1])
		}
		tree.levels, nodes = append(tree.levels, nodes), parents
	}
	return tree
}

// BidTree is the Merkle tree of one round's bid hashes. It takes about 75 bytes
// per bid, is immutable and is safe for concurrent use.
type BidTree struct {
	leaves sortedLeaves
	// levels holds the complete nodes of each level from storedLevel up.
	levels    [][]tlog.Hash
	orderHash network.Hash
}

// NewBidTree returns the tree of bidHashes. Only ComputeBidSet depends on their order. It does not modify them.
func NewBidTree(bidHashes []network.Hash) *BidTree {
	var builder BidTreeBuilder
	builder.AddHashes(bidHashes)
	return builder.BuildTree()
}

// readNodes implements tlog.HashReader. No tlog function fails on it for an index within the tree.
func (t *BidTree) readNodes(indexes []int64) ([]tlog.Hash, error) {
	nodes := make([]tlog.Hash, len(indexes))
	for position, storedIndex := range indexes {
		if level, index := tlog.SplitStoredHashIndex(storedIndex); level >= storedLevel {
			nodes[position] = t.levels[level-storedLevel][index]
		} else {
			nodes[position] = t.leaves.computeNode(level, int(index))
		}
	}
	return nodes, nil
}

// ComputeBidSet returns the bid set for round. The hashes must have been added in commit order.
func (t *BidTree) ComputeBidSet(round network.Round) BidSet {
	count := t.leaves.getCount()
	root := requireValue(tlog.TreeHash(int64(count), tlog.HashReaderFunc(t.readNodes)))
	return BidSet{Round: round, BidCount: uint64(count), Root: network.Hash(root), OrderHash: t.orderHash}
}

// CheckDistinct fails if the tree of round holds a bid more than once.
// A copy of a bid has a valid signature, but its trader has not ordered twice.
func (t *BidTree) CheckDistinct(round network.Round) error {
	for _, leaves := range t.leaves.buckets {
		for index := 1; index < len(leaves); index++ {
			if leaves[index].bidHash == leaves[index-1].bidHash {
				return fmt.Errorf("round %d holds the bid with hash %s more than once", round, leaves[index].bidHash)
			}
		}
	}
	return nil
}

// ComputeRoot returns the unsigned root for round.
func (t *BidTree) ComputeRoot(round network.Round) BidRoot { return t.ComputeBidSet(round).GetRoot() }

// Prove returns the leaves of an Inclusion for bidHash.
func (t *BidTree) Prove(bidHash network.Hash) (leaves []Leaf) {
	first, found := t.leaves.findHash(bidHash)
	last, count := first, t.leaves.getCount()
	if !found {
		first, last = max(first-1, 0), min(last, count-1)
	}
	for index := first; index <= last; index++ {
		leaf := Leaf{Index: uint64(index), BidHash: t.leaves.getRun(index)[0].bidHash, Path: []network.Hash{}}
		for _, node := range requireValue(tlog.ProveRecord(int64(count), int64(index), tlog.HashReaderFunc(t.readNodes))) {
			leaf.Path = append(leaf.Path, network.Hash(node))
		}
		leaves = append(leaves, leaf)
	}
	return leaves
}

// ListHashes returns up to count bid hashes from index first of the ascending order.
func (t *BidTree) ListHashes(first, count uint64) (bidHashes []network.Hash) {
	for index := first; index < uint64(t.leaves.getCount()) && index-first < count; index++ {
		bidHashes = append(bidHashes, t.leaves.getRun(int(index))[0].bidHash)
	}
	return bidHashes
}
