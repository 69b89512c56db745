package registry_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Upgraded gateways keep their format while a member is down, and cannot archive a batch before format 5.
func TestProofVersion2WaitsForTheFormatOfTheDefaultMarket(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 1, hourRounds)
	c.startAll()
	c.waitForEpochAfter(0)
	gateway, client := c.gateways[0], c.registries[0].newRosterClient()
	roster, err := descriptor.DeriveProofVersion(gateway.follower.GetChain(), network.BatchedProofVersion)
	require.NoError(t, err)
	proposeAtFormat := func(format uint32) error {
		record := &peerpb.GenerationRecord{
			Number: 1, GroupId: 1, Starts: []*peerpb.GenerationStart{{Number: 1, FirstRound: 1}}, Format: format, MaxFormat: replication.CurrentFormat,
		}
		wait.Until(t, func() error {
			_, err := transport.NewCall[peerpb.GenerationResponse](gateway.runtime.Mesh, transport.KindGenerationClaim, record)(t.Context(), c.registries[0].Identity)
			return err
		})
		_, err := client.ProposeRoster(t.Context(), connect.NewRequest(&tuvalov1.ProposeRosterRequest{
			Roster: convert.EncodeRoster(*roster), Approval: c.signRoster(c.keypers[0].keys, roster),
		}))
		return err
	}
	require.ErrorContains(t, proposeAtFormat(4), "the gateways of the default market have reported format 4, expected 5")
	require.NoError(t, proposeAtFormat(5))
}
