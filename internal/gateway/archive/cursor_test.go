package archive

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The next change of the committee waits for this cursor.
func TestCursorOfANewKeyperSkipsTheEpochsBeforeItsMembership(t *testing.T) {
	f := &fixture{Cluster: bidlogtest.NewCluster(t)}
	archive := New(Config{
		Log: f.Leader.Log, Releases: f, Schedule: singleEntrySchedule{f}, Rosters: f, AttestationID: f.Chain.ID, Logger: slog.New(slog.DiscardHandler),
	})
	_, lastRound := f.GetScheduledRange()
	puller := &keyperPuller{identity: f.NewNode(network.RoleKeyper, 10).Member.Identity}
	require.NoError(t, archive.pullHoles(t.Context(), newAttestationReader(archive.Log), puller, lastRound))
	require.Equal(t, lastRound, puller.completeThrough)
}
