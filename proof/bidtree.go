package proof

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxBidCount is far above any round, and keeps tlog's signed indexes from overflowing.
const maxBidCount = 1 << 40

// treeChunkSize hashes are sorted or hashed by one goroutine, in under a millisecond.
const treeChunkSize = 4096

// BidRoot is a gateway's statement of a closed round's bid set.
type BidRoot struct {
	Round    network.Round `json:"round"`
	BidCount uint64        `json:"bid_count"`
	// Root is the RFC 6962 Merkle root of the bid hashes in ascending order.
	Root network.Hash `json:"root"`
	// MayBeIncomplete is set if the gateways were recovered from a lost majority, so that
	// the round may lack acknowledged bids, and an earlier root for it may differ.
	MayBeIncomplete bool `json:"may_be_incomplete,omitzero"`
	GatewaySignature
}

func (r *BidRoot) buildStatement(networkID network.Hash) *digest.Builder {
	statement := digest.New("tuvalo/bid-root/v1")
	if r.MayBeIncomplete {
		// With its own domain, the signature fails for a verifier that does not know the field.
		statement = digest.New("tuvalo/incomplete-bid-root/v1")
	}
	return statement.AddFixed(networkID[:]).AddUint64(uint64(r.Round)).AddUint64(r.BidCount).AddFixed(r.Root[:])
}

// Sign sets GatewaySignature. Roster rosterVersion must list the gateway that has key.
func (r *BidRoot) Sign(key ed25519.PrivateKey, networkID network.Hash, rosterVersion uint64) {
	r.signStatement(key, rosterVersion, r.buildStatement(networkID))
}

// Verify checks that a gateway of chain signed the root.
func (r *BidRoot) Verify(chain *network.Chain) error {
	if err := r.verifyStatement(chain, r.buildStatement(chain.ID)); err != nil {
		return fmt.Errorf("bid root of round %d: %w", r.Round, err)
	}
	return nil
}

// BidTree is the Merkle tree of one round's bid hashes. It takes 96 bytes per bid,
// is immutable and is safe for concurrent use.
type BidTree struct {
	bidHashes []network.Hash
	nodes     storedHashes
	orderHash network.Hash
}

// storedHashes holds a tree's nodes in tlog's order. No tlog function fails on it
// for an index within the tree, which is why their errors become panics.
type storedHashes []tlog.Hash

func (s *storedHashes) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = (*s)[index]
	}
	return hashes, nil
}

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

// sortHashes returns a sorted copy. It groups hashes by their first byte, then sorts the groups in parallel.
func sortHashes(hashes []network.Hash) []network.Hash {
	const groupCount = 256
	var starts [groupCount + 1]int
	for i := range hashes {
		starts[int(hashes[i][0])+1]++
	}
	for group := range groupCount {
		starts[group+1] += starts[group]
	}
	sorted, next := make([]network.Hash, len(hashes)), starts
	for _, hash := range hashes {
		sorted[next[hash[0]]] = hash
		next[hash[0]]++
	}
	forEachRange(groupCount, groupCount*treeChunkSize/(len(hashes)+1)+1, func(first, end int) {
		for group := first; group < end; group++ {
			slices.SortFunc(sorted[starts[group]:starts[group+1]], compareHashes)
		}
	})
	return sorted
}

// BidTreeBuilder sorts and hashes the leaves of a round while its bids still arrive, which
// leaves only the inner nodes until after the close. Its zero value is empty.
type BidTreeBuilder struct {
	// leafHashes[i] is the leaf of bidHashes[i], which ascend.
	bidHashes  []network.Hash
	leafHashes []tlog.Hash
	order      OrderHasher
}

// GetCount returns the number of added hashes.
func (b *BidTreeBuilder) GetCount() int { return len(b.bidHashes) }

// AddHashes appends bidHashes to the commit order. It does not modify them. Each call moves most earlier leaves.
func (b *BidTreeBuilder) AddHashes(bidHashes []network.Hash) {
	b.order.AddHashes(bidHashes...)
	added, addedLeaves := sortHashes(bidHashes), make([]tlog.Hash, len(bidHashes))
	forEachRange(len(added), treeChunkSize, func(first, end int) {
		for index := first; index < end; index++ {
			addedLeaves[index] = tlog.RecordHash(added[index][:])
		}
	})
	end := len(b.bidHashes)
	if end == 0 {
		b.bidHashes, b.leafHashes = added, addedLeaves
		return
	}
	b.bidHashes, b.leafHashes = append(b.bidHashes, added...), append(b.leafHashes, addedLeaves...)
	// Merge in place from the back. The earlier leaves below end have not moved yet.
	for index, hash := range slices.Backward(added) {
		first := end
		for first > 0 && compareHashes(b.bidHashes[first-1], hash) > 0 {
			first--
		}
		copy(b.bidHashes[first+index+1:], b.bidHashes[first:end])
		copy(b.leafHashes[first+index+1:], b.leafHashes[first:end])
		b.bidHashes[first+index], b.leafHashes[first+index], end = hash, addedLeaves[index], first
	}
}

// BuildTree returns the tree of the added hashes and empties the builder. A large
// tree is built on all cores, because the opening of its round waits for it.
func (b *BidTreeBuilder) BuildTree() *BidTree {
	count, leafHashes := b.GetCount(), b.leafHashes
	tree := &BidTree{bidHashes: b.bidHashes, nodes: make(storedHashes, tlog.StoredHashCount(int64(count)))}
	tree.orderHash = b.order.Sum()
	*b = BidTreeBuilder{}
	getNode := func(level, index int) *tlog.Hash { return &tree.nodes[tlog.StoredHashIndex(level, int64(index))] }
	for level := 0; count>>level > 0; level++ {
		forEachRange(count>>level, treeChunkSize, func(first, end int) {
			for index := first; index < end; index++ {
				if level == 0 {
					*getNode(0, index) = leafHashes[index]
				} else {
					*getNode(level, index) = tlog.NodeHash(*getNode(level-1, 2*index), *getNode(level-1, 2*index+1))
				}
			}
		})
	}
	return tree
}

