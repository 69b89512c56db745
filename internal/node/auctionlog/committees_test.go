package auctionlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRestartedNodeKeepsOnlyTheLastReplacedCommitteeForAnUnreleasedLock(t *testing.T) {
	source := auctiontest.New(t, networktest.New(t, networktest.Options{Keypers: 1}))
	for index, name := range []string{"first", "second"} {
		opening := network.Round(100 * (index + 1))
		source.CommitCommands(opening-90, source.NewCreate(name, opening, opening))
		source.CommitLocks(opening)
		source.ChangeRoster(1, []networktest.Node{source.NewNode(network.RoleKeyper, 10+index)}, source.Registries, source.Gateways)
		source.CommitSharing(opening, source.GetEpoch(auction.FirstEpoch+1+network.Epoch(index)))
	}
	var released auction.LockNumber
	log := &Log{
		Copy: openCopy(t, datadirtest.Open(t, vfs.NewMem()), source), follower: chainFollower{source: source},
		getReleased: func() auction.LockNumber { return released },
	}
	require.NoError(t, log.Append(t.Context(), source.Records...))
	kept := log.listKeptCommittees(nil)
	require.Len(t, kept, 1)
	require.EqualValues(t, 1, kept[0].Version)
	released = 2
	require.Empty(t, log.listKeptCommittees(kept))
}
