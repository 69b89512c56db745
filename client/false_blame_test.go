package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func TestFalseBidSetDropsNoHonestGateway(t *testing.T) {
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
	m.exchange, _ = m.connectExchange(t)
	m.exchange.SuspendWorkersExcept(m.Gateways[1].Member.Name)
	ctx := devnettest.NewContext(t)
	require.NoError(t, checkOpen(ctx, m))
	// Gateway 0 signs and serves another order. Gateway 1 computes by the true indexes, and its watch is delayed.
	m.bids[0], m.bids[1] = m.bids[1], m.bids[0]
	m.bids[0].value, m.bids[1].value = m.bids[1].value, m.bids[0].value
	delayWatches := func(_ http.ResponseWriter, request *http.Request) bool {
		isDelayed := request.URL.Path == tuvalov1connect.OpeningServiceWatchOpeningProcedure && !strings.HasSuffix(m.Gateways[0].Member.URL, request.Host)
		if isDelayed {
			<-request.Context().Done()
		}
		return isDelayed
	}
	m.proxy.Store(&delayWatches)
	require.Len(t, check(m.exchange.OpenRound(ctx, 2)).Bids, sharedBidCount)
	require.Zero(t, m.sumStatistics().WrongValueCount, "%+v", m.exchange.GetWorkerStatistics())
}
