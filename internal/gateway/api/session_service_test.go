package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestKeysThatAreNotEnrolledShareOneBudgetOfSessionLookups(t *testing.T) {
	cluster, now := bidlogtest.NewCluster(t), time.Now()
	trader, service := network.GetIdentity(cluster.EnrollTrader("trader", 0)), &bidService{log: cluster.Leader.Log}
	require.True(t, service.getSessionStepLimiter(network.Identity{1}).AllowN(now, sessionStepBurst))
	require.False(t, service.getSessionStepLimiter(network.Identity{2}).AllowN(now, 1))
	require.True(t, service.getSessionStepLimiter(trader).AllowN(now, sessionStepBurst))
	require.False(t, service.getSessionStepLimiter(trader).AllowN(now, 1))
}
