package proof

import (
	"crypto/sha256"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestVectors(t *testing.T) {
	n, file := writeFile(t, 100, 3)
	n.CheckVectors("../testdata/vectors/genesis.json", n.Genesis)
	n.CheckVectors("../testdata/vectors/proof_file.json", json.RawMessage(file))

	change := n.Chain.GetChangesAfter(0)[0]
	var rounds []map[string]any
	for _, round := range []network.Round{7, 101} {
		entry, proof := n.GetEntry(round), newProof(n, round)
		opening, err := proof.Verify(n.Chain, entry)
		if err != nil {
			t.Fatal(err)
		}
		roundPoint := threshold.HashRound(round).GetPoint()
		rounds = append(rounds, map[string]any{
			"epoch": entry.Epoch.EndorsedEpoch, "epoch_hash": entry.Epoch.Hash,
			"assignment": entry.Assignment, "assignment_digest": entry.Assignment.ComputeDigest(n.Chain.ID),
			"round_point": network.G2(roundPoint.Bytes()), "release_digest": n.Chain.ComputeReleaseDigest(proof.Release.Epoch, round, proof.Release.Key),
			"proof": proof, "opening": opening,
		})
	}
	receipt := Receipt{Round: 7, Epoch: 1, Trader: network.GetIdentity(n.DeriveKey("trader")), BidID: [16]byte{1}, BidHash: network.Hash{3}}
	receipt.Sign(n.Gateways[0].Key, n.Chain.ID, 1)
	tree, root := newSignedTree(n, 5)
	var inclusions []map[string]any
	for _, first := range []byte{0, 3, 4, 10} {
		hash := network.Hash{first}
		inclusions = append(inclusions, map[string]any{"bid_hash": hash, "included": first == 3, "inclusion": Inclusion{Root: root, Leaves: tree.Prove(hash)}})
	}
	n.CheckVectors("../testdata/vectors/network.json", map[string]any{
		"network_id": n.Chain.ID, "genesis_roster_hash": n.Genesis.Roster.ComputeHash(),
		"roster_change": change, "roster_change_hash": change.Roster.ComputeHash(), "approval_digest": network.ComputeApprovalDigest(n.Chain.ID, &change.Roster),
		"rounds": rounds, "receipt": receipt, "bid_hashes": []network.Hash{{1}, {3}, {5}, {7}, {9}}, "inclusions": inclusions,
	})
}

func TestAnchorVectors(t *testing.T) {
	n := networktest.New(t, networktest.Options{Registries: 5})
	receipt := Receipt{Round: 7, Epoch: 1, Trader: network.GetIdentity(n.DeriveKey("trader")), BidID: [16]byte{1}, BidHash: network.Hash{3}}
	receipt.Sign(n.Gateways[0].Key, n.Chain.ID, 0)
	proveBid := func(bidHashes []network.Hash) Inclusion {
		tree := NewBidTree(bidHashes)
		inclusion := Inclusion{Root: tree.ComputeRoot(7), Leaves: tree.Prove(receipt.BidHash)}
		inclusion.Root.Sign(n.Gateways[0].Key, n.Chain.ID, 0)
		return inclusion
	}
	bidHashes := []network.Hash{{3}, {1}, {2}}
	set, inclusion := ComputeBidSet(7, bidHashes), proveBid(bidHashes)
	require.EqualValues(t, sha256.Sum256(slices.Concat(bidHashes[0][:], bidHashes[1][:], bidHashes[2][:])), set.OrderHash)
	inclusion.Anchor = &Anchor{BidSet: set, Signatures: networktest.SignVotes(n.Registries, 4, set.ComputeAnchorDigest(n.Chain.ID))}
	inclusion.Schedule = NewScheduleRecords(n.Chain, n.GetEntry(7))
	incomplete := proveBid(bidHashes[1:])
	incomplete.Root.MayBeIncomplete = true
	incomplete.Root.Sign(n.Gateways[0].Key, n.Chain.ID, 0)
	n.CheckVectors("../testdata/vectors/anchor.json", map[string]any{
		"genesis": n.Genesis, "receipt": receipt, "bid_hashes": bidHashes, "signed_bid_set": SignBidSet(set, n.Gateways[0].Key, n.Chain.ID, 0),
		"inclusion": inclusion, "inclusion_without_the_bid": proveBid(bidHashes[1:]), "incomplete_inclusion": incomplete,
		"denials": networktest.SignVotes(n.Registries, 2, ComputeDenialDigest(n.Chain.ID, 7)),
	})
}
