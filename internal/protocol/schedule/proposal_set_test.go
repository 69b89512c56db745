package schedule_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// proposeReplacement has keypers approve the replacement of a keyper by the node with nodeIndex, and returns a verified copy.
func (h *harness) proposeReplacement(nodeIndex int, keypers ...int) *schedule.Proposal {
	roster := h.buildRoster(network.RoleKeyper, h.NewNode(network.RoleKeyper, nodeIndex).Member)
	for _, keyper := range keypers {
		h.accept(h.newProposal(h.Keypers[keyper], roster))
	}
	proposal, err := h.state.FindProposal(roster.ComputeHash())
	require.NoError(h.t, err)
	copied, err := schedule.VerifyProposal(h.Chain, proposal.Encode())
	require.NoError(h.t, err)
	return copied
}

func TestMergedCopiesRestoreEachApprovalOnce(t *testing.T) {
	first, second := newHarness(t, networktest.Options{}).proposeReplacement(9, 0), newHarness(t, networktest.Options{}).proposeReplacement(9, 1)
	merged := schedule.ProposalSet{}.Merge(first).Merge(second).Merge(first)
	require.Len(t, merged, 1)
	require.Equal(t, merged[0].ComputeDigest(), schedule.ProposalSet{second}.Merge(first)[0].ComputeDigest())
	require.NotEqual(t, merged[0].ComputeDigest(), first.ComputeDigest())

	restored := newHarness(t, networktest.Options{})
	restored.accept(restored.state.ListLostApprovals(merged[0])...)
	require.Equal(t, merged[0].ComputeDigest(), restored.state.ListProposals()[0].ComputeDigest())
	require.Empty(t, restored.state.ListLostApprovals(merged[0]))

	restored.accept(restored.newProposal(restored.Keypers[2], restored.proposeReplacement(10, 0, 1).Change.Roster))
	require.Empty(t, restored.state.ListLostApprovals(merged[0]), "another roster has that version")
}

func TestCopyReplacesOnlyAProposalWithFewerApprovals(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	evicted := h.proposeReplacement(9, 0)
	copies := schedule.ProposalSet{evicted}
	for offset := range schedule.MaxProposalsPerProposer {
		copies = copies.Merge(h.proposeReplacement(10+offset, 0))
	}
	require.Equal(t, schedule.ProposalSet(h.state.ListProposals()), copies)
	require.Empty(t, h.state.ListLostApprovals(evicted))
	require.Len(t, h.state.ListLostApprovals(newHarness(t, networktest.Options{}).proposeReplacement(9, 0, 1)), 2)
}

func TestForgedCopyOfAProposalIsRefused(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	valid := h.proposeReplacement(9, 0, 1).Encode()
	for name, forge := range map[string]func(*peerpb.RegistryProposal){
		"a proposer that has not signed": func(p *peerpb.RegistryProposal) { p.Proposer = h.Keypers[2].Member.Identity[:] },
		"another signer":                 func(p *peerpb.RegistryProposal) { p.Change.Approvals[1].Index = 2 },
		"a signer beyond the committee":  func(p *peerpb.RegistryProposal) { p.Change.Approvals[1].Index = 2000 },
		"a repeated signer":              func(p *peerpb.RegistryProposal) { p.Change.Approvals[1] = p.Change.Approvals[0] },
		"another roster":                 func(p *peerpb.RegistryProposal) { p.Change.Roster.Threshold++ },
		"a later version":                func(p *peerpb.RegistryProposal) { p.Change.Roster.Version++ },
		"a keyper as the exchange":       func(p *peerpb.RegistryProposal) { p.Change.ExchangeApproval = p.Change.Approvals[0].Signature },
	} {
		forged := proto.CloneOf(valid)
		forge(forged)
		_, err := schedule.VerifyProposal(h.Chain, forged)
		require.Error(t, err, name)
	}
}

func FuzzVerifyProposal(f *testing.F) {
	n := networktest.New(f, networktest.Options{})
	roster := n.Genesis.Roster
	roster.Version, roster.Previous = 1, roster.ComputeHash()
	approval := network.Vote{Signature: network.Sign(n.Keypers[0].Key, network.ComputeApprovalDigest(n.Chain.ID, &roster))}
	seed, err := proto.Marshal(&peerpb.RegistryProposal{
		Proposer: n.Keypers[0].Member.Identity[:], Change: convert.EncodeRosterChange(network.RosterChange{Roster: roster, Approvals: []network.Vote{approval}}),
	})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var message peerpb.RegistryProposal
		if proto.Unmarshal(data, &message) != nil {
			return
		}
		if proposal, err := schedule.VerifyProposal(n.Chain, &message); err == nil {
			require.Equal(t, roster.ComputeHash(), proposal.Hash)
			require.Equal(t, []network.Vote{approval}, proposal.Change.Approvals)
		}
	})
}
