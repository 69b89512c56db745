package convert

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func buildInclusion(n *networktest.Network) proof.Inclusion {
	tree := proof.NewBidTree([]network.Hash{{1}, {3}, {5}})
	inclusion := proof.Inclusion{Root: tree.ComputeRoot(7), Leaves: tree.Prove(network.Hash{4})}
	inclusion.Root.Sign(n.Gateways[0].Key, n.Chain.ID, 0)
	return inclusion
}

func TestProofTypesSurviveConversion(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	release := n.ComputeRelease(1)
	attestations := n.GetEpoch(1).Attest(release, 4)
	value := proof.Proof{Release: release, Attestations: attestations[:3], LaterAttestations: attestations[3:]}
	receipt := proof.Receipt{Round: 1, Epoch: 2, Trader: network.Identity{3}, BidID: bid.ID{4}, BidHash: network.Hash{5}}
	receipt.Sign(n.Gateways[0].Key, n.Chain.ID, 6)
	inclusion := buildInclusion(n)

	var reader Reader
	actual := []any{reader.ReadProof(EncodeProof(value)), reader.ReadReceipt(EncodeReceipt(receipt)), reader.ReadInclusion(EncodeInclusion(inclusion))}
	if expected := []any{value, receipt, inclusion}; reader.Err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, expected %+v (error %v)", actual, expected, reader.Err)
	}
	if reader.ReadReceipt(nil); reader.Err == nil {
		t.Error("accepted a missing receipt")
	}
}

func FuzzReadInclusion(f *testing.F) {
	n := networktest.New(f, networktest.Options{})
	seed, err := proto.Marshal(EncodeInclusion(buildInclusion(n)))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed, byte(4))
	f.Fuzz(func(t *testing.T, data []byte, first byte) {
		var message tuvalov1.GetInclusionResponse
		if proto.Unmarshal(data, &message) != nil {
			return
		}
		inclusion := new(Reader).ReadInclusion(&message)
		if included, err := inclusion.Verify(n.Chain, 7, network.Hash{first}); proof.AssumeSortedLeaves(err) == nil && included != (first == 1 || first == 3 || first == 5) {
			t.Fatalf("hash %d: included = %t", first, included)
		}
	})
}
