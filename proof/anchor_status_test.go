package proof_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestSavedEvidenceIsUnanchoredOnlyWithEnoughDenialsOfItsRound(t *testing.T) {
	const round = 7
	n := networktest.New(t, networktest.Options{Registries: 5})
	signDenials := func(count int, marketID network.Hash, round network.Round) proof.Denials {
		return networktest.SignVotes(n.Registries, count, proof.ComputeDenialDigest(marketID, round))
	}
	valid, schedule := signDenials(2, n.Chain.ID, round), proof.NewScheduleRecords(n.Chain, n.GetEntry(round))
	for name, test := range map[string]struct {
		denials       proof.Denials
		schedule      *proof.ScheduleRecords
		claim         any
		expected      proof.AnchorStatus
		expectedError string
	}{
		"no denials":                    {nil, schedule, nil, proof.Undecided, ""},
		"two denials":                   {valid, schedule, "unanchored", proof.Unanchored, ""},
		"one denial":                    {valid[:1], schedule, nil, "", "1 signatures, expected at least 2"},
		"another round":                 {signDenials(2, n.Chain.ID, round+1), schedule, nil, "", "invalid signature"},
		"another market":                {signDenials(2, network.Hash{1}, round), schedule, nil, "", "invalid signature"},
		"a claim without denials":       {nil, schedule, "unanchored", "", `"anchor_status" is unanchored, but the signed data shows undecided`},
		"a claim without an anchor":     {valid, schedule, "anchored", "", `"anchor_status" is anchored`},
		"a response without a schedule": {valid, nil, "ROUND_ANCHOR_STATUS_UNANCHORED", proof.Undecided, ""},
		"a response with one denial":    {valid[:1], nil, "ROUND_ANCHOR_STATUS_UNANCHORED", "", "1 signatures, expected at least 2"},
	} {
		inclusion := proof.Inclusion{BidHash: network.Hash{1}, Root: proof.ComputeBidSet(round, nil).GetRoot(), Denials: test.denials, Schedule: test.schedule}
		inclusion.Root.Sign(n.Gateways[0].Key, n.Chain.ID, 0)
		saved, err := json.Marshal(struct {
			proof.Inclusion
			Claim any `json:"anchorStatus,omitempty"`
		}{inclusion, test.claim})
		require.NoError(t, err)
		var actual proof.AnchorStatus
		err = proof.VerifyEvidence(t.Context(), n.Chain, bytes.NewReader(saved), func(finding proof.Finding) error {
			actual = finding.AnchorStatus
			return nil
		})
		if require.Equal(t, test.expected, actual, "%s: %v", name, err); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}