// NewBidTree returns the tree of bidHashes. Only ComputeBidSet depends on their order. It does not modify them.
func NewBidTree(bidHashes []network.Hash) *BidTree {
	var builder BidTreeBuilder
	builder.AddHashes(bidHashes)
	return builder.BuildTree()
}

// ComputeRoot returns the unsigned root for round.
func (t *BidTree) ComputeRoot(round network.Round) BidRoot {
	count := len(t.bidHashes)
	return BidRoot{Round: round, BidCount: uint64(count), Root: network.Hash(requireValue(tlog.TreeHash(int64(count), &t.nodes)))}
}

// ComputeBidSet returns the bid set for round. The hashes must have been added in commit order.
func (t *BidTree) ComputeBidSet(round network.Round) BidSet {
	root := t.ComputeRoot(round)
	return BidSet{Round: round, BidCount: root.BidCount, Root: root.Root, OrderHash: t.orderHash}
}

// Leaf is a bid hash with its RFC 6962 audit path.
type Leaf struct {
	Index   uint64         `json:"index"`
	BidHash network.Hash   `json:"bid_hash"`
	Path    []network.Hash `json:"path"`
}

// Prove returns the leaves of an Inclusion for bidHash.
func (t *BidTree) Prove(bidHash network.Hash) (leaves []Leaf) {
	first, found := slices.BinarySearchFunc(t.bidHashes, bidHash, compareHashes)
	last := first
	if !found {
		first, last = max(first-1, 0), min(last, len(t.bidHashes)-1)
	}
	for index := first; index <= last; index++ {
		leaf := Leaf{Index: uint64(index), BidHash: t.bidHashes[index], Path: []network.Hash{}}
		for _, node := range requireValue(tlog.ProveRecord(int64(len(t.bidHashes)), int64(index), &t.nodes)) {
			leaf.Path = append(leaf.Path, network.Hash(node))
		}
		leaves = append(leaves, leaf)
	}
	return leaves
}

// Inclusion shows that a bid hash is, or is not, in a closed round.
type Inclusion struct {
	Root BidRoot `json:"root"`
	// Leaves is the bid's own leaf or, if it is absent, its at most two neighbours.
	Leaves []Leaf `json:"leaves"`
	// Anchor shows that Root was fixed before the trigger time. It is nil for an unanchored round.
	Anchor *Anchor `json:"anchor,omitempty"`
	// Schedule is required with an Anchor.
	Schedule *ScheduleRecords `json:"schedule,omitempty"`
}

// verifyRoot checks the gateway's signature and any anchor.
func (n *Inclusion) verifyRoot(chain *network.Chain) (err error) {
	var entry *network.ScheduleEntry
	if n.Schedule != nil {
		if chain, entry, err = n.Schedule.Verify(chain); err != nil {
			return err
		}
	}
	if err := n.Root.Verify(chain); err != nil || n.Anchor == nil {
		return err
	}
	if entry == nil {
		return fmt.Errorf("anchor of round %d: the schedule records are missing", n.Root.Round)
	}
	set := BidSet{Round: n.Root.Round, BidCount: n.Root.BidCount, Root: n.Root.Root, OrderHash: n.Anchor.OrderHash}
	return n.Anchor.VerifyBidSet(chain, entry, set)
}

// Verify reports whether bidHash is in round. An error means that the inclusion shows neither.
func (n *Inclusion) Verify(chain *network.Chain, round network.Round, bidHash network.Hash) (included bool, err error) {
	root, leaves := &n.Root, n.Leaves
	if root.Round != round {
		return false, fmt.Errorf("bid root is for round %d, expected %d", root.Round, round)
	}
	if root.BidCount > maxBidCount || len(leaves) > 2 {
		return false, fmt.Errorf("round %d: %d bids and %d leaves, limits %d and 2", round, root.BidCount, len(leaves), uint64(maxBidCount))
	}
	if err := n.verifyRoot(chain); err != nil {
		return false, err
	}
	for _, leaf := range leaves {
		path := make(tlog.RecordProof, len(leaf.Path))
		for i, node := range leaf.Path {
			path[i] = tlog.Hash(node)
		}
		if err := tlog.CheckRecord(path, int64(root.BidCount), tlog.Hash(root.Root), int64(leaf.Index), tlog.RecordHash(leaf.BidHash[:])); err != nil {
			return false, fmt.Errorf("round %d: leaf %d: %w", round, leaf.Index, err)
		}
	}
	if len(leaves) == 1 && leaves[0].BidHash == bidHash {
		return true, nil
	}
	// Every index below start holds a smaller hash, and every index from end a larger one.
	start, end := uint64(0), root.BidCount
	if len(leaves) > 0 && compareHashes(leaves[0].BidHash, bidHash) < 0 {
		start, leaves = leaves[0].Index+1, leaves[1:]
	}
	if len(leaves) > 0 && compareHashes(leaves[0].BidHash, bidHash) > 0 {
		end, leaves = leaves[0].Index, leaves[1:]
	}
	if start != end || len(leaves) > 0 {
		return false, fmt.Errorf("round %d: the leaves are neither bid hash %s nor its neighbours", round, bidHash)
	}
	return false, nil
}
