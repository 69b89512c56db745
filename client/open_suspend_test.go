package client_test

import (
	"context"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// outageMock closes the rounds up to lastRound, and withholds their releases until keypersReturned is closed.
type outageMock struct {
	tuvalov1connect.UnimplementedOpeningServiceHandler
	*mockNetwork
	lastRound       network.Round
	keypersReturned chan struct{}
	// The sealed bids of withheldRound are not served.
	withheldRound atomic.Uint64

	mutex                     sync.Mutex
	bidsByRound               map[network.Round][]mockBid
	watchCounts, servedCounts map[network.Round]int
}

type gatewayIndexKey struct{}

func startOutageMock(t *testing.T, lastRound network.Round) *outageMock {
	m := &outageMock{
		mockNetwork: startMockNetwork(t, nil, 0), lastRound: lastRound, keypersReturned: make(chan struct{}),
		bidsByRound: map[network.Round][]mockBid{}, watchCounts: map[network.Round]int{}, servedCounts: map[network.Round]int{},
	}
	openingPath, openingHandler := tuvalov1connect.NewOpeningServiceHandler(m)
	assignmentHandler := connect.NewUnaryHandlerSimple(tuvalov1connect.ScheduleServiceGetAssignmentProcedure,
		func(_ context.Context, request *tuvalov1.GetAssignmentRequest) (*tuvalov1.GetAssignmentResponse, error) {
			return encodeEntry(m.GetEntry(network.Round(request.GetRound()))), nil
		})
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		switch {
		case path.Base(request.URL.Path) == "GetAssignment":
			assignmentHandler.ServeHTTP(writer, request)
		case path.Dir(request.URL.Path)+"/" == openingPath:
			index := slices.IndexFunc(m.Genesis.Roster.Gateways, func(member network.Member) bool { return member.URL == "http://"+request.Host })
			openingHandler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), gatewayIndexKey{}, index)))
		default:
			return false
		}
		return true
	}))
	return m
}

// setBids gives round count new bids, each with its own encapsulation.
func (m *outageMock) setBids(round network.Round, count int) {
	target := bid.NewTarget(m.Chain.ID, m.GetEntry(round).Epoch, round)
	sealer, opener := check(bid.NewSealer(target)), check(bid.NewOpener(target, m.ComputeRelease(round).Key))
	bids := make([]mockBid, count)
	for index := range bids {
		opened := client.OpenedBid{ID: bid.ID{byte(index)}, Trader: network.GetIdentity(m.trader), Payload: []byte{byte(round), byte(index)}}
		sealed := check(sealer.Encapsulate(m.trader).Seal(opened.ID, opened.Payload))
		opened.Hash = sealed.ComputeHash()
		bids[index] = mockBid{sealed, computeValues(opener, []*bid.Sealed{sealed})[0], opened}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bidsByRound[round] = bids
}

func (m *outageMock) getBids(round uint64) []mockBid {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.bidsByRound[network.Round(round)]
}

func (m *outageMock) getOpenedBids(round network.Round) []client.OpenedBid {
	return convert.Map(m.getBids(uint64(round)), func(mock mockBid) client.OpenedBid { return mock.opened })
}

// addCount returns the new count of round.
func (m *outageMock) addCount(counts map[network.Round]int, round network.Round, difference int) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	counts[round] += difference
	return counts[round]
}

