package client_test

import (
	"context"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type watchEdit func(m *mockNetwork, answer *tuvalov1.WatchOpeningResponse)

// startEarlyNetwork returns gateways that send the root and the anchor with the round key, and call
// beforeSummary ahead of each summary. lie edits every such message during the first 300 ms.
func startEarlyNetwork(t *testing.T, lie watchEdit, beforeSummary func(context.Context)) *mockNetwork {
	var firstAnswerAt atomic.Pointer[time.Time]
	return startMockNetwork(t, func(ctx context.Context, m *mockNetwork, message proto.Message) bool {
		answer, isWatch := message.(*tuvalov1.WatchOpeningResponse)
		if !isWatch {
			return false
		}
		if answer.Summary != nil {
			beforeSummary(ctx)
			return false
		}
		answer.Root = convert.EncodeBidRoot(m.signRoot(m.Gateways[0].Key, 2, m.getMockBids()))
		answer.Anchor = convert.EncodeAnchor(m.signAnchor(m.getMockBids()))
		firstAnswerAt.CompareAndSwap(nil, new(time.Now()))
		isLie := lie != nil && time.Since(*firstAnswerAt.Load()) < 300*time.Millisecond
		if isLie {
			lie(m, answer)
		}
		return isLie
	}, 0)
}

// breakStream leaves the client time to act on a lie, and then lets the truth follow in a new stream.
func breakStream(ctx context.Context) {
	wakeup.Sleep(ctx, 300*time.Millisecond)
	panic(http.ErrAbortHandler)
}

func waitForCancellation(ctx context.Context) { <-ctx.Done() }

func (m *mockNetwork) requireEarlyRound(t *testing.T, early *client.EarlyRound) {
	unsigned := m.ComputeRelease(2)
	unsigned.Signature = network.G2{}
	require.Equal(t, unsigned, early.Release)
	require.Equal(t, m.getMockBids(), early.Bids)
	require.Equal(t, m.signAnchor(m.getMockBids()), early.Anchor)
	require.Equal(t, m.signRoot(m.Gateways[0].Key, 2, m.getMockBids()), early.Root)
}

// No summary ever arrives, so the round can only be delivered on the early evidence.
func TestEarlyRoundIsDeliveredOnlyWithVerifiedEvidence(t *testing.T) {
	type answer = *tuvalov1.WatchOpeningResponse
	chooseSubset := func(m *mockNetwork, a answer) {
		subset, key := m.getMockBids()[:3], m.Gateways[0].Key
		a.BidCount, a.BidSet, a.Root = 3, m.signBidSet(key, 2, subset), convert.EncodeBidRoot(m.signRoot(key, 2, subset))
	}
	for name, lie := range map[string]watchEdit{
		"no anchor":                  func(_ *mockNetwork, a answer) { a.Anchor = nil },
		"anchor of a minority":       func(_ *mockNetwork, a answer) { a.Anchor.Signatures = a.Anchor.Signatures[:1] },
		"subset with the old anchor": chooseSubset,
		"subset without an anchor":   func(m *mockNetwork, a answer) { chooseSubset(m, a); a.Anchor = nil },
		"key of another round":       func(m *mockNetwork, a answer) { a.RoundKey = convert.EncodeRelease(m.ComputeRelease(3)).Key },
		"root by a non-gateway": func(m *mockNetwork, a answer) {
			a.Root = convert.EncodeBidRoot(m.signRoot(m.trader, 2, m.getMockBids()))
		},
		"root with the incomplete mark": func(m *mockNetwork, a answer) {
			root := buildTree(m.getMockBids()).ComputeRoot(2)
			root.MayBeIncomplete = true
			root.Sign(m.Gateways[0].Key, m.Chain.ID, 0)
			a.Root = convert.EncodeBidRoot(root)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startEarlyNetwork(t, lie, breakStream)
			for early, err := range m.exchange.OpenRoundsEarly(devnettest.NewContext(t), 2) {
				require.NoError(t, err)
				m.requireEarlyRound(t, early)
				break
			}
			require.Positive(t, m.appliedCount.Load())
		})
	}
}

