package auctionlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// chainFollower implements only GetChain.
type chainFollower struct {
	Follower
	source *auctiontest.Log
}

func (f chainFollower) GetChain() *network.Chain { return f.source.Chain }

func TestInterruptedTakeoverIsApprovedAlthoughTheReplacedCommitteeIsReachable(t *testing.T) {
	source := auctiontest.New(t, networktest.New(t, networktest.Options{Keypers: 1}))
	source.CommitCommands(2, source.NewCreate("pending", 100, 100))
	// A node always reaches itself, so this one needs no mesh.
	host := node.Host{Chain: source.Chain, Self: source.Chain.GetLatestRoster().Keypers[0].Identity}
	source.ChangeRoster(1, []networktest.Node{source.NewNode(network.RoleKeyper, 10)}, source.Registries, source.Gateways)
	log := &Log{
		Copy: openCopy(t, datadirtest.Open(t, vfs.NewMem()), source), host: host, follower: chainFollower{source: source},
		getReleased: func() auction.LockNumber { return 0 },
	}
	require.NoError(t, log.Append(t.Context(), source.Records...))
	_, err := log.approveTakeover(1, 1)
	require.ErrorContains(t, err, "reaches a threshold of every committee")

	digest := auction.ComputeTakeoverDigest(source.Chain.ID, source.Chain.GetLatestRoster())
	final := *source.CommitSharing(3, source.GetEpoch(auction.FirstEpoch+1))
	final.CommitteeVotes, final.SuccessorVotes = final.SuccessorVotes, nil
	final.Substitute = &auction.Takeover{RosterVersion: 1, Approvals: networktest.SignVotes(source.Keypers, 1, digest)}
	require.NoError(t, log.Append(t.Context(), &final))
	approved, err := log.approveTakeover(1, 1)
	assert.NoError(t, err)
	assert.Equal(t, digest, approved)
	log.View(func(state *auction.State) {
		assert.True(t, state.IsKeyErased(state.FindAuction(source.Chain.MarketID, "pending")))
	})
	_, err = log.approveTakeover(0, 1)
	require.ErrorContains(t, err, "take_over_auctions is 0")

	// A takeover by a third committee would also give up the second one's key, which is intact.
	source.ChangeRoster(1, []networktest.Node{source.NewNode(network.RoleKeyper, 20)}, source.Registries, source.Gateways)
	require.False(t, log.readSharings().HasUnfinishedTakeover(source.Chain.GetLatestRoster()))
}
