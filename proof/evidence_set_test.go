package proof

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (a *auction) requireContradiction(t *testing.T, expected, first, second string) {
	t.Helper()
	require.ErrorContains(t, a.verifyTogether(t, first, second), expected)
	require.ErrorContains(t, a.verifyTogether(t, second, first), expected)
}

// saveInclusion returns a gateway's unanchored statement about bidHash.
func (a *auction) saveInclusion(root BidRoot, bidHash network.Hash, leaves ...Leaf) string {
	root.Sign(a.Gateways[0].Key, a.Chain.ID, 0)
	return encodeJSON(Inclusion{BidHash: bidHash, Root: root, Leaves: leaves})
}

func hashLeaf(bidHash network.Hash) network.Hash { return network.Hash(tlog.RecordHash(bidHash[:])) }

func hashNode(left, right network.Hash) network.Hash {
	return network.Hash(tlog.NodeHash(tlog.Hash(left), tlog.Hash(right)))
}

func TestEmptyRoundHasOnlyTheEmptyRoot(t *testing.T) {
	a := newAuction(t, 1)
	_, err := a.verifyText(t, a.saveInclusion(BidRoot{Round: auditedRound, Root: a.anchor.Root}, a.bids[0].ComputeHash()))
	require.ErrorContains(t, err, "has 0 bids")
	_, err = a.verifyText(t, a.saveInclusion(NewBidTree(nil).ComputeRoot(auditedRound), a.bids[0].ComputeHash()))
	require.NoError(t, err)
}

func TestFilesMustAgreeOnTheBidCount(t *testing.T) {
	a := newAuction(t, 3)
	// The first leaf has the same path in trees of 3 and 4 leaves.
	tree := NewBidTree(listHashes(a.bids))
	root := tree.ComputeRoot(auditedRound)
	root.BidCount++
	a.requireContradiction(t, "bids", a.saveInclusion(root, network.Hash{31: 1}, tree.Prove(network.Hash{31: 1})...), a.saveProofFile(t, auditedRound))
}

// proveBothInUnsortedTree returns the root of the leaves {2} and {1}, and the leaves that prove {1} present and absent.
func proveBothInUnsortedTree() (root BidRoot, present, absent Leaf) {
	left, right := hashLeaf(network.Hash{2}), hashLeaf(network.Hash{1})
	return BidRoot{Round: auditedRound, BidCount: 2, Root: hashNode(left, right)},
		Leaf{Index: 1, BidHash: network.Hash{1}, Path: []network.Hash{left}}, Leaf{BidHash: network.Hash{2}, Path: []network.Hash{right}}
}

func TestBidIsNotBothPresentAndAbsent(t *testing.T) {
	a := newAuction(t, 1)
	root, present, absent := proveBothInUnsortedTree()
	a.requireContradiction(t, "both holds and lacks", a.saveInclusion(root, network.Hash{1}, present), a.saveInclusion(root, network.Hash{1}, absent))
}

func TestReceiptContradictsEvidenceThatLacksItsBid(t *testing.T) {
	a := newAuction(t, 3)
	a.ChangeRoster(4, a.Keypers, a.Registries, a.Gateways)
	receipt, absence := encodeJSON(a.signReceipt(a.bids[0])), a.saveCheck(a.bids[1:], nil, false)
	a.requireContradiction(t, "lacks the acknowledged bid", receipt, a.exportBids(t, a.bids[1:], nil))
	a.requireContradiction(t, "lacks the acknowledged bid", receipt, absence)
	require.NoError(t, a.verifyTogether(t, absence, a.exportBids(t, a.bids[1:], nil)), "the evidence of the missing bid")
	require.NoError(t, a.verifyTogether(t, a.exportBids(t, a.bids, nil), receipt))
}

func TestProofFileOfACreatedMarketVerifies(t *testing.T) {
	a := newAuction(t, 1)
	entry, proof := a.GetEntry(auditedRound), newProof(a.Network, auditedRound)
	a.CreateMarket("bonds", a.NewNode(network.RoleGateway, 10))
	a.RetireMarket("bonds")
	marketID := a.CreateMarket("bonds", a.NewNode(network.RoleGateway, 11))
	proof.Anchor = &Anchor{BidSet: a.anchor.BidSet}
	for index, node := range a.Registries {
		proof.Anchor.Signatures = append(proof.Anchor.Signatures, network.Vote{Index: uint16(index), Signature: network.Sign(node.Key, proof.Anchor.ComputeAnchorDigest(marketID))})
	}
	verifyFile := func(writerChain, readerChain *network.Chain) error {
		var file bytes.Buffer
		writer := requireValue(NewWriter(&file, a.Chain.ID, auditedRound, auditedRound))
		require.NoError(t, errors.Join(writer.Add(writerChain, entry, proof), writer.Close()))
		return VerifyEvidence(t.Context(), readerChain, &file, func(finding Finding) error {
			require.True(t, finding.Anchored)
			return nil
		})
	}
	market := a.Chain.SelectMarket("bonds")
	require.NoError(t, verifyFile(market, network.NewChain(a.Genesis).SelectMarketID(marketID)))
	require.NoError(t, verifyFile(a.Chain, market), "an earlier version's file lacks the market's rosters")
}

