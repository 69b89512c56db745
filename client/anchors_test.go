package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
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

// dropFirstBid returns the fault of a gateway that proves the first bid absent.
func dropFirstBid(marksIncomplete bool) mockFault {
	return editAnswer(func(m *mockNetwork, answer *tuvalov1.GetInclusionResponse) {
		tree := buildTree(m.getMockBids()[1:])
		inclusion := proof.Inclusion{Root: tree.ComputeRoot(2), Leaves: tree.Prove(m.getMockBids()[0].Hash)}
		inclusion.Root.MayBeIncomplete = marksIncomplete
		inclusion.Root.Sign(m.Gateways[0].Key, m.Chain.ID, 0)
		forged := convert.EncodeInclusion(inclusion)
		answer.Root, answer.Leaves = forged.Root, forged.Leaves
	})
}

func (m *mockNetwork) connectAcceptingIncomplete(t *testing.T) *client.Client {
	connection := check(client.New(m.Genesis, client.Options{AcceptIncomplete: true}))
	t.Cleanup(connection.Close)
	return connection
}

func TestRegistryMajorityContradictsAGatewayWithoutAFullAnchor(t *testing.T) {
	for withheldCount, expectsIncluded := range map[int]bool{1: true, 2: false} {
		m := startMockNetwork(t, dropFirstBid(false), 3)
		anchor := m.signAnchor(m.getMockBids())
		clear(anchor.Signatures[:withheldCount])
		m.serveCountersignatures(anchor)
		included, inclusion, err := m.client.CheckInclusion(devnettest.NewContext(t), 2, m.getMockBids()[0].Hash)
		require.NoError(t, err)
		require.Equal(t, expectsIncluded, included, "%d of 3 signatures withheld", withheldCount)
		require.Nil(t, inclusion.Anchor)
	}
}

func TestIncompleteMarkDoesNotOutweighAGatewayWithTheAnchoredBids(t *testing.T) {
	m := startMockNetwork(t, dropFirstBid(true), 1)
	anchor := m.signAnchor(m.getMockBids())
	m.serveCountersignatures(anchor)
	included, inclusion, err := m.connectAcceptingIncomplete(t).CheckInclusion(devnettest.NewContext(t), 2, m.getMockBids()[0].Hash)
	require.NoError(t, err)
	require.True(t, included)
	require.Equal(t, anchor, inclusion.Anchor)
}

func TestEvidenceOfAnIncompleteRoundKeepsItsLostAnchor(t *testing.T) {
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, dropFirstBid(true), math.MaxInt32)
	anchor := m.signAnchor(m.getMockBids())
	m.serveCountersignatures(anchor)
	included, inclusion, err := m.connectAcceptingIncomplete(t).CheckInclusion(ctx, 2, m.getMockBids()[0].Hash)
	require.NoError(t, err)
	require.False(t, included)
	requireLostAnchor(t, m, check(json.Marshal(inclusion)), anchor)
}

func requireLostAnchor(t *testing.T, m *mockNetwork, evidence []byte, expected *proof.Anchor) {
	var last proof.Finding
	require.NoError(t, proof.VerifyEvidence(t.Context(), m.Chain, bytes.NewReader(evidence), func(finding proof.Finding) error {
		last = finding
		return nil
	}))
	require.False(t, last.Anchored)
	require.Equal(t, expected, last.LostAnchor)
}

