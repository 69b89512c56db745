package proof

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// keepFirstBid returns all that the trader of the first bid can keep.
func (a *auction) keepFirstBid() BidEvidence {
	return BidEvidence{
		Inclusion: a.proveFirstBid(a.bids, a.anchor), Receipt: a.signReceipt(a.bids[0]),
		Sealed: a.bids[0].Bytes(), Release: new(a.ComputeRelease(auditedRound)),
	}
}

func TestKeptBidOpensAsInTheAudit(t *testing.T) {
	a := newAuction(t, 3)
	findings, err := a.verifyText(t, encodeJSON(a.keepFirstBid()))
	require.NoError(t, err)
	require.Equal(t, []any{BidOK, "price 0", true}, []any{findings[0].Status, string(*findings[0].Payload), findings[0].Anchored})

	substituted := a.keepFirstBid()
	substituted.Sealed = a.bids[1].Bytes()
	_, err = substituted.Verify(a.Chain)
	require.ErrorContains(t, err, "does not describe bid")

	target := bid.NewTarget(a.Chain.ID, a.GetEntry(auditedRound).Epoch, auditedRound)
	target.EpochHash = network.Hash{}
	a.sealer = requireValue(bid.NewSealer(target))
	a.bids[0], a.anchor = a.sealBid("price 0"), nil
	findings, err = a.verifyText(t, encodeJSON(a.keepFirstBid()))
	require.NoError(t, err)
	require.Equal(t, []any{BidInvalid, ""}, []any{findings[0].Status, string(*findings[0].Payload)})
}

func TestJSONLinesAreVerifiedToTheirEnd(t *testing.T) {
	a := newAuction(t, 2)
	first, second := encodeJSON(a.signReceipt(a.bids[0])), encodeJSON(a.signReceipt(a.bids[1]))
	const failure = `{"line":2,"error":"1250","reason":"too_late"}`
	findings, err := a.verifyText(t, "\ufeff"+first+"\r\n"+failure+"\r\n\r\n"+second+"\r\n")
	require.NoError(t, err)
	require.Len(t, findings, 2)

	for expected, lines := range map[string][]string{
		"object 3: receipt for bid": {first, failure, strings.Replace(second, `"epoch":1`, `"epoch":2`, 1)},
		"unexpected EOF":            {first, second[:100]},
		"invalid character '}'":     {first, "}", second},
		"expected a proof file":     {failure},
		"contradicts an earlier":    {a.saveCheck(a.bids, a.anchor, true), a.saveCheck(a.bids[1:], nil, false)},
	} {
		_, err := a.verifyText(t, strings.Join(lines, "\n"))
		require.ErrorContains(t, err, expected)
	}
}

func (a *auction) verifyTogether(t *testing.T, texts ...string) error {
	set := NewEvidenceSet(a.Chain.Rewind(), len(texts), func(string, Finding) error { return nil })
	for _, text := range texts {
		if err := set.AddFile(t.Context(), "file", strings.NewReader(text)); err != nil {
			return err
		}
	}
	return set.Finish()
}

func TestReceiptVerifiesWithTheRostersOfAnotherFileInEitherOrder(t *testing.T) {
	a := newAuction(t, 2)
	a.ChangeRoster(4, a.Keypers, a.Registries, a.Gateways)
	receipt := encodeJSON(a.signReceipt(a.bids[0]))
	require.ErrorIs(t, a.verifyTogether(t, receipt, receipt), network.ErrUnknownRoster)
	for _, other := range []string{a.saveCheck(a.bids, a.anchor, true), a.exportBids(t, a.bids, a.anchor)} {
		require.NoError(t, a.verifyTogether(t, receipt, other))
		require.NoError(t, a.verifyTogether(t, other, receipt))
		require.ErrorContains(t, a.verifyTogether(t, strings.Replace(receipt, `"epoch":1`, `"epoch":2`, 1), other), "invalid signature")
	}
}

func TestExportInAnotherOrderContradictsTheAnchorOfAnotherFile(t *testing.T) {
	a := newAuction(t, 2)
	reversed := slices.Clone(a.bids)
	slices.Reverse(reversed)
	unanchored := a.saveCheck(a.bids, nil, true)
	err := a.verifyTogether(t, a.saveCheck(a.bids, a.anchor, true), unanchored, a.exportBids(t, reversed, nil))
	require.ErrorContains(t, err, "different orders")
}
