package proof

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func encodeJSON(value any) string { return string(requireValue(json.Marshal(value))) }

func (a *auction) verifyText(t testing.TB, text string) (findings []Finding, err error) {
	err = VerifyEvidence(t.Context(), network.NewChain(a.Genesis), strings.NewReader(text), func(finding Finding) error {
		findings = append(findings, finding)
		return nil
	})
	return findings, err
}

// proveFirstBid returns the answer about the first bid of a gateway that claims that the round has bids.
func (a *auction) proveFirstBid(bids []*bid.Sealed, anchor *Anchor) *Inclusion {
	tree := NewBidTree(listHashes(bids))
	inclusion := &Inclusion{
		Root: tree.ComputeRoot(auditedRound), Leaves: tree.Prove(a.bids[0].ComputeHash()),
		Anchor: anchor, Schedule: NewScheduleRecords(a.Chain, a.GetEntry(auditedRound)),
	}
	inclusion.Root.Sign(a.Gateways[0].Key, a.Chain.ID, a.Chain.GetLatestRoster().Version)
	return inclusion
}

// saveCheck returns the output of "bid check" with the result of proveFirstBid.
func (a *auction) saveCheck(bids []*bid.Sealed, anchor *Anchor, included bool) string {
	return encodeJSON(map[string]any{
		"included": included, "anchored": anchor != nil, "receipt": a.signReceipt(a.bids[0]), "inclusion": a.proveFirstBid(bids, anchor),
	})
}

func (a *auction) saveProofFile(t testing.TB, round network.Round) string {
	var output bytes.Buffer
	proof, writer := newProof(a.Network, round), requireValue(NewWriter(&output, a.Chain.ID, round, round))
	proof.Anchor = a.anchor
	require.NoError(t, writer.Add(a.Chain, a.GetEntry(round), proof))
	require.NoError(t, writer.Close())
	return output.String()
}

func TestAnchoredEvidenceVerifiesFromTheGenesisAfterARosterChange(t *testing.T) {
	a := newAuction(t, 3)
	a.ChangeRoster(3, a.Keypers, append(a.Registries[1:], a.NewNode(network.RoleRegistry, 9)),
		append([]networktest.Node{a.NewNode(network.RoleGateway, 9)}, a.Gateways[1:]...))
	for kind, text := range map[FindingKind]string{
		FindingProof:     a.saveProofFile(t, auditedRound),
		FindingExport:    a.exportBids(t, a.bids, a.anchor),
		FindingInclusion: a.saveCheck(a.bids, a.anchor, true),
	} {
		findings, err := a.verifyText(t, "\ufeff\r\n"+text)
		require.NoError(t, err, kind)
		require.Len(t, findings, 1)
		require.Equal(t, []any{kind, true, a.anchor.Root}, []any{findings[0].Kind, findings[0].Anchored, findings[0].BidRoot})
	}
	_, err := a.verifyText(t, encodeJSON(a.signReceipt(a.bids[0])))
	require.ErrorIs(t, err, network.ErrUnknownRoster)
}

func TestFalseEvidenceIsRefused(t *testing.T) {
	a := newAuction(t, 3)
	for expected, text := range map[string]string{
		"but the anchor states 3":   a.saveCheck(a.bids[1:], a.anchor, false),
		"expected at least 4":       a.saveCheck(a.bids[1:], a.signAnchor(a.bids[1:], 2, 3, 4), false),
		`field "included" is false`: a.saveCheck(a.bids, a.anchor, false),
		`field "anchored" is true`:  strings.Replace(a.saveCheck(a.bids, nil, true), `"anchored":false`, `"anchored":true`, 1),
		"the anchor is for round 7": a.saveProofFile(t, auditedRound+1),
		"invalid signature":         strings.Replace(encodeJSON(a.signReceipt(a.bids[0])), `"round":7`, `"round":8`, 1),
		"two spellings":             `{"bid_id":"","bidId":""}`,
		"expected a proof file":     `{"verdicts":[{"refusal":{}}]}`,
		"expected a JSON object":    `[]`,
	} {
		_, err := a.verifyText(t, text)
		require.ErrorContains(t, err, expected)
	}
}

func TestInclusionWithoutABidHashIsNotAttributedToANeighbour(t *testing.T) {
	a := newAuction(t, 3)
	tree := NewBidTree(listHashes(a.bids))
	absence := Inclusion{Root: tree.ComputeRoot(auditedRound), Leaves: tree.Prove(network.Hash{})}
	absence.Root.Sign(a.Gateways[0].Key, a.Chain.ID, 0)
	_, err := a.verifyText(t, encodeJSON(absence))
	require.ErrorContains(t, err, `add the field "bid_hash"`)

	findings, err := a.verifyText(t, `{"included":true,`+encodeJSON(absence)[1:])
	require.NoError(t, err)
	require.Equal(t, absence.Leaves[0].BidHash, findings[0].BidHash)
}

func TestVerifyFileNamesAnotherKindOfFile(t *testing.T) {
	a := newAuction(t, 1)
	for expected, text := range map[string]string{
		"found a round export": a.exportBids(t, a.bids, a.anchor),
		"found a network file": encodeJSON(a.Genesis),
	} {
		_, err := VerifyFile(t.Context(), a.Genesis, strings.NewReader(text), nil)
		require.ErrorContains(t, err, expected)
	}
}

func listReceiptForms(receipt *Receipt) []string {
	encode := base64.StdEncoding.EncodeToString
	goForm := encodeJSON(receipt)
	httpForm := fmt.Sprintf(`{"round":"7","epoch":"1","trader":%q,"bidId":%q,"bidHash":%q,"gateway":%q,"signature":%q}`,
		encode(receipt.Trader[:]), encode(receipt.BidID[:]), encode(receipt.BidHash[:]), encode(receipt.Gateway[:]), encode(receipt.Signature[:]))
	return []string{
		goForm, `{"trigger_time":"2026-01-01T00:00:06Z",` + goForm[1:],
		strings.NewReplacer("_id", "Id", "_hash", "Hash", "_version", "Version").Replace(goForm),
		httpForm, `{"verdicts":[{"refusal":{}},{"receipt":` + httpForm + `}]}`, `{"closedRound":"3","receipt":` + httpForm + `}`,
	}
}

func TestEveryReceiptFormIsRead(t *testing.T) {
	a := newAuction(t, 1)
	receipt := a.signReceipt(a.bids[0])
	for _, text := range append(listReceiptForms(receipt), a.saveCheck(a.bids, a.anchor, true)) {
		parsed, err := ParseReceipt([]byte(text))
		require.NoError(t, err, text)
		findings, err := a.verifyText(t, text)
		require.NoError(t, err, text)
		require.Equal(t, parsed, findings[0].Receipt)
		parsed.TriggerTime = ""
		require.Equal(t, receipt, parsed)
	}
}

func FuzzVerifyEvidence(f *testing.F) {
	a := newAuction(f, 2)
	for _, text := range append(listReceiptForms(a.signReceipt(a.bids[0])), a.saveCheck(a.bids, a.anchor, true), a.exportBids(f, a.bids, a.anchor)) {
		f.Add(text)
	}
	f.Add(a.saveProofsResponse(a.anchor))
	f.Add(a.saveRoundResponse(map[string]any{"release": a.ComputeRelease(auditedRound)}))
	f.Fuzz(func(t *testing.T, text string) {
		findings, err := a.verifyText(t, text)
		if err == nil {
			require.Equal(t, auditedRound, findings[0].Round)
			require.True(t, findings[0].BidCount == nil || *findings[0].BidCount == 2)
		}
	})
}
