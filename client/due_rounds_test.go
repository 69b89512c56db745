package client_test

import (
	"context"
	"errors"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The mock network has triggered round 7, whatever the local clock says.
func TestBidSealedToADueRoundIsNeverSent(t *testing.T) {
	for name, genesisOffset := range map[string]time.Duration{"fast clock": -time.Hour, "slow clock": time.Hour} {
		t.Run(name, func(t *testing.T) {
			ctx, m := devnettest.NewContext(t), startMockNetworkAt(t, time.Now().Add(genesisOffset), nil, 0)
			for _, round := range []network.Round{5, 7} {
				sealed := check(m.client.Seal(ctx, m.trader, round, []byte("1250")))
				prepared := check(check(m.client.Prepare(ctx, m.trader, round)).Seal(bid.NewID(), []byte("1250")))
				for _, late := range []*bid.Sealed{sealed, sealed, prepared} {
					_, err := m.client.Submit(ctx, late)
					require.ErrorIs(t, err, client.ErrTooLate)
				}
			}
			require.Empty(t, m.getRequests())

			_, err := m.client.Submit(ctx, check(m.client.Seal(ctx, m.trader, 8, []byte("1250"))))
			require.NoError(t, err, "the first round that is not due")
			_, err = m.client.Submit(ctx, m.bids[0].sealed)
			require.NoError(t, err, "a resubmission for a due round")
		})
	}
}

func TestBidIsNotSentAfterItsRoundHasBecomeDue(t *testing.T) {
	for name, observeRound := range map[string]func(*testing.T, *mockNetwork){
		"a release": func(t *testing.T, m *mockNetwork) { check(m.client.GetRelease(t.Context(), 9)) },
		"a watch": func(t *testing.T, m *mockNetwork) {
			for _, err := range m.client.WatchReleases(t.Context(), 9) {
				require.NoError(t, err)
				break
			}
		},
		"a trigger": func(t *testing.T, m *mockNetwork) {
			m.remainingCount.Store(math.MaxInt32)
			check(m.client.GetProgress(t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := devnettest.NewContext(t)
			m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, answer *tuvalov1.GetStatusResponse) { answer.Status.TriggeredRound = 9 }), 0)
			prepared, unsent, sent := check(m.client.Prepare(ctx, m.trader, 9)), m.sealBid(t), m.sealBid(t)
			check(m.client.Submit(ctx, sent))

			observeRound(t, m)
			late := []*bid.Sealed{unsent, check(prepared.Seal(bid.NewID(), []byte("1250"))), m.sealBid(t)}
			for _, sealed := range late {
				require.ErrorIs(t, client.CheckSecrecy(sealed), client.ErrTooLate)
				_, err := m.client.Submit(ctx, sealed)
				require.ErrorIs(t, err, client.ErrTooLate)
			}
			_, err := m.client.Submit(ctx, sent)
			require.NoError(t, err, "a resubmission")
			for _, request := range m.getRequests() {
				require.Equal(t, [][]byte{sent.Bytes()}, request)
			}
		})
	}
}

func TestRetryIsNotSentAfterItsRoundHasBecomeDue(t *testing.T) {
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	sealed := m.sealBid(t)
	failures := make(chan struct{}, 1)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, "/SubmitBids") {
			return false
		}
		failure := connect.NewError(connect.CodeUnavailable, errors.New("starting"))
		failure.Meta().Set(tuvalov1.NodeHeader, "true")
		failure.Meta().Set(convert.NothingStoredHeader, "true")
		_ = connect.NewErrorWriter().Write(writer, request, failure)
		wakeup.Signal(failures)
		return true
	}))
	result := make(chan error, 1)
	go func() { _, err := m.client.Submit(ctx, sealed); result <- err }()
	// One gateway is then called again, so the client has received its first failure.
	for range len(m.Genesis.Roster.Gateways) + 1 {
		<-failures
	}
	check(m.client.GetRelease(ctx, 9))
	err := <-result
	require.ErrorIs(t, err, client.ErrTooLate)
	require.ErrorContains(t, err, "unavailable: starting")
}

// Every node reports round 7, but the later rounds have been due for an hour.
func TestStaleTriggerDoesNotOverruleTheLocalClock(t *testing.T) {
	for name, markStale := range map[string]func(*mockNetwork, *tuvalov1.GetStatusResponse){
		"with its age": func(m *mockNetwork, answer *tuvalov1.GetStatusResponse) {
			answer.Status.TriggerAgeMs = new(uint64(time.Since(m.Genesis.GetTriggerTime(7)).Milliseconds()))
		},
		"of the gateways alone": func(m *mockNetwork, answer *tuvalov1.GetStatusResponse) {
			if _, isRegistry := m.Genesis.Roster.FindMember(network.RoleRegistry, network.Identity(answer.Status.GetIdentity())); isRegistry {
				answer.Status.TriggeredRound = uint64(m.Genesis.GetDueRound(time.Now()))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := devnettest.NewContext(t)
			m := startMockNetwork(t, editAnswer(markStale), math.MaxInt32)
			dueRound := m.Genesis.GetDueRound(time.Now())
			_, err := m.client.Submit(ctx, m.sealBid(t))
			require.ErrorIs(t, err, client.ErrTooLate)
			require.Empty(t, m.getRequests())
			require.Greater(t, check(m.client.FindRoundAfter(ctx, 2)), dueRound)
		})
	}
}

