package convert

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func FuzzReadAnchorsAndReceiptPaths(f *testing.F) {
	n := networktest.New(f, networktest.Options{})
	set := proof.ComputeBidSet(2, []network.Hash{{1}, {2}})
	anchor, entry := &proof.Anchor{BidSet: set}, n.GetEntry(set.Round)
	for index, registry := range n.Registries {
		signature := network.Sign(registry.Key, set.ComputeAnchorDigest(n.Chain.ID))
		anchor.Signatures = append(anchor.Signatures, network.Vote{Index: uint16(index), Signature: signature})
	}
	offer := proof.SignBidSet(set, n.Gateways[0].Key, n.Chain.ID, 0)
	receipts := []proof.Receipt{{Round: 2}, {Round: 3}, {Round: 4}}
	proof.SignReceipts(receipts, n.Gateways[0].Key, n.Chain.ID, 0)
	for _, message := range []proto.Message{EncodeAnchor(anchor), EncodeSignedBidSet(offer), EncodeReceipt(receipts[2])} {
		seed, err := proto.Marshal(message)
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var reader Reader
		if message := new(tuvalov1.Anchor); proto.Unmarshal(data, message) == nil {
			if parsed := reader.ReadAnchor(message); parsed.Verify(n.Chain, entry) == nil {
				require.Equal(t, set, parsed.BidSet)
			}
		}
		if message := new(tuvalov1.SignedBidSet); proto.Unmarshal(data, message) == nil {
			if parsed := reader.ReadSignedBidSet(message); parsed.Verify(n.Chain) == nil {
				require.Equal(t, offer, parsed)
			}
		}
		if message := new(tuvalov1.Receipt); proto.Unmarshal(data, message) == nil {
			if parsed := reader.ReadReceipt(message); parsed.Verify(n.Chain) == nil {
				require.Contains(t, receipts, parsed)
			}
		}
	})
}
