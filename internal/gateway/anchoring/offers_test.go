package anchoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestNoOfferDisplacesTheSavedSignaturesOfAnUnstoredAnchor(t *testing.T) {
	const round = 1000
	s := &Service{unstored: []completedAnchor{{Anchor: &proof.Anchor{BidSet: proof.BidSet{Round: round}}}}}
	require.False(t, s.wouldDisplaceUnstored(round+anchor.SavedRoundCount-1))
	require.True(t, s.wouldDisplaceUnstored(round+anchor.SavedRoundCount))
	require.False(t, s.wouldDisplaceUnstored(round+anchor.RecentRoundCount))
}
