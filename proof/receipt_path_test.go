package proof

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func signTestReceipts(n *networktest.Network, count int) []Receipt {
	receipts := make([]Receipt, count)
	for i := range receipts {
		receipts[i] = Receipt{Round: 7, Epoch: 1, Trader: network.Identity{9}, BidID: [16]byte{byte(i)}, BidHash: network.Hash{byte(i)}}
	}
	SignReceipts(receipts, n.Gateways[0].Key, n.Chain.ID, 0)
	return receipts
}

func TestReceiptsThatShareASignatureVerifyAloneAndNoChangedOneDoes(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	for _, count := range []int{1, 2, 5, 65} {
		var verifier ReceiptVerifier
		for _, receipt := range signTestReceipts(n, count) {
			saved, err := json.Marshal(receipt)
			require.NoError(t, err)
			parsed, err := ParseReceipt(saved)
			require.NoError(t, err)
			require.NoError(t, parsed.Verify(n.Chain))
			require.NoError(t, verifier.VerifyReceipt(n.Chain, &receipt))
			for name, change := range map[string]func(*Receipt){
				"bid hash":     func(r *Receipt) { r.BidHash[1]++ },
				"signature":    func(r *Receipt) { r.Signature[40]++ },
				"shorter path": func(r *Receipt) { r.Path = r.Path[min(32, len(r.Path)):] },
				"longer path":  func(r *Receipt) { r.Path += ReceiptPath(make([]byte, 32)) },
				"partial hash": func(r *Receipt) { r.Path += "x" },
			} {
				changed := receipt
				if change(&changed); changed != receipt {
					require.Error(t, verifier.VerifyReceipt(n.Chain, &changed), name)
				}
			}
		}
	}
}

func TestReceiptPathVectors(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	n.CheckVectors("../testdata/vectors/receipt_paths.json", map[string]any{"genesis": n.Genesis, "receipts": signTestReceipts(n, 5)})
}
