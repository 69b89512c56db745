package proof

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestInvalidReleaseIsNamed(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	releases := []network.Release{n.ComputeRelease(1), n.ComputeRelease(2), n.ComputeRelease(3)}
	if err := VerifyReleases(n.Chain, n.GetEntry(1), releases); err != nil {
		t.Fatal(err)
	}
	for cause, edit := range map[string]func(*network.Release){
		"round 2: key does not":       func(r *network.Release) { r.Key, r.Signature = r.Signature, r.Key },
		"round 2: signature does not": func(r *network.Release) { r.Signature = releases[0].Signature },
		"round 2: key: parse":         func(r *network.Release) { r.Key = network.G2{0xc0} },
		"round 2: signature: parse":   func(r *network.Release) { r.Signature = network.G2{0xc0} },
		"round 2 of epoch 2":          func(r *network.Release) { *r = n.GetEpoch(2).ComputeRelease(2) },
		"round 101 of epoch 1":        func(r *network.Release) { *r = n.GetEpoch(1).ComputeRelease(101) },
	} {
		changed := slices.Clone(releases)
		edit(&changed[1])
		for _, err := range []error{VerifyReleases(n.Chain, n.GetEntry(1), changed), VerifyRelease(n.Chain, n.GetEntry(1), &changed[1])} {
			if err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("error %v, expected %q", err, cause)
			}
		}
	}
}

func TestProofNeedsAThresholdOfDistinctAttestations(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	release := n.ComputeRelease(1)
	all, other := n.GetEpoch(1).Attest(release, 4), n.GetEpoch(1).Attest(n.ComputeRelease(2), 4)
	opening, err := (&Proof{Release: release, Attestations: all[1:], LaterAttestations: all[:1]}).Verify(n.Chain, n.GetEntry(1))
	if err != nil || opening.OpenedAt.Sub(opening.TriggerTime) != 12*time.Millisecond || !slices.Equal(opening.LaterSigners, []string{"keyper-0"}) {
		t.Fatalf("opening %+v, error %v", opening, err)
	}
	for name, lists := range map[string][2][]network.Attestation{
		"too few":                {all[:2], all[2:]},
		"too many":               {all, nil},
		"repeated":               {{all[0], all[1], all[0]}, nil},
		"repeated later":         {all[:3], all[:1]},
		"of another round":       {other[:3], nil},
		"later of another round": {all[:3], other[3:]},
		"beyond the committee":   {all[:3], {{Keyper: 4}}},
	} {
		proof := Proof{Release: release, Attestations: lists[0], LaterAttestations: lists[1]}
		if _, err := proof.Verify(n.Chain, n.GetEntry(1)); err == nil {
			t.Errorf("accepted attestations: %s", name)
		}
	}
}

func TestLyingMinorityCannotMoveOpenedAtOutsideHonestTimes(t *testing.T) {
	n := networktest.New(t, networktest.Options{Keypers: 7})
	for lie, expected := range map[uint64]time.Duration{0: 12 * time.Millisecond, math.MaxUint64: 14 * time.Millisecond} {
		proof := newProof(n, 1)
		for keyper := range network.KeyperIndex(2) {
			proof.Attestations[keyper] = network.Attest(n.Keypers[keyper].Key, keyper, n.Chain.ID, &proof.Release, lie)
		}
		if opening, err := proof.Verify(n.Chain, n.GetEntry(1)); err != nil || opening.OpenedAt.Sub(opening.TriggerTime) != expected {
			t.Errorf("lie %d: opening %+v, expected a delay of %s (error %v)", lie, opening, expected, err)
		}
	}
}
