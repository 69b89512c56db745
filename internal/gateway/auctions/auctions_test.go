package auctions_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// interruptedTakeover is a gateway whose last record has substitute votes. These have erased the sharing of the auction "pending".
type interruptedTakeover struct {
	*auctions.Catalog
	source   *auctiontest.Log
	local    *auctionlog.Copy
	takeover *auction.Takeover
}

func newInterruptedTakeover(t *testing.T) *interruptedTakeover {
	source := auctiontest.New(t, networktest.New(t, networktest.Options{Keypers: 1}))
	source.CommitCommands(2, source.NewCreate("pending", 100, 100))
	source.ChangeRoster(1, []networktest.Node{source.NewNode(network.RoleKeyper, 10)}, source.Registries, source.Gateways)
	digest := auction.ComputeTakeoverDigest(source.Chain.ID, source.Chain.GetLatestRoster())
	takeover := &auction.Takeover{RosterVersion: 1, Approvals: networktest.SignVotes(source.Keypers, 1, digest)}
	last := source.CommitSharing(3, source.GetEpoch(auction.FirstEpoch+1))
	last.Substitute, last.CommitteeVotes, last.SuccessorVotes = takeover, last.SuccessorVotes, nil

	local, err := auctionlog.Open(datadirtest.Open(t, vfs.NewMem()), func() *network.Chain { return source.Chain })
	require.NoError(t, err)
	require.NoError(t, local.Append(t.Context(), source.Records...))
	return &interruptedTakeover{auctions.NewCatalog(local, source.Chain.MarketID, nil), source, local, takeover}
}

// signResharing returns a sharing of the key of pending that the new keyper has endorsed.
func (i *interruptedTakeover) signResharing(pending *auction.Auction) network.EndorsedEpoch {
	record := i.source.GetEpoch(auction.FirstEpoch + 2).Verified.Record
	record.PublicKey = pending.PublicKey
	return network.EndorsedEpoch{Record: record, Endorsements: networktest.SignVotes(i.source.Keypers, 1, record.ComputeHash(i.source.Chain.ID))}
}

func TestKeyIsNotReportedLostWhileAResharingCanStillSaveIt(t *testing.T) {
	gateway := newInterruptedTakeover(t)
	source, pending := gateway.source, gateway.FindByName("pending")
	require.NoError(t, gateway.CheckKey(pending))
	require.True(t, gateway.IsKeyErased(pending))

	resharing := gateway.signResharing(pending)
	require.NoError(t, gateway.local.Append(t.Context(), source.Commit(4, func(draft *auction.Draft) error { return draft.AddSharing(resharing) })))
	require.NoError(t, gateway.CheckKey(pending))
	require.False(t, gateway.IsKeyErased(pending))
	require.NoError(t, gateway.local.Append(t.Context(), source.CommitLocks(100)))
	gateway.local.View(func(state *auction.State) { require.False(t, state.IsErased(state.GetLock(1).Epoch)) })
}

func TestNoResharingFollowsTheReportOfALostKey(t *testing.T) {
	gateway := newInterruptedTakeover(t)
	source, pending := gateway.source, gateway.FindByName("pending")
	require.NoError(t, gateway.local.Append(t.Context(), source.Commit(4, func(draft *auction.Draft) error { return draft.AddTakeover(gateway.takeover) })))
	require.ErrorIs(t, gateway.CheckKey(pending), auction.ErrKeyLost)

	draft, err := source.State.NewDraft(source.Chain, 1, 5)
	require.NoError(t, err)
	require.ErrorContains(t, draft.AddSharing(gateway.signResharing(pending)), "needs no resharing")
}