// Every node reports a stale round 7, an hour behind the local clock. Either that trigger was late, or the clock is fast.
func TestStaleTriggerFarBehindTheLocalClockDecidesNothing(t *testing.T) {
	for name, markStale := range map[string]func(*mockNetwork, *tuvalov1.GetStatusResponse){
		"that had arrived late": func(_ *mockNetwork, answer *tuvalov1.GetStatusResponse) {
			answer.Status.TriggerAgeMs = new(uint64(2000))
		},
		"without an age": func(_ *mockNetwork, answer *tuvalov1.GetStatusResponse) {
			answer.Status.Problems = []string{"no trigger has been received for 1h"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, m := devnettest.NewContext(t), startMockNetwork(t, editAnswer(markStale), math.MaxInt32)
			sealed := check(check(bid.NewSealer(bid.NewTarget(m.Chain.ID, m.GetEntry(9).Epoch, 9))).Encapsulate(m.trader).Seal(bid.NewID(), nil))
			require.Less(t, check(m.client.GetProgress(ctx)).CutoffRound, network.Round(100))
			withTimeout := func() context.Context {
				callContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
				t.Cleanup(cancel)
				return callContext
			}
			_, err := m.client.FindRoundAfter(withTimeout(), 2)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			_, err = m.client.Submit(withTimeout(), sealed)
			require.ErrorIs(t, err, client.ErrNotSent)
			require.NotErrorAs(t, err, new(*client.UnknownOutcomeError))
			_, err = m.client.Submit(withTimeout(), check(bid.Parse(sealed.Bytes())))
			require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
			require.ErrorContains(t, err, client.ErrNotSent.Error())
			require.Empty(t, m.getRequests())

			// The triggers resume during the call, and show that the clock is fast.
			m.remainingCount.Store(9)
			require.Less(t, check(m.client.FindRoundAfter(ctx, 2)), network.Round(100))
			m.remainingCount.Store(0)
			require.EqualValues(t, 9, check(m.client.FindRoundAfter(ctx, 2)))
			check(m.client.Submit(ctx, m.sealBid(t)))
		})
	}
}

// The registry has paused, and the local clock is 3 s ahead of the nodes' time.
func TestSlightlyFastClockDoesNotMoveARelativeRoundInAPause(t *testing.T) {
	t.Parallel()
	const lead = 3 * time.Second
	ctx := devnettest.NewContext(t)
	m := startMockNetwork(t, editAnswer(func(m *mockNetwork, answer *tuvalov1.GetStatusResponse) {
		answer.Status.TriggerAgeMs = new(uint64((time.Since(m.Genesis.GetTriggerTime(7)) - lead).Milliseconds()))
	}), math.MaxInt32)
	callContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := m.client.FindRoundAfter(callContext, 2)
	require.ErrorIs(t, err, context.DeadlineExceeded, "it must wait for the next current trigger")
	m.remainingCount.Store(0)
	require.EqualValues(t, 9, check(m.client.FindRoundAfter(ctx, 2)))
}

func TestRelativeRoundWaitsForTheCutoffOfASlowGateway(t *testing.T) {
	ctx := devnettest.NewContext(t)
	m := startMockNetwork(t, func(ctx context.Context, m *mockNetwork, answer proto.Message) bool {
		response, isStatus := answer.(*tuvalov1.GetStatusResponse)
		if !isStatus {
			return false
		}
		response.Status.TriggeredRound = uint64(m.Genesis.GetDueRound(time.Now()))
		identity := network.Identity(response.Status.GetIdentity())
		if _, isGateway := m.Genesis.Roster.FindMember(network.RoleGateway, identity); isGateway {
			response.Status.CutoffRound = response.Status.GetTriggeredRound() + 1000
			wakeup.Sleep(ctx, time.Second) // The gateway's latency.
		}
		return true
	}, 0)
	cutoff := m.Genesis.GetDueRound(time.Now()) + 1000
	require.Greater(t, check(m.client.FindRoundAfter(ctx, 1)), cutoff)
}

