package proof

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var auditedBidCount = flag.Int("audited-bids", 20_000, "number of bids in BenchmarkAuditRound")

const auditedRound network.Round = 7

// auction is an anchored round of a network with five registry nodes. Bid i has the payload "price i".
type auction struct {
	*networktest.Network
	sealer *bid.Sealer
	bids   []*bid.Sealed
	anchor *Anchor
}

func newAuction(t testing.TB, bidCount int) *auction {
	a := &auction{Network: networktest.New(t, networktest.Options{Registries: 5}), bids: make([]*bid.Sealed, bidCount)}
	a.sealer = requireValue(bid.NewSealer(bid.NewTarget(a.Chain.ID, a.GetEntry(auditedRound).Epoch, auditedRound)))
	forEachRange(bidCount, 256, func(first, end int) {
		for index := first; index < end; index++ {
			a.bids[index] = a.sealBid(fmt.Sprint("price ", index))
		}
	})
	a.anchor = a.signAnchor(a.bids, 0, 1, 3, 4)
	return a
}

func (a *auction) sealBid(payload string) *bid.Sealed {
	return requireValue(a.sealer.Encapsulate(a.DeriveKey(payload)).Seal(bid.NewID(), []byte(payload)))
}

func listHashes(bids []*bid.Sealed) (hashes []network.Hash) {
	for _, sealed := range bids {
		hashes = append(hashes, sealed.ComputeHash())
	}
	return hashes
}

func (a *auction) signAnchor(bids []*bid.Sealed, signers ...uint16) *Anchor {
	anchor := &Anchor{BidSet: ComputeBidSet(auditedRound, listHashes(bids))}
	for _, index := range signers {
		signature := network.Sign(a.Registries[index].Key, anchor.ComputeAnchorDigest(a.Chain.ID))
		anchor.Signatures = append(anchor.Signatures, network.Vote{Index: index, Signature: signature})
	}
	return anchor
}

// exportBids returns an export whose gateway signs whatever bids it is given.
func (a *auction) exportBids(t testing.TB, bids []*bid.Sealed, anchor *Anchor) string {
	proof := *newProof(a.Network, auditedRound)
	proof.Anchor = anchor
	set, version := ComputeBidSet(auditedRound, listHashes(bids)), a.Chain.GetLatestRoster().Version
	root := set.GetRoot()
	root.Sign(a.Gateways[0].Key, a.Chain.ID, version)
	var output bytes.Buffer
	require.NoError(t, ExportRound(&output, RoundExport{
		Chain: a.Chain, Entry: a.GetEntry(auditedRound), Proof: proof,
		BidSet: SignBidSet(set, a.Gateways[0].Key, a.Chain.ID, version), Root: root,
		GetBid: func(index int) (*bid.Sealed, error) { return bids[index], nil },
	}))
	return output.String()
}

func (a *auction) auditText(t testing.TB, export string) (audit *Audit, results []bid.Result, err error) {
	audit, err = AuditRound(t.Context(), a.Genesis, strings.NewReader(export), func(audited AuditedBid) error {
		results = append(results, audited.Result)
		return nil
	})
	return audit, results, err
}

func (a *auction) signReceipt(sealed *bid.Sealed) *Receipt {
	receipt := NewReceipt(sealed)
	receipt.Sign(a.Gateways[0].Key, a.Chain.ID, a.Chain.GetLatestRoster().Version)
	return &receipt
}

func TestAuditRecomputesEveryPlaintext(t *testing.T) {
	a := newAuction(t, maxAuditBatchBids+1)
	a.ChangeRoster(3, a.Keypers, a.Registries, append([]networktest.Node{a.NewNode(network.RoleGateway, 9)}, a.Gateways[1:]...))
	wrongTarget := bid.NewTarget(a.Chain.ID, a.GetEntry(auditedRound).Epoch, auditedRound)
	wrongTarget.EpochHash[0]++
	a.sealer = requireValue(bid.NewSealer(wrongTarget))
	bids := append(a.bids, a.sealBid("wrongly sealed"))

	export := a.exportBids(t, bids, a.signAnchor(bids, 0, 1, 2, 3))
	audit, results, err := a.auditText(t, "\ufeff"+strings.ReplaceAll(export, "\n", "\r\n\r\n"))
	require.NoError(t, err)
	require.True(t, audit.Opening.Anchored)
	require.Len(t, results, len(bids))
	for index := range a.bids {
		require.Equal(t, bid.Result{Payload: fmt.Append(nil, "price ", index)}, results[index])
	}
	require.True(t, results[len(a.bids)].Invalid)
	require.True(t, requireValue(audit.CheckReceipt(a.signReceipt(bids[3]))))
	require.False(t, requireValue(audit.CheckReceipt(a.signReceipt(a.sealBid("dropped")))))

	audit, results, err = a.auditText(t, a.exportBids(t, nil, nil))
	require.NoError(t, err)
	require.Empty(t, results)
	require.False(t, audit.Opening.Anchored)
}

