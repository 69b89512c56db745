package repair

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A gateway has no vote until PrepareSnapshot returns.
func TestSnapshotPrefetchesSmallOpenRoundsInBatches(t *testing.T) {
	const openRoundCount = 40
	g := newTestGroup(t, 10)
	for offset := range network.Round(openRoundCount) {
		g.Submit(g.SealMany(g.NewSealer(100+offset).Encapsulate(g.DeriveKey("trader")), 1)...)
	}
	g.addMembers(1)
	g.connectMember(g.AddReplica())
	joining := g.members[1]
	mesh := &recordingMesh{Mesh: joining}
	joining.service.config.Mesh = mesh
	require.NoError(t, g.Leader.View(func(state pebble.Reader) error {
		return joining.service.PrepareSnapshot(t.Context(), state, joining.ListReplicas())
	}))
	knownbug.ExpectFailure(t, "a gateway that needs a snapshot makes one call for each open round before it votes", func(t require.TestingT) {
		require.Less(t, len(mesh.requestedIDs), openRoundCount/2)
	})
}

func TestSalvageKeepsAnIntactRoundWithoutAnAnchorOrAnIDIndex(t *testing.T) {
	g := newTestGroup(t, 0)
	replica := g.AddReplica()
	replica.CatchUp()
	require.NoError(t, replica.History.Close())
	require.NoError(t, replica.Directory.FS.RemoveAll(replica.Directory.Join("history/ids")))
	replica.History = nil
	replica.Restart()
	g.connectMember(replica)
	g.members[0].eraseSettlements(2)
	require.NoError(t, g.members[0].repairArchive())
	_, err := replica.History.ReadBidSet(t.Context(), 2)
	knownbug.ExpectFailure(t, "nothing shows that the file of a round without its settlement is whole", func(t require.TestingT) { require.NoError(t, err) })
}