func TestNoFileDecidesWhichMarketANameMeans(t *testing.T) {
	a := newAuction(t, 1)
	entry := a.GetEntry(auditedRound)
	var texts []string
	for index := range 2 {
		gateway := a.NewNode(network.RoleGateway, 10+index)
		marketID, round := a.CreateMarket("bonds", gateway), auditedRound+network.Round(index)
		inclusion := Inclusion{BidHash: network.Hash{1}, Root: NewBidTree(nil).ComputeRoot(round), Schedule: NewScheduleRecords(a.Chain, entry)}
		inclusion.Root.Sign(gateway.Key, marketID, a.Chain.GetLatestRoster().Version)
		texts = append(texts, encodeJSON(inclusion))
		a.RetireMarket("bonds")
	}
	verify := func(chain *network.Chain, text string) error {
		return VerifyEvidence(t.Context(), chain, strings.NewReader(text), func(Finding) error { return nil })
	}
	former, newest := texts[0], texts[1]
	require.ErrorIs(t, verify(network.NewChain(a.Genesis).SelectMarket("bonds"), former), network.ErrUnknownMarket)
	for _, chain := range []*network.Chain{a.Chain.SelectMarket("bonds"), a.Chain.SelectMarket("bonds").Rewind()} {
		require.Error(t, verify(chain, former))
		require.NoError(t, verify(chain, newest))
	}
	outdated := requireValue(network.NewChain(a.Genesis).Extend(a.Chain.GetChangesAfter(0)[0])).SelectMarket("bonds")
	require.NoError(t, verify(outdated, former))
	require.Error(t, verify(outdated, newest))
}

func TestAbsenceNeedsAllLeavesInSomeFile(t *testing.T) {
	a := newAuction(t, 1)
	tree := NewBidTree([]network.Hash{{2}, {4}, {6}})
	absence := Inclusion{BidHash: network.Hash{3}, Root: tree.ComputeRoot(auditedRound), Leaves: tree.Prove(network.Hash{3})}
	absence.Root.Sign(a.Gateways[0].Key, a.Chain.ID, 0)
	partial := encodeJSON(absence)
	require.ErrorContains(t, a.verifyTogether(t, partial), "sorted")
	_, err := absence.Verify(a.Chain, auditedRound, absence.BidHash)
	require.ErrorContains(t, err, "sorted")
	_, err = (&BidEvidence{Inclusion: &absence}).Verify(a.Chain)
	require.ErrorContains(t, err, "sorted")
	require.ErrorContains(t, a.verifyTogether(t, `{"included":true,`+partial[1:]), `field "included"`)

	absence.BidHash, absence.Leaves, absence.BidHashes = network.Hash{5}, tree.Prove(network.Hash{5}), tree.ListHashes(0, 3)
	require.NoError(t, a.verifyTogether(t, partial, encodeJSON(absence)))
	require.NoError(t, a.verifyTogether(t, encodeJSON(absence), partial))
}

func TestResponseForAMarkedRoundVerifies(t *testing.T) {
	a := newAuction(t, 1)
	findings, err := a.verifyText(t, fmt.Sprintf(`{"verdicts":[{"receipt":%s}],"incompleteRounds":["7"]}`, encodeJSON(a.signReceipt(a.bids[0]))))
	require.NoError(t, err)
	require.Equal(t, []string{"incomplete_rounds"}, findings[0].Unsigned)
}

func TestReceiptsAfterATornLineAreVerified(t *testing.T) {
	a := newAuction(t, 1)
	receipt := encodeJSON(a.signReceipt(a.bids[0]))
	for size := 1; size < len(receipt); size += 7 {
		findings, err := a.verifyText(t, strings.Join([]string{receipt, receipt[:size], receipt, receipt, ""}, "\n"))
		require.ErrorContains(t, err, "object 2: parse")
		require.Len(t, findings, 3, receipt[:size])
	}
}

