package client_test

import (
	"context"
	"math"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// GetBidHashes serves the tree of dropFirstBid, because a client asks only after a proof of absence.
func (n *mockNode) GetBidHashes(_ context.Context, request *connect.Request[tuvalov1.GetBidHashesRequest],
) (*connect.Response[tuvalov1.GetBidHashesResponse], error) {
	bids := n.network.getMockBids()[1:]
	hashes := buildTree(bids).ListHashes(request.Msg.GetFirstIndex(), uint64(len(bids)))
	return connect.NewResponse(&tuvalov1.GetBidHashesResponse{BidHashes: convert.Map(hashes, func(hash network.Hash) []byte { return hash[:] })}), nil
}

func TestProofsOfAbsenceShareTheBidHashesOfTheirRound(t *testing.T) {
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, dropFirstBid(false), math.MaxInt32)
	anchor, bidHash := m.signAnchor(m.getMockBids()[1:]), m.getMockBids()[0].Hash
	m.serveCountersignatures(anchor)
	var hashes [2][]network.Hash
	for index := range hashes {
		_, absence, err := m.client.CheckInclusion(ctx, 2, bidHash)
		require.NoError(t, err)
		included, err := absence.Verify(m.Chain, 2, bidHash)
		require.NoError(t, err)
		require.False(t, included)
		hashes[index] = absence.BidHashes
	}
	require.Same(t, &hashes[0][0], &hashes[1][0])
}