// All gateways and the registry nodes 3 and 4 lie, after the key is out.
func TestAuditRefusesEveryChangeOfAnAnchoredRound(t *testing.T) {
	a := newAuction(t, 3)
	honestHeader, _, _ := strings.Cut(a.exportBids(t, a.bids, a.anchor), "\n")
	for name, bids := range map[string][]*bid.Sealed{
		"added":     append(slices.Clone(a.bids), a.sealBid("price 4")),
		"dropped":   a.bids[:2],
		"reordered": {a.bids[1], a.bids[0], a.bids[2]},
		"replaced":  {a.bids[0], a.bids[1], a.sealBid("price 4")},
		"repeated":  {a.bids[0], a.bids[1], a.bids[1]},
	} {
		resigned := a.exportBids(t, bids, a.anchor)
		_, _, err := a.auditText(t, resigned)
		require.ErrorContains(t, err, "the anchor states", name)

		_, lines, _ := strings.Cut(resigned, "\n")
		_, _, err = a.auditText(t, honestHeader+"\n"+lines)
		require.ErrorContains(t, err, "the export was altered", name)

		_, _, err = a.auditText(t, a.exportBids(t, bids, a.signAnchor(bids, 2, 3, 4)))
		require.ErrorContains(t, err, "3 signatures, expected at least 4", name)
		_, _, err = a.auditText(t, a.exportBids(t, bids, a.signAnchor(bids, 2, 3, 4, 4)))
		require.ErrorContains(t, err, "signed twice", name)
		forged := a.signAnchor(bids, 3, 4)
		forged.Signatures = append(forged.Signatures, a.anchor.Signatures[:2]...)
		_, _, err = a.auditText(t, a.exportBids(t, bids, forged))
		require.ErrorContains(t, err, "invalid signature of registry-0", name)
	}
}

// Registry nodes countersign a bid set without seeing its bids.
func TestAuditRefusesABidThatTheGatewaysRepeatedBeforeTheAnchor(t *testing.T) {
	a := newAuction(t, 3)
	bids := append(slices.Clone(a.bids), a.bids[0])
	_, _, err := a.auditText(t, a.exportBids(t, bids, a.signAnchor(bids, 0, 1, 2, 3)))
	require.ErrorContains(t, err, a.bids[0].ComputeHash().String()+" more than once")
}

func TestAuditRefusesABidThatItsTraderDidNotSign(t *testing.T) {
	a := newAuction(t, 2)
	data := bytes.Clone(a.bids[1].Bytes())
	data[200]++
	a.bids[1] = requireValue(bid.Parse(data))
	_, _, err := a.auditText(t, a.exportBids(t, a.bids, a.signAnchor(a.bids, 0, 1, 2, 3)))
	require.ErrorContains(t, err, "bid at index 1")
	require.ErrorContains(t, err, "no valid signature")
}

func FuzzParseAnchor(f *testing.F) {
	f.Add(EncodeAnchor(newAuction(f, 1).anchor))
	f.Fuzz(func(t *testing.T, data []byte) {
		if anchor, err := ParseAnchor(data); err == nil {
			require.Equal(t, data, EncodeAnchor(anchor))
		}
	})
}

func BenchmarkAuditRound(b *testing.B) {
	a := newAuction(b, *auditedBidCount)
	export := a.exportBids(b, a.bids, a.anchor)
	for b.Loop() {
		_, err := AuditRound(b.Context(), a.Genesis, strings.NewReader(export), func(AuditedBid) error { return nil })
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N*len(a.bids))/b.Elapsed().Seconds(), "bids/s")
}

// BenchmarkBidSetAfterClose times what remains after the close of a round of a million bids.
func BenchmarkBidSetAfterClose(b *testing.B) {
	const lateCount = 2000
	hashes := makeBidHashes(1_000_000)
	for b.Loop() {
		b.StopTimer()
		var builder BidTreeBuilder
		builder.AddHashes(hashes[2*lateCount:])
		builder.AddHashes(hashes[lateCount : 2*lateCount])
		b.StartTimer()
		builder.AddHashes(hashes[:lateCount])
		builder.BuildTree().ComputeBidSet(auditedRound)
	}
}
