package client_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func (m *mockNetwork) signAnchor(bids []client.OpenedBid) *proof.Anchor {
	set := buildTree(bids).ComputeBidSet(2)
	return &proof.Anchor{BidSet: set, Signatures: networktest.SignVotes(m.Registries, len(m.Registries), set.ComputeAnchorDigest(m.Chain.ID))}
}

// serveCountersignatures makes each registry node serve its part of anchor.
func (m *mockNetwork) serveCountersignatures(anchor *proof.Anchor) {
	const procedure = tuvalov1connect.AnchorServiceGetCountersignatureProcedure
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		index := slices.IndexFunc(m.Genesis.Roster.Registries, func(member network.Member) bool { return member.URL == "http://"+request.Host })
		if request.URL.Path != procedure {
			return false
		}
		connect.NewUnaryHandlerSimple(procedure, func(context.Context, *tuvalov1.GetCountersignatureRequest) (*tuvalov1.GetCountersignatureResponse, error) {
			offer := convert.EncodeSignedBidSet(proof.SignedBidSet{BidSet: anchor.BidSet})
			return &tuvalov1.GetCountersignatureResponse{Offer: offer, Signature: anchor.Signatures[index].Signature[:]}, nil
		}).ServeHTTP(writer, request)
		return true
	}))
}

func TestGatewaysCannotDropABidByWithholdingTheAnchor(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	m := startMockNetwork(t, editAnswer(func(m *mockNetwork, answer *tuvalov1.GetInclusionResponse) {
		remaining := m.getMockBids()[1:]
		forged := convert.EncodeInclusion(proof.Inclusion{
			Root: m.signRoot(m.Gateways[0].Key, 2, remaining), Leaves: buildTree(remaining).Prove(m.getMockBids()[0].Hash),
		})
		answer.Root, answer.Leaves = forged.Root, forged.Leaves
	}), 3)
	anchor := m.signAnchor(m.getMockBids())
	m.serveCountersignatures(anchor)
	included, inclusion, err := m.client.CheckInclusion(ctx, 2, m.getMockBids()[0].Hash)
	require.NoError(t, err)
	require.True(t, included)
	require.Equal(t, anchor, inclusion.Anchor)
	require.Positive(t, m.appliedCount.Load())
}

func TestOpenedRoundNeverHasTheAnchorOfOtherBids(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for name, edit := range map[string]func([]client.OpenedBid) []client.OpenedBid{
		"added":     func(bids []client.OpenedBid) []client.OpenedBid { return bids[1:] },
		"dropped":   func(bids []client.OpenedBid) []client.OpenedBid { return append(bids, client.OpenedBid{}) },
		"reordered": func(bids []client.OpenedBid) []client.OpenedBid { return append(bids[1:], bids[0]) },
	} {
		m := startMockNetwork(t, editAnswer(func(m *mockNetwork, summary *tuvalov1.RoundSummary) {
			summary.Anchor = convert.EncodeAnchor(m.signAnchor(edit(m.getMockBids())))
		}), 3)
		opened, err := m.exchange.OpenRound(ctx, 2)
		require.NoError(t, err, name)
		require.Nil(t, opened.Anchor, name)
		require.Positive(t, m.appliedCount.Load(), name)
	}
}