func TestProofOfAMarkedRoundStatesItsMarkAndLostAnchor(t *testing.T) {
	a := newAuction(t, 2)
	root := NewBidTree(nil).ComputeRoot(auditedRound)
	unmarked := root
	unmarked.Sign(a.Gateways[0].Key, a.Chain.ID, 0)
	root.MayBeIncomplete = true
	forged := root
	root.Sign(a.Gateways[0].Key, a.Chain.ID, 0)
	verify := func(root *BidRoot, anchor, lostAnchor *Anchor) (*Opening, error) {
		proof := newProof(a.Network, auditedRound)
		proof.IncompleteRoot, proof.Anchor, proof.LostAnchor = root, anchor, lostAnchor
		return proof.Verify(a.Chain, a.GetEntry(auditedRound))
	}
	opening := requireValue(verify(&root, nil, a.anchor))
	require.Equal(t, []any{false, true, a.anchor}, []any{opening.Anchored, opening.MayBeIncomplete, opening.LostAnchor})
	for _, refused := range []*BidRoot{nil, &unmarked, &forged} {
		_, err := verify(refused, nil, a.anchor)
		require.Error(t, err)
	}
	_, err := verify(&root, a.anchor, nil)
	require.ErrorContains(t, err, "the anchor states other bids")
}

// saveRoundResponse returns a response with fields, and with the schedule records of auditedRound.
func (a *auction) saveRoundResponse(fields map[string]any) string {
	entry := a.GetEntry(auditedRound)
	fields["schedule"] = savedSchedule{a.Chain.GetChangesAfter(0), []savedEntry{{entry.Assignment, entry.Epoch.EndorsedEpoch}}}
	return encodeJSON(fields)
}

func (a *auction) saveProofsResponse(anchor *Anchor) string {
	proof := newProof(a.Network, auditedRound)
	proof.Anchor = anchor
	return a.saveRoundResponse(map[string]any{"proofs": []*Proof{proof}})
}

func TestGetProofsResponseVerifies(t *testing.T) {
	a := newAuction(t, 3)
	a.ChangeRoster(3, a.Keypers, a.Registries, append([]networktest.Node{a.NewNode(network.RoleGateway, 9)}, a.Gateways[1:]...))
	findings, err := a.verifyText(t, a.saveProofsResponse(a.anchor))
	require.NoError(t, err)
	require.Equal(t, []any{FindingProof, true, a.anchor.Root}, []any{findings[0].Kind, findings[0].Anchored, findings[0].BidRoot})
	_, err = ParseReceipt([]byte(a.saveProofsResponse(a.anchor)))
	require.ErrorContains(t, err, "expected a receipt")
}

func TestFalseResponseAboutARoundIsRefused(t *testing.T) {
	a := newAuction(t, 3)
	release, forged, entry := a.ComputeRelease(auditedRound), newProof(a.Network, auditedRound), a.GetEntry(auditedRound)
	forged.Attestations[0].HeldAtMillis++
	wrongKey, unsigned := release, entry.Assignment
	wrongKey.Key = a.ComputeRelease(auditedRound + 1).Key
	unsigned.LastRound++
	assignment := encodeJSON(savedEntry{entry.Assignment, entry.Epoch.EndorsedEpoch})
	for expected, text := range map[string]string{
		"key does not verify":   a.saveRoundResponse(map[string]any{"release": wrongKey}),
		"invalid attestation":   a.saveRoundResponse(map[string]any{"proofs": []*Proof{forged}}),
		"proof 1 is null":       a.saveRoundResponse(map[string]any{"proofs": []*Proof{nil}}),
		"unknown field":         a.saveRoundResponse(map[string]any{"proofs": []*Proof{newProof(a.Network, auditedRound)}, "anchored": true}),
		"contradicts":           a.saveProofsResponse(a.anchor) + a.saveCheck(a.bids[1:], nil, false),
		"trigger_time":          assignment + encodeJSON(savedRelease{release, "2020-01-01T00:00:00Z"}),
		"assignment":            encodeJSON(savedEntry{unsigned, entry.Epoch.EndorsedEpoch}) + encodeJSON(release),
		"GetAssignment":         encodeJSON(map[string]any{"proofs": []*Proof{newProof(a.Network, auditedRound)}}),
		"expected a proof file": assignment,
	} {
		_, err := a.verifyText(t, text)
		require.ErrorContains(t, err, expected)
	}
}
