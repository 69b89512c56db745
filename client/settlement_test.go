package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestUnansweredBidsOfARoundShareItsBidHashes(t *testing.T) {
	t.Parallel()
	const bidCount = 1000
	var queryCount atomic.Int32
	allWaiting := make(chan struct{})
	m := startMockNetwork(t, func(ctx context.Context, _ *mockNetwork, answer proto.Message) bool {
		if _, isInclusion := answer.(*tuvalov1.GetInclusionResponse); isInclusion {
			select {
			case <-allWaiting:
				queryCount.Add(1)
			case <-ctx.Done():
			}
		}
		return false
	}, 0)
	// The mock's list of hashes lacks its first bid, so that one is absent from the round.
	ctx, bids := devnettest.NewContext(t), m.bids
	m.inclusionBids = m.getMockBids()[1:]
	var submissions sync.WaitGroup
	for index := range bidCount {
		submissions.Go(func() {
			sealed := check(bid.Parse(bids[index%2].sealed.Bytes()))
			if receipt, err := m.client.Submit(ctx, sealed); index%2 == 0 {
				assert.ErrorIs(t, err, client.ErrTooLate)
			} else if assert.NoError(t, err) {
				assert.Equal(t, sealed.ID, receipt.BidID)
			}
		})
	}
	wait.Until(t, wait.NewCheck("all bids wait", func() bool { return m.client.CountUnsettledBids() == bidCount }))
	close(allWaiting)
	submissions.Wait()
	require.Less(t, int(queryCount.Load()), bidCount)
	require.Zero(t, m.client.CountUnsettledBids())
}
