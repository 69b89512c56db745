package network_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func proposeChange(n *networktest.Network, keyperCount int, exchange bool, edit func(*network.Roster)) network.RosterChange {
	next := n.Genesis.Roster
	next.Version, next.Previous = 1, next.ComputeHash()
	next.Keypers, next.Registries, next.Gateways = slices.Clone(next.Keypers), slices.Clone(next.Registries), slices.Clone(next.Gateways)
	edit(&next)
	message := network.ComputeApprovalDigest(n.Chain.ID, &next)
	change := network.RosterChange{Roster: next, Approvals: networktest.SignVotes(n.Keypers, keyperCount, message)}
	if exchange {
		change.ExchangeApproval = network.Sign(n.ExchangeKey, message)
	}
	return change
}

func TestRequiredApprovals(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	replaceKeyper := func(r *network.Roster) { r.Keypers[0] = n.NewNode(network.RoleKeyper, 9).Member }
	replaceGateway := func(r *network.Roster) { r.Gateways[0] = n.NewNode(network.RoleGateway, 9).Member }
	for name, test := range map[string]struct {
		edit              func(*network.Roster)
		keypers, exchange bool
	}{
		"nothing":            {func(*network.Roster) {}, true, false},
		"keyper":             {replaceKeyper, true, false},
		"registry":           {func(r *network.Roster) { r.Registries[0] = n.NewNode(network.RoleRegistry, 9).Member }, true, false},
		"gateway":            {replaceGateway, false, true},
		"gateway, keyper":    {func(r *network.Roster) { replaceGateway(r); replaceKeyper(r) }, true, true},
		"gateway, threshold": {func(r *network.Roster) { replaceGateway(r); r.Threshold++ }, true, true},
	} {
		for _, keyperCount := range []int{0, 2, 3} {
			for _, exchange := range []bool{false, true} {
				_, err := n.Chain.Extend(proposeChange(n, keyperCount, exchange, test.edit))
				if expected := (keyperCount == 3 || !test.keypers) && (exchange || !test.exchange); (err == nil) != expected {
					t.Errorf("%s with %d keypers, exchange = %t: error %v", name, keyperCount, exchange, err)
				}
			}
		}
	}
	if n.Chain.GetLatestRoster().Version != 0 || len(n.Chain.GetChangesAfter(math.MaxUint64)) != 0 {
		t.Error("Extend modified its receiver")
	}
}

func TestInvalidRosterChangesAreRefused(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	for cause, edit := range map[string]func(*network.Roster){
		"version 2 does not follow": func(r *network.Roster) { r.Version++ },
		"version 1 does not follow": func(r *network.Roster) { r.Previous[0]++ },
		"threshold is 1":            func(r *network.Roster) { r.Threshold = 1 },
		"removes 2 voting registry": func(r *network.Roster) { r.Registries = r.Registries[:1] },
		"removes 2 voting gateway":  func(r *network.Roster) { r.Gateways[0].NonVoting, r.Gateways[1].NonVoting = true, true },
	} {
		_, err := n.Chain.Extend(proposeChange(n, 3, true, edit))
		requireError(t, err, cause)
	}
	for cause, edit := range map[string]func(*network.RosterChange){
		"signed twice":                  func(c *network.RosterChange) { c.Approvals[1] = c.Approvals[0] },
		"signer index 4":                func(c *network.RosterChange) { c.Approvals[1].Index = 4 },
		"invalid signature of keyper-3": func(c *network.RosterChange) { c.Approvals[1].Index = 3 },
		"invalid signature of keyper-0": func(c *network.RosterChange) { c.Roster.Threshold++ },
	} {
		change := proposeChange(n, 3, false, func(*network.Roster) {})
		edit(&change)
		_, err := n.Chain.Extend(change)
		requireError(t, err, cause)
	}
}

func TestInvalidEpochsAreRefused(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	for cause, edit := range map[string]func(*network.EndorsedEpoch){
		"2 signatures":        func(e *network.EndorsedEpoch) { e.Endorsements = e.Endorsements[:2] },
		"invalid signature":   func(e *network.EndorsedEpoch) { e.Record.PublicKey = e.Record.VerificationKeys[0] },
		"roster hash":         func(e *network.EndorsedEpoch) { e.Record.RosterHash[0]++ },
		"3 verification keys": func(e *network.EndorsedEpoch) { e.Record.VerificationKeys = e.Record.VerificationKeys[:3] },
	} {
		endorsed := n.GetEpoch(1).Verified.EndorsedEpoch
		edit(&endorsed)
		_, err := n.Chain.VerifyEpoch(endorsed)
		requireError(t, err, cause)
	}
	if _, err := n.Chain.VerifyEpoch(network.EndorsedEpoch{Record: network.EpochRecord{RosterVersion: math.MaxUint64}}); !errors.Is(err, network.ErrUnknownRoster) {
		t.Errorf("error %v, expected ErrUnknownRoster", err)
	}
}

func TestInvalidAssignmentsAreRefused(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	entry := n.GetEntry(1)
	for cause, edit := range map[string]func(*network.SignedAssignment){
		"1 signatures":           func(a *network.SignedAssignment) { a.Signatures = a.Signatures[:1] },
		"invalid signature":      func(a *network.SignedAssignment) { a.LastRound++ },
		"range 0 to":             func(a *network.SignedAssignment) { a.FirstRound = 0 },
		"range 101 to 100":       func(a *network.SignedAssignment) { a.FirstRound = 101 },
		"to 9223372036854775808": func(a *network.SignedAssignment) { a.LastRound = 1 << 63 },
		"names epoch 2":          func(a *network.SignedAssignment) { *a = n.GetEntry(101).Assignment },
		"unknown roster":         func(a *network.SignedAssignment) { a.RosterVersion = 1 },
	} {
		signed := entry.Assignment
		edit(&signed)
		_, err := n.Chain.VerifyAssignment(signed, entry.Epoch)
		requireError(t, err, cause)
	}
}

func FuzzExtendChain(f *testing.F) {
	n := networktest.New(f, networktest.Options{Keypers: 2, Registries: 1, Gateways: 1})
	approved := proposeChange(n, 2, false, func(r *network.Roster) { r.Keypers[0].Name = "renamed" })
	f.Add(encodeJSON(f, approved))
	f.Fuzz(func(t *testing.T, data []byte) {
		var change network.RosterChange
		if network.DecodeJSON(data, &change) != nil {
			return
		}
		if _, err := n.Chain.Extend(change); err == nil && change.Roster.ComputeHash() != approved.Roster.ComputeHash() {
			t.Fatal("accepted a roster that nobody approved")
		}
	})
}
