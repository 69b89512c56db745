package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestProofsOfADiscardedSegmentArePulledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 5
		f := startFixture(t, roundCount, func(int, network.Round) bool { return true })
		for range 2 {
			time.Sleep(2 * checkpointInterval)
			rounds, err := f.Leader.ReadAttestations(1, roundCount)
			require.NoError(t, err)
			for _, attestations := range rounds {
				require.Len(t, attestations, 4)
			}
			require.NoError(t, f.Leader.DiscardRounds(t.Context(), segment.Rounds{Archive: roundset.New(1, segment.ArchiveRoundCount)}))
		}
	})
}