func (m *outageMock) WatchOpening(ctx context.Context, request *connect.Request[tuvalov1.WatchOpeningRequest],
	stream *connect.ServerStream[tuvalov1.WatchOpeningResponse],
) error {
	round, key := network.Round(request.Msg.GetRound()), m.Gateways[ctx.Value(gatewayIndexKey{}).(int)].Key
	m.addCount(m.watchCounts, round, 1)
	defer m.addCount(m.watchCounts, round, -1)
	if round > m.lastRound {
		<-ctx.Done()
		return ctx.Err()
	}
	bids := m.getOpenedBids(round)
	response := &tuvalov1.WatchOpeningResponse{BidCount: uint64(len(bids)), BidSet: m.signBidSet(key, round, bids), ServesPairingValues: true}
	if err := stream.Send(response); err != nil {
		return err
	}
	select {
	case <-m.keypersReturned:
	case <-ctx.Done():
		return ctx.Err()
	}
	set := buildTree(bids).ComputeBidSet(round)
	anchor := &proof.Anchor{BidSet: set, Signatures: networktest.SignVotes(m.Registries, len(m.Registries), set.ComputeAnchorDigest(m.Chain.ID))}
	response.BidSet, response.Summary = nil, &tuvalov1.RoundSummary{
		Release: convert.EncodeRelease(m.ComputeRelease(round)), Root: convert.EncodeBidRoot(m.signRoot(key, round, bids)), Anchor: convert.EncodeAnchor(anchor),
	}
	return stream.Send(response)
}

func (m *outageMock) GetSealedBids(_ context.Context, request *connect.Request[tuvalov1.GetSealedBidsRequest],
) (*connect.Response[tuvalov1.GetSealedBidsResponse], error) {
	if request.Msg.GetRound() == m.withheldRound.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	answer := &tuvalov1.GetSealedBidsResponse{}
	for _, mock := range m.getBids(request.Msg.GetRound())[request.Msg.GetFirstIndex():][:request.Msg.GetCount()] {
		answer.SealedBids, answer.Sizes = append(answer.SealedBids, mock.sealed.Bytes()...), append(answer.Sizes, uint32(len(mock.sealed.Bytes())))
	}
	m.addCount(m.servedCounts, network.Round(request.Msg.GetRound()), len(answer.Sizes))
	return connect.NewResponse(answer), nil
}

func (m *outageMock) GetPairingValues(ctx context.Context, request *connect.Request[tuvalov1.GetPairingValuesRequest],
) (*connect.Response[tuvalov1.GetPairingValuesResponse], error) {
	select {
	case <-m.keypersReturned:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	answer := &tuvalov1.GetPairingValuesResponse{}
	for _, index := range request.Msg.GetIndexes() {
		answer.Values = append(answer.Values, m.getBids(request.Msg.GetRound())[index].value...)
	}
	return connect.NewResponse(answer), nil
}

func TestRoundsOfAnOutageArePreparedAndOpenWithTheirFinalBids(t *testing.T) {
	t.Parallel()
	const smallRound, largeRound, replacedRound, grownRound, wrongValueRound, lastRound = 70, 71, 72, 73, 74, 75
	m := startOutageMock(t, lastRound)
	for round, count := range map[network.Round]int{smallRound: 5, largeRound: 130, replacedRound: 70, grownRound: 5, wrongValueRound: 70} {
		m.setBids(round, count)
	}
	m.bidsByRound[wrongValueRound][69].value = m.bidsByRound[wrongValueRound][0].value
	ctx, results := devnettest.NewContext(t), make(chan []*client.OpenedRound, 1)
	go func() {
		var rounds []*client.OpenedRound
		for opened, err := range m.exchange.OpenRounds(ctx, 1) {
			if rounds = append(rounds, opened); err != nil || len(rounds) == lastRound {
				break
			}
		}
		results <- rounds
	}()
	for round := network.Round(smallRound); round <= wrongValueRound; round++ {
		require.Eventually(t, func() bool {
			return m.addCount(m.servedCounts, round, 0) >= len(m.getBids(uint64(round))) && m.addCount(m.watchCounts, round, 0) == 0
		}, devnettest.Timeout, time.Millisecond, "round %d is not suspended", round)
	}
	m.withheldRound.Store(largeRound)
	m.setBids(replacedRound, 70)
	m.setBids(grownRound, 70)
	close(m.keypersReturned)
	rounds := <-results
	require.Len(t, rounds, lastRound)
	for index, opened := range rounds {
		require.NotNil(t, opened, "round %d", index+1)
		require.Equal(t, m.ComputeRelease(network.Round(index+1)), opened.Release)
		require.Equal(t, append([]client.OpenedBid{}, m.getOpenedBids(opened.Release.Round)...), opened.Bids)
	}
}
