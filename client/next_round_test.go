package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestNextRoundIsTheFirstWhoseCutoffFollowsTheDelay(t *testing.T) {
	t.Parallel()
	const clockLead, callCount = time.Minute, 200
	var queryCount atomic.Int32
	m := startMarginNetwork(t, clockLead, func(status *tuvalov1.NodeStatus) {
		queryCount.Add(1)
		status.NeededMarginMs = 150
	})
	ctx, startedAt := devnettest.NewContext(t), time.Now()
	findFirstOpen := func(localTime time.Time) network.Round {
		return m.Genesis.GetDueRound(localTime.Add(clockLead)) + mockMarginRounds + 1
	}
	for index := range callCount {
		delay := time.Duration(index) * 10 * time.Millisecond
		round := check(m.client.FindNextRound(ctx, delay))
		// A query's duration is the uncertainty of the nodes' time.
		lead, tolerance := delay+150*time.Millisecond, 2*time.Since(startedAt)+30*time.Millisecond
		require.GreaterOrEqual(t, round, findFirstOpen(startedAt.Add(lead)))
		require.LessOrEqual(t, round, findFirstOpen(time.Now().Add(lead+tolerance)))
	}
	require.Less(t, queryCount.Load(), int32(callCount/4))
}

func TestNextRoundDoesNotFollowTheCorrectionOfASlowClock(t *testing.T) {
	t.Parallel()
	m, ctx := startMarginNetwork(t, 0, func(*tuvalov1.NodeStatus) {}), devnettest.NewContext(t)
	before := check(m.client.FindNextRound(ctx, 0))
	m.client.StepClockForward(24 * time.Hour)
	require.Less(t, check(m.client.FindNextRound(ctx, 0)), before+network.Round(time.Hour/m.Genesis.GetPeriod()))
}

func TestNextRoundDoesNotFollowASlightlyFastClock(t *testing.T) {
	t.Parallel()
	const lead = 2500 * time.Millisecond
	ctx := devnettest.NewContext(t)
	m := startMarginNetwork(t, -lead, func(status *tuvalov1.NodeStatus) {
		status.CutoffRound, status.CutoffMarginMs = status.GetTriggeredRound(), 10
	})
	check(m.client.FindNextRound(ctx, 0))
	m.client.AgeTriggerReport(3 * time.Second)
	next := check(m.client.FindNextRound(ctx, 0))
	require.LessOrEqual(t, next, m.Genesis.GetDueRound(time.Now()), "by the nodes' time, the local clock's due round is still open")
}
