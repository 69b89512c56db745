package proof

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// writeProofRange returns a proof file whose last round has a later signer if hasLaterSigner is set.
func (a *auction) writeProofRange(t testing.TB, first, last network.Round, hasLaterSigner bool) string {
	var proofs []*Proof
	for round := first; round <= last; round++ {
		proofs = append(proofs, newProof(a.Network, round))
	}
	if extended := proofs[len(proofs)-1]; hasLaterSigner {
		count := len(extended.Attestations)
		extended.LaterAttestations = a.GetEpoch(extended.Release.Epoch).Attest(extended.Release, count+1)[count:]
	}
	return string(writeProofs(t, a.Network, proofs))
}

func TestFileReplacesAnotherOnlyIfItShowsAllOfThatAndMore(t *testing.T) {
	a := newAuction(t, 3)
	anchored, unanchored := a.exportBids(t, a.bids, a.anchor), a.exportBids(t, a.bids, nil)
	proofs, allSigners := a.writeProofRange(t, 5, 7, false), a.writeProofRange(t, 5, 7, true)
	for name, test := range map[string]struct {
		saved, fresh string
		showsMore    bool
		conflict     string
	}{
		"the same export":             {saved: anchored, fresh: anchored},
		"other signers of the anchor": {saved: anchored, fresh: a.exportBids(t, a.bids, a.signAnchor(a.bids, 0, 1, 2, 3))},
		"other line endings":          {saved: "\ufeff" + strings.ReplaceAll(anchored, "\n", "\r\n"), fresh: anchored},
		"a late anchor":               {saved: unanchored, fresh: anchored, showsMore: true},
		"a lost anchor":               {saved: anchored, fresh: unanchored},
		"fewer bids":                  {saved: unanchored, fresh: a.exportBids(t, a.bids[:2], nil), conflict: "its 3 bids are not the 2"},
		"another order":               {saved: unanchored, fresh: a.exportBids(t, []*bid.Sealed{a.bids[1], a.bids[0], a.bids[2]}, nil), conflict: "its 3 bids"},
		"a truncated export":          {saved: anchored[:strings.LastIndex(anchored, "\n\"")], fresh: anchored, conflict: "was altered"},
		"no evidence":                 {saved: "text", fresh: anchored, conflict: "no valid evidence"},
		"the round's proof file":      {saved: unanchored, fresh: proofs, conflict: "one is a round export"},
		"more rounds":                 {saved: proofs, fresh: a.writeProofRange(t, 4, 8, false), showsMore: true},
		"a later first round":         {saved: proofs, fresh: a.writeProofRange(t, 6, 8, false), conflict: "it has round 5"},
		"an earlier last round":       {saved: proofs, fresh: a.writeProofRange(t, 5, 6, false), conflict: "it has round 7"},
		"more signers":                {saved: proofs, fresh: allSigners, showsMore: true},
		"fewer signers":               {saved: allSigners, fresh: proofs},
		"more rounds, fewer signers":  {saved: allSigners, fresh: a.writeProofRange(t, 5, 8, false), conflict: "signatures for round 7"},
		"two files in one":            {saved: proofs + anchored, fresh: a.writeProofRange(t, 5, 8, false), conflict: "no valid evidence"},
	} {
		showsMore, err := CompareFiles(t.Context(), a.Chain, strings.NewReader(test.saved), strings.NewReader(test.fresh))
		if test.conflict == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.conflict, name)
		}
		require.Equal(t, test.showsMore, showsMore, name)
	}
}

// FuzzCompleteExport checks that a pending file becomes the round's export or an error.
func FuzzCompleteExport(f *testing.F) {
	a := newAuction(f, 2)
	expected, fetched := a.exportBids(f, a.bids, a.anchor), *newProof(a.Network, auditedRound)
	fetched.Anchor = a.anchor
	intact := a.exportBids(f, a.bids, nil)
	f.Add(intact)
	f.Add(intact[:len(intact)-10])
	f.Fuzz(func(t *testing.T, pending string) {
		var completed strings.Builder
		if err := CompleteExport(a.Chain, &completed, strings.NewReader(pending), fetched); err != nil {
			require.NotEqual(t, intact, pending, err)
			return
		}
		showsMore, err := CompareFiles(t.Context(), a.Chain, strings.NewReader(completed.String()), strings.NewReader(expected))
		require.NoError(t, err)
		require.False(t, showsMore)
	})
}