func TestSilenceDoesNotConfirmASlowClock(t *testing.T) {
	ctx := devnettest.NewContext(t)
	m := startMockNetworkAt(t, time.Now().Add(time.Hour), withholdAnswer[*tuvalov1.GetStatusResponse], math.MaxInt32)
	sealed := check(m.client.Seal(ctx, m.trader, 7, []byte("1250")))
	m.remainingCount.Store(0)
	_, err := m.client.Submit(ctx, sealed)
	require.ErrorIs(t, err, client.ErrTooLate)
}

func TestParsedBidIsNotSentAfterItsKey(t *testing.T) {
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	parsed := check(bid.Parse(m.sealBid(t).Bytes()))
	_, err := m.client.Submit(ctx, parsed)
	require.NoError(t, err, "before the round is due")
	sentCount := len(m.getRequests())

	late := check(bid.Parse(check(m.client.Seal(ctx, m.trader, 7, []byte("1250"))).Bytes()))
	released := check(bid.Parse(m.sealBid(t).Bytes()))
	check(m.client.GetRelease(ctx, released.Round))
	for _, sealed := range []*bid.Sealed{late, released} {
		_, err = m.client.Submit(ctx, sealed)
		require.ErrorIs(t, err, client.ErrTooLate)
	}
	for _, request := range m.getRequests()[sentCount:] {
		require.Equal(t, [][]byte{parsed.Bytes()}, request, "only a late hedge of the first bid may arrive")
	}
}

func TestParsedBidOfAnUnreadableRoundHasAnUnknownOutcome(t *testing.T) {
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		writer.Header().Set(tuvalov1.NodeHeader, "true")
		failure := connect.NewError(connect.CodeFailedPrecondition, errors.New("past retention"))
		return strings.HasSuffix(request.URL.Path, "/GetInclusion") && connect.NewErrorWriter().Write(writer, request, failure) == nil
	}))
	_, err := m.client.Submit(ctx, m.bids[0].sealed)
	require.IsType(t, &client.UnknownOutcomeError{}, err)
	require.ErrorIs(t, err, client.ErrExpired)
	require.Empty(t, m.getRequests())
}

func TestParsedBidOfAMarkedRoundHasItsReceipt(t *testing.T) {
	ctx := devnettest.NewContext(t)
	m := startMockNetwork(t, editAnswer(func(m *mockNetwork, answer *tuvalov1.GetInclusionResponse) {
		root := buildTree(m.getMockBids()).ComputeRoot(2)
		root.MayBeIncomplete = true
		root.Sign(m.Gateways[0].Key, m.Chain.ID, 0)
		answer.Root = convert.EncodeBidRoot(root)
	}), math.MaxInt32)
	require.Equal(t, m.bids[0].sealed.ID, check(m.client.Submit(ctx, m.bids[0].sealed)).BidID)
	require.Positive(t, m.appliedCount.Load())
}

// The exchange may have opened the bid before a recovery lost it.
func TestAbsenceFromAMarkedRoundIsAnUnknownOutcome(t *testing.T) {
	m := startMockNetwork(t, editAnswer(func(m *mockNetwork, answer *tuvalov1.GetInclusionResponse) {
		root := buildTree(nil).ComputeRoot(2)
		root.MayBeIncomplete = true
		root.Sign(m.Gateways[0].Key, m.Chain.ID, 0)
		answer.Reset()
		answer.Root = convert.EncodeBidRoot(root)
	}), math.MaxInt32)
	_, err := m.client.Submit(devnettest.NewContext(t), m.bids[0].sealed)
	require.IsType(t, &client.UnknownOutcomeError{}, err)
	require.ErrorIs(t, err, client.ErrIncomplete)
	require.NotErrorIs(t, err, client.ErrTooLate)
}

func TestBidIsNotSentOverAConnectionThatOpensAfterItsKey(t *testing.T) {
	t.Parallel()
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	linkContext, restoreLink := context.WithCancel(ctx)
	defer restoreLink()
	sender := check(client.New(m.Genesis, client.Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		if slices.ContainsFunc(m.Genesis.Roster.Gateways, func(gateway network.Member) bool { return strings.HasSuffix(gateway.URL, address) }) {
			<-linkContext.Done()
		}
		return new(net.Dialer).DialContext(ctx, protocol, address)
	}}))
	defer sender.Close()
	sealed, result := check(sender.Seal(ctx, m.trader, 9, []byte("1250"))), make(chan error, 1)
	check(sender.GetProgress(ctx))
	go func() { _, err := sender.Submit(ctx, sealed); result <- err }()
	check(sender.GetRelease(ctx, 9)) // A keyper answers after the hedge delay, in which Submit starts its dial.
	restoreLink()
	require.ErrorIs(t, <-result, client.ErrTooLate)
	require.Empty(t, m.getRequests())
}
