package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestConfirmedRoundNeedsMoreKeypersThanMayLie(t *testing.T) {
	committee := &network.Roster{Threshold: 43}
	for index := range byte(64) {
		committee.Keypers = append(committee.Keypers, network.Member{Identity: network.Identity{index}})
	}
	var marks keyperMarks
	marks.recordRound(network.Identity{64}, 1000) // It is not a member.
	for _, liar := range committee.Keypers[:21] {
		marks.recordRound(liar.Identity, 1000)
	}
	require.Zero(t, marks.findSupportedRound(committee))
	marks.recordRound(committee.Keypers[63].Identity, 7)
	require.Equal(t, network.Round(7), marks.findSupportedRound(committee))
}