func TestGatewaysCannotDropABidByWithholdingTheAnchor(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	m := startMockNetwork(t, dropFirstBid(false), 3)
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

func TestExportOfAnIncompleteRoundKeepsItsLostAnchor(t *testing.T) {
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	opened := check(m.exchange.OpenRound(ctx, 2))
	opened.Root.MayBeIncomplete = true
	opened.Root.Sign(m.Gateways[0].Key, m.Chain.ID, 0)
	anchor := m.signAnchor(append(m.getMockBids(), client.OpenedBid{}))
	m.serveCountersignatures(anchor)
	var export bytes.Buffer
	require.NoError(t, m.connectAcceptingIncomplete(t).ExportRound(ctx, &export, opened))
	requireLostAnchor(t, m, export.Bytes(), anchor)
}

func (n *mockNode) GetBidRoot(_ context.Context, request *connect.Request[tuvalov1.GetBidRootRequest]) (*connect.Response[tuvalov1.GetBidRootResponse], error) {
	root := n.network.signRoot(n.network.Gateways[n.index].Key, network.Round(request.Msg.GetRound()), n.network.getMockBids())
	return connect.NewResponse(&tuvalov1.GetBidRootResponse{Root: convert.EncodeBidRoot(root)}), nil
}

// The mock gateways serve no anchor.
func TestGatewaysCannotHideARecentAnchor(t *testing.T) {
	for name, droppedCount := range map[string]int{"of the round's bids": 0, "of other bids": 1} {
		t.Run(name, func(t *testing.T) {
			ctx, m := devnettest.NewContext(t), startMockNetworkAt(t, time.Now(), nil, 0)
			expected := m.signAnchor(m.getMockBids()[droppedCount:])
			if m.serveCountersignatures(expected); droppedCount > 0 {
				expected = nil
			}
			// On a busy machine a registry node can miss the client's timeout.
			wait.Until(t, wait.NewCheck("the anchor in the proof", func() bool {
				return assert.ObjectsAreEqual(expected, check(m.client.GetProof(ctx, 2)).Proof.Anchor)
			}))
			wait.Until(t, wait.NewCheck("the anchor in the opened round", func() bool {
				return assert.ObjectsAreEqual(expected, check(m.exchange.OpenRound(ctx, 2)).Anchor)
			}))
		})
	}
}

// By the local clock, round 2 is far older than the registry's countersignatures.
func TestFastClockDoesNotHideARecentAnchor(t *testing.T) {
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	expected := m.signAnchor(m.getMockBids())
	m.serveCountersignatures(expected)
	wait.Until(t, wait.NewCheck("the anchor in the proof", func() bool {
		return assert.ObjectsAreEqual(expected, check(m.client.GetProof(ctx, 2)).Proof.Anchor)
	}))
}

func TestRoundIsUnanchoredOnlyWithValidDenials(t *testing.T) {
	for expected, deniedRound := range map[proof.AnchorStatus]network.Round{proof.Unanchored: 2, proof.Undecided: 3} {
		faultCount := map[proof.AnchorStatus]int32{proof.Unanchored: math.MaxInt32, proof.Undecided: 3}[expected]
		signDenials := func(m *mockNetwork) []*tuvalov1.Vote {
			return convert.Map(networktest.SignVotes(m.Registries, 1, proof.ComputeDenialDigest(m.Chain.ID, deniedRound)), convert.EncodeVote)
		}
		ctx, claim := devnettest.NewContext(t), convert.EncodeAnchorStatus(proof.Unanchored)
		m := startMockNetwork(t, editAnswer(func(m *mockNetwork, summary *tuvalov1.RoundSummary) {
			summary.AnchorStatus, summary.Denials = claim, signDenials(m)
		}), faultCount)
		require.Equal(t, expected, check(m.exchange.OpenRound(ctx, 2)).AnchorStatus)

		m = startMockNetwork(t, editAnswer(func(m *mockNetwork, answer *tuvalov1.GetProofsResponse) {
			answer.Proofs[0].AnchorStatus, answer.Proofs[0].Denials = claim, signDenials(m)
		}), faultCount)
		verified := check(m.client.GetProof(ctx, 2))
		require.Equal(t, []any{expected, expected, proof.Denials(nil)}, []any{verified.Opening.AnchorStatus, verified.Proof.AnchorStatus, verified.Proof.Denials})

		m = startMockNetwork(t, editAnswer(func(m *mockNetwork, answer *tuvalov1.GetInclusionResponse) {
			answer.AnchorStatus, answer.Denials = claim, signDenials(m)
		}), faultCount)
		_, inclusion, err := m.client.CheckInclusion(ctx, 2, m.getMockBids()[0].Hash)
		require.NoError(t, err)
		require.Equal(t, []any{expected, proof.Denials(nil)}, []any{inclusion.AnchorStatus, inclusion.Denials})

		// A registry node that both signs and denies cannot help the gateways to hide the anchor.
		m.serveCountersignatures(m.signAnchor(m.getMockBids()))
		wait.Until(t, wait.NewCheck("the anchor", func() bool {
			_, inclusion, err := m.client.CheckInclusion(ctx, 2, m.getMockBids()[0].Hash)
			return err == nil && inclusion.AnchorStatus == proof.Anchored
		}))
	}
}
