package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func TestOpenRoundRefusesARepeatedBid(t *testing.T) {
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	defer cancel()
	// One attempt watches each gateway once, so the summaries beyond twice their number belong to retries.
	var summaryCount atomic.Int32
	m := startMockNetwork(t, func(_ context.Context, m *mockNetwork, answer proto.Message) bool {
		if _, isSummary := answer.(*tuvalov1.RoundSummary); isSummary && int(summaryCount.Add(1)) > 2*len(m.Gateways) {
			cancel()
		}
		return false
	}, 0)
	m.bids = append(m.bids, m.bids[3])
	_, err := m.exchange.OpenRound(ctx, 2)
	require.ErrorIs(t, err, client.ErrInvalidAnswer)
	require.ErrorContains(t, err, m.bids[3].opened.Hash.String()+" more than once")
}

func TestRoundWithSeveralPartsOfBidsAndOfValues(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), 10*sharedBidCount, 10, []byte{1})
	require.NoError(t, checkOpen(devnettest.NewContext(t), m))
	require.Equal(t, client.WorkerStatistics{ValueCount: sharedBidCount}, m.sumStatistics())
}
