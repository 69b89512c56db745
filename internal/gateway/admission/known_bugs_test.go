package admission

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// This models the refusals of scenarios/quorum-outage-extensions.toml: busy cores have delayed a request past its round's close.
func TestBidsThatBusyCoresDelayPastTheirCloseAreRefusedAsOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		trader := cluster.EnrollTrader("trader", 0)
		cluster.CloseRounds(4, 3)
		admitter, replica, _ := newAdmitter(t, cluster)
		replica.CatchUp()
		admitter.GetTiming = func() Timing { return Timing{CutoffRound: 4, UntilCutoff: time.Second} }
		admitter.GetInputDelay = func() time.Duration { return 2 * maxInputDelay }
		bids := getBytes(cluster.SealMany(cluster.NewSealer(4).Encapsulate(trader), fullBatchBids)...)
		outcomes, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, bids)
		require.NoError(t, err)
		verdictCounts := map[bidlog.Verdict]int{}
		for _, outcome := range outcomes {
			verdictCounts[outcome.Verdict]++
		}
		require.Equal(t, len(bids), verdictCounts[bidlog.VerdictTooLate]+verdictCounts[bidlog.VerdictOverloaded])
		knownbug.ExpectFailure(t, "bids of a closed round are refused with GATEWAY_LOAD", func(t require.TestingT) {
			require.Zero(t, verdictCounts[bidlog.VerdictOverloaded])
		})
	})
}
