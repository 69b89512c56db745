package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
)

func TestBidSealedToAnAbandonedEpochIsRefused(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	admitter, _, _ := newAdmitter(t, cluster)
	// A threshold has endorsed epoch 9, so its record verifies, but no round is assigned to it.
	sealer, err := bid.NewSealer(bid.NewTarget(cluster.Chain.ID, cluster.GetEpoch(9).Verified, 5))
	require.NoError(t, err)
	abandoned := cluster.Seal(sealer.Encapsulate(trader), bid.ID{1}, nil)
	requireVerdicts(t, admitter, getBytes(abandoned), bidlog.VerdictWrongEpoch)
	// The refusal has not used up the bid ID.
	resealed := cluster.Seal(cluster.NewSealer(5).Encapsulate(trader), bid.ID{1}, nil)
	requireVerdicts(t, admitter, getBytes(resealed), stored)
}
