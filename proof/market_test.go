package proof

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The vectors' evidence belongs to the second market that is named "bonds".
func TestEvidenceBelongsToOneMarket(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	entry := n.GetEntry(7)
	former, other, gateway := n.NewNode(network.RoleGateway, 10), n.NewNode(network.RoleGateway, 11), n.NewNode(network.RoleGateway, 12)
	formerID, otherID := n.CreateMarket("bonds", former), n.CreateMarket("EUR-USD", other)
	n.RetireMarket("bonds")
	marketID := n.CreateMarket("bonds", gateway)
	version := n.Chain.GetLatestRoster().Version

	receipt := Receipt{Round: 7, Epoch: 1, Trader: network.GetIdentity(n.DeriveKey("trader")), BidHash: network.Hash{3}}
	receipt.Sign(gateway.Key, marketID, version)
	tree := NewBidTree([]network.Hash{{3}, {1}})
	set := tree.ComputeBidSet(7)
	signedSet := SignBidSet(set, gateway.Key, marketID, version)
	inclusion := Inclusion{Root: tree.ComputeRoot(7), Leaves: tree.Prove(receipt.BidHash), Schedule: NewScheduleRecords(n.Chain, entry)}
	inclusion.Root.Sign(gateway.Key, marketID, version)
	inclusion.Anchor = &Anchor{BidSet: set, Signatures: networktest.SignVotes(n.Registries, 3, set.ComputeAnchorDigest(marketID))}

	accepted := []string{"bonds", marketID.String()}
	refused := []string{"", "default", "EUR-USD", "Bonds", "unknown", formerID.String(), otherID.String()}
	for index, selector := range append(accepted, refused...) {
		chain := n.Chain.SelectMarket(selector)
		_, inclusionErr := inclusion.Verify(chain.Rewind(), 7, receipt.BidHash)
		for _, err := range []error{
			receipt.Verify(chain), signedSet.Verify(chain), inclusion.Root.Verify(chain), inclusion.Anchor.Verify(chain, entry), inclusionErr,
		} {
			require.Equal(t, index < len(accepted), err == nil, "market %q: %v", selector, err)
		}
	}

	// Another market's gateway cannot sign for this one.
	forged := receipt
	forged.Sign(other.Key, marketID, version)
	require.ErrorContains(t, forged.Verify(n.Chain.SelectMarket("bonds")), "is not a gateway")

	n.CheckVectors("../testdata/vectors/markets.json", map[string]any{
		"genesis": n.Genesis, "latest_roster_hash": n.Chain.GetLatestRoster().ComputeHash(),
		"market_id": marketID, "accepted_selectors": accepted, "refused_selectors": refused,
		"receipt": receipt, "receipt_of_another_markets_gateway": forged, "signed_bid_set": signedSet, "inclusion": inclusion,
	})
}
