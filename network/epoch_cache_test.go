package network_test

import (
	"slices"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestAssignmentsShareOnlyAnIdenticalEpoch(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	chain, endorsed := network.NewChain(fixture.Genesis), fixture.GetEpoch(1).Verified.EndorsedEpoch
	first, err := chain.VerifyEpoch(endorsed)
	if second, _ := chain.VerifyEpoch(endorsed); err != nil || second != first {
		t.Fatalf("the epoch was verified twice, error %v", err)
	}
	endorsed.Endorsements = slices.Clone(endorsed.Endorsements)
	endorsed.Endorsements[0].Signature[0] ^= 1
	if _, err := chain.VerifyEpoch(endorsed); err == nil {
		t.Fatal("a known record was accepted with an invalid endorsement")
	}
}
