package proof

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestReceiptBindsEveryField(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	n.ChangeRoster(3, n.Keypers, n.Registries, n.Gateways)
	sealed, _ := bid.Parse(append([]byte{1}, make([]byte, 462)...))
	other, _ := bid.Parse(append([]byte{1}, make([]byte, 718)...))
	receipt := NewReceipt(sealed)
	receipt.Sign(n.Gateways[1].Key, n.Chain.ID, 0)
	if err := receipt.VerifyBid(n.Chain, sealed); err != nil || receipt.VerifyBid(n.Chain, other) == nil {
		t.Fatalf("expected the receipt to verify for its own bid only (error %v)", err)
	}
	for name, edit := range map[string]func(*Receipt){
		"round": func(r *Receipt) { r.Round++ }, "epoch": func(r *Receipt) { r.Epoch++ }, "trader": func(r *Receipt) { r.Trader[0]++ },
		"bid ID": func(r *Receipt) { r.BidID[0]++ }, "bid hash": func(r *Receipt) { r.BidHash[0]++ }, "roster version": func(r *Receipt) { r.RosterVersion++ },
		"gateway": func(r *Receipt) { r.Gateway = n.Gateways[0].Member.Identity },
		"role":    func(r *Receipt) { r.Sign(n.Keypers[0].Key, n.Chain.ID, 0) },
		"network": func(r *Receipt) { r.Sign(n.Gateways[0].Key, network.Hash{}, 0) },
	} {
		changed := receipt
		if edit(&changed); changed.Verify(n.Chain) == nil {
			t.Errorf("accepted another %s", name)
		}
	}
	if receipt.RosterVersion = 2; !errors.Is(receipt.Verify(n.Chain), network.ErrUnknownRoster) {
		t.Error("expected ErrUnknownRoster")
	}
}

// newSignedTree returns a tree of the hashes that start with the bytes 1, 3, 5 and so on.
func newSignedTree(n *networktest.Network, count int) (*BidTree, BidRoot) {
	var hashes []network.Hash
	for i := count - 1; i >= 0; i-- {
		hashes = append(hashes, network.Hash{byte(2*i + 1)})
	}
	tree := NewBidTree(hashes)
	root := tree.ComputeRoot(7)
	root.Sign(n.Gateways[0].Key, n.Chain.ID, 0)
	return tree, root
}

func TestInclusionAndAbsenceOfEveryHash(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	reference := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewEmptyRange(0)
	expectedRoot := rfc6962.DefaultHasher.EmptyRoot()
	for count := range 19 {
		tree, root := newSignedTree(n, count)
		if !slices.Equal(root.Root[:], expectedRoot) {
			t.Errorf("%d bids: root %s, expected %x", count, root.Root, expectedRoot)
		}
		for first := range byte(2*count + 1) {
			hash := network.Hash{first}
			if included, err := (&Inclusion{Root: root, Leaves: tree.Prove(hash), BidHashes: tree.ListHashes(0, uint64(count))}).Verify(n.Chain, 7, hash); err != nil || included != (first%2 == 1) {
				t.Errorf("%d bids, hash %d: included = %t, error %v", count, first, included, err)
			}
		}
		next := network.Hash{byte(2*count + 1)}
		_ = reference.Append(rfc6962.DefaultHasher.HashLeaf(next[:]), nil)
		expectedRoot, _ = reference.GetRootHash(nil)
	}
}

func TestNoChoiceOfLeavesGivesAWrongAnswer(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	tree, root := newSignedTree(n, 4)
	choices := [][]Leaf{nil}
	for i := range byte(4) {
		choices = append(choices, tree.Prove(network.Hash{2*i + 1}))
	}
	for first := range byte(9) {
		for _, left := range choices {
			for _, right := range choices {
				if included, err := (&Inclusion{Root: root, Leaves: slices.Concat(left, right)}).Verify(n.Chain, 7, network.Hash{first}); AssumeSortedLeaves(err) == nil && included != (first%2 == 1) {
					t.Errorf("hash %d: leaves %v and %v show included = %t", first, left, right, included)
				}
			}
		}
	}
	for name, edit := range map[string]func(*Inclusion){
		"round":          func(i *Inclusion) { i.Root.Round++; i.Root.Sign(n.Gateways[0].Key, n.Chain.ID, 0) },
		"unsigned count": func(i *Inclusion) { i.Root.BidCount-- },
		"extreme count":  func(i *Inclusion) { i.Root.BidCount = math.MaxInt64; i.Root.Sign(n.Gateways[0].Key, n.Chain.ID, 0) },
		"index":          func(i *Inclusion) { i.Leaves[0].Index = math.MaxUint64 },
		"path":           func(i *Inclusion) { i.Leaves[0].Path[1][0]++ },
	} {
		inclusion := &Inclusion{Root: root, Leaves: tree.Prove(network.Hash{1})}
		edit(inclusion)
		if _, err := inclusion.Verify(n.Chain, 7, network.Hash{1}); AssumeSortedLeaves(err) == nil {
			t.Errorf("accepted a changed %s", name)
		}
	}
}

func makeBidHashes(count int) []network.Hash {
	hashes := make([]network.Hash, count)
	for i := range hashes {
		hashes[i] = sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i)))
	}
	return hashes
}

func TestTreeOfSeveralChunksMatchesTheReference(t *testing.T) {
	for _, count := range []int{4096, 4097, 20_001} {
		hashes := makeBidHashes(count)
		root := NewBidTree(hashes).ComputeRoot(1).Root
		slices.SortFunc(hashes, func(a, b network.Hash) int { return bytes.Compare(a[:], b[:]) })
		reference := (&compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}).NewEmptyRange(0)
		for _, hash := range hashes {
			_ = reference.Append(rfc6962.DefaultHasher.HashLeaf(hash[:]), nil)
		}
		if expected, _ := reference.GetRootHash(nil); !slices.Equal(root[:], expected) {
			t.Errorf("%d bids: root %s, expected %x", count, root, expected)
		}
	}
}

func TestTreeDoesNotDependOnHowItsHashesWereAdded(t *testing.T) {
	hashes := makeBidHashes(5000)
	expected := NewBidTree(hashes)
	for _, size := range []int{1, 7, 2500, 4999} {
		var builder BidTreeBuilder
		for chunk := range slices.Chunk(hashes, size) {
			builder.AddHashes(chunk)
			builder.AddHashes(nil)
		}
		if tree := builder.BuildTree(); !reflect.DeepEqual(tree, expected) {
			t.Errorf("chunks of %d hashes give another tree", size)
		}
	}
}

func BenchmarkNewBidTree(b *testing.B) {
	hashes := makeBidHashes(300_000)
	for b.Loop() {
		NewBidTree(hashes)
	}
}
