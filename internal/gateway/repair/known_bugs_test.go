package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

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
