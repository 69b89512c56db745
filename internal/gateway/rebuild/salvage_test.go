package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

func TestRecoveryRefusesEachKindOfLossByDefault(t *testing.T) {
	require.NoError(t, new(repairedHistory).checkNoLoss())
	rounds := roundset.New(4, 5)
	for _, repaired := range []repairedHistory{{lost: segment.Rounds{Bids: rounds}}, {lost: segment.Rounds{Archive: rounds}}, {unverifiedProofs: rounds}} {
		require.Regexp(t, "2 rounds between 4 and 5.*--discard-lost-rounds", repaired.checkNoLoss())
	}
}