func TestIncompleteMarkDoesNotOutweighAnAnchorWhoseBidsExist(t *testing.T) {
	t.Parallel()
	var isHonest atomic.Bool
	m := startMockNetwork(t, editAnswer(func(m *mockNetwork, answer *tuvalov1.WatchOpeningResponse) {
		if answer.Summary != nil {
			answer.Summary.Anchor = convert.EncodeAnchor(m.signAnchor(m.getMockBids()))
		}
		if isHonest.Load() {
			return
		}
		subset, key := m.getMockBids()[:3], m.Gateways[0].Key
		root := buildTree(subset).ComputeRoot(2)
		root.MayBeIncomplete = true
		root.Sign(key, m.Chain.ID, 0)
		if answer.BidCount, answer.BidSet = 3, m.signBidSet(key, 2, subset); answer.Summary != nil {
			answer.Summary.Root = convert.EncodeBidRoot(root)
		}
	}), 1000)
	// The lie lasts until the client asks whether the anchored bids still exist.
	m.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		isHonest.CompareAndSwap(false, path.Base(request.URL.Path) == "GetInclusion")
		return false
	}))
	connection := check(client.New(m.Genesis, client.Options{AcceptIncomplete: true}))
	defer connection.Close()
	opened, err := check(connection.NewExchange(m.ExchangeKey)).OpenRound(devnettest.NewContext(t), 2)
	require.NoError(t, err)
	require.Equal(t, m.getMockBids(), opened.Bids)
	require.NotNil(t, opened.Anchor)
}

func TestReleaseFollowsAnEarlyRound(t *testing.T) {
	for _, source := range []string{"the watch", "a poll, because the gateways stay silent", "a poll after the sequence"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			signed, ctx := make(chan struct{}), devnettest.NewContext(t)
			m := startEarlyNetwork(t, nil, func(ctx context.Context) { wakeup.Wait(ctx, signed, time.Hour) })
			requireRelease := func(early *client.EarlyRound) {
				release, err := early.WaitRelease(ctx)
				require.NoError(t, err)
				require.Equal(t, m.ComputeRelease(2), release)
			}
			for early, err := range m.exchange.OpenRoundsEarly(ctx, 2) {
				require.NoError(t, err)
				m.requireEarlyRound(t, early)
				defer requireRelease(early)
				if source == "the watch" {
					m.proxy.Store(new(func(http.ResponseWriter, *http.Request) bool { panic(http.ErrAbortHandler) }))
					close(signed)
				}
				if source != "a poll after the sequence" {
					requireRelease(early)
				}
				break
			}
		})
	}
}

func TestOrdinaryCallsWaitForTheSignature(t *testing.T) {
	t.Parallel()
	m, ctx := startEarlyNetwork(t, nil, waitForCancellation), devnettest.NewContext(t)
	opened, err := m.exchange.OpenRound(ctx, 2)
	require.NoError(t, err)
	require.Equal(t, m.ComputeRelease(2), opened.Release)
	for opened, err := range m.exchange.OpenRounds(ctx, 2) {
		require.NoError(t, err)
		require.Equal(t, m.ComputeRelease(2), opened.Release)
		break
	}
}

// The round key is verified first, so these releases meet the check that covers only the signature.
func TestReleaseAfterAVerifiedKeyIsVerifiedInEveryField(t *testing.T) {
	for name, lie := range map[string]func(release *network.Release, other network.Release){
		"signature":        func(release *network.Release, other network.Release) { release.Signature = other.Signature },
		"key as signature": func(release *network.Release, _ network.Release) { release.Signature = release.Key },
		"key":              func(release *network.Release, other network.Release) { release.Key = other.Key },
		"round":            func(release *network.Release, _ network.Release) { release.Round++ },
		"epoch":            func(release *network.Release, _ network.Release) { release.Epoch++ },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lieCount atomic.Int32
			m := startMockNetwork(t, func(_ context.Context, m *mockNetwork, message proto.Message) bool {
				if answer, _ := message.(*tuvalov1.WatchOpeningResponse); answer.GetSummary() != nil && lieCount.Add(1) <= 3 {
					release := m.ComputeRelease(2)
					lie(&release, m.ComputeRelease(3))
					answer.Summary.Release = convert.EncodeRelease(release)
				}
				return false
			}, 0)
			opened, err := m.exchange.OpenRound(devnettest.NewContext(t), 2)
			require.NoError(t, err)
			require.Equal(t, m.ComputeRelease(2), opened.Release)
			require.Greater(t, lieCount.Load(), int32(3))
		})
	}
}
