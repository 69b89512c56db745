package opening

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// After a recovery, the new state can have other bids in a round that a waiting request has seen closed.
func TestWatchDoesNotOutlastTheReplacementOfTheState(t *testing.T) {
	f := newFixture(t)
	f.submitBids(1, 1)
	f.CloseRounds(testRound, 0)
	source := f.AddReplica()
	source.CatchUp()
	replaceState := sync.OnceFunc(func() {
		f.Leader.InstallSnapshot(source)
		close(f.keyReleased)
		close(f.signed)
	})
	err := f.service.WatchRound(t.Context(), testRound, func(status Status) error {
		if status.BidSet != nil {
			replaceState()
		}
		return nil
	})
	require.ErrorContains(t, err, "state was replaced")
}
