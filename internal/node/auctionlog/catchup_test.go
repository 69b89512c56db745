package auctionlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestPeersMustShareANodeWithEveryMajoritySinceTheirCatchUp(t *testing.T) {
	source := newSource(t)
	first := source.Chain.GetLatestRoster().Version
	kept, other, removed, added := source.Registries[0], source.Registries[1], source.Registries[2], source.NewNode(network.RoleRegistry, 9)
	source.ChangeRoster(3, source.Keypers, []networktest.Node{kept, other, added}, source.Gateways)
	last := source.Chain.GetLatestRoster().Version
	type versions = map[network.Identity]uint64
	for name, test := range map[string]struct {
		coveredVersions versions
		expected        bool
	}{
		"none":                         {versions{}, false},
		"one node":                     {versions{kept.Member.Identity: last}, false},
		"two of the last roster":       {versions{kept.Member.Identity: last, added.Member.Identity: last}, true},
		"two of both rosters":          {versions{kept.Member.Identity: first, other.Member.Identity: first}, true},
		"two of only the first roster": {versions{kept.Member.Identity: first, removed.Member.Identity: first}, false},
		// The other two nodes of the first roster may have acknowledged a record.
		"one of the first roster": {versions{kept.Member.Identity: first, added.Member.Identity: last}, false},
	} {
		require.Equal(t, test.expected, hasEveryMajority(source.Chain, last, test.coveredVersions), name)
	}
}
