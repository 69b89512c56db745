package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestFirstErasureWaitsForReplacedKeypersThatTheAuctionsNeed(t *testing.T) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{Keypers: 4}))
	log.CommitCommands(2, log.NewCreate("tender", 100, 100))
	replaced := log.Chain.GetLatestRoster().Keypers[0].Identity
	log.ChangeRoster(3, append(log.Keypers[1:], log.NewNode(network.RoleKeyper, 10)), log.Registries, log.Gateways)
	levels := &peerLevels{}
	for _, member := range log.Chain.GetLatestRoster().Keypers {
		levels.levels.Store(member.Identity, erasureWireLevel)
	}
	log.CommitSharing(3, log.GetEpoch(auction.FirstEpoch+1))
	require.False(t, levels.canFollowErasure(&log.State, 0), "the replaced keyper votes, and its level is unknown")
	levels.levels.Store(replaced, erasureWireLevel)
	require.True(t, levels.canFollowErasure(&log.State, 0))
	levels.levels.Store(replaced, erasureWireLevel-1)
	require.False(t, levels.canFollowErasure(&log.State, 0), "the replaced keyper votes, and is not upgraded")

	log.CommitLocks(100)
	require.False(t, levels.canFollowErasure(&log.State, 0), "lock 1 needs the replaced keyper")
	require.True(t, levels.canFollowErasure(&log.State, 1))
}
