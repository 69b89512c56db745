package client_test

import (
	"context"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

// sealLargeRound replaces the bids by bidCount valid ones of which every 10 share an encapsulation.
func (m *mockNetwork) sealLargeRound(t *testing.T, bidCount int) {
	target := bid.NewTarget(m.Chain.ID, m.GetEntry(2).Epoch, 2)
	sealer, err := bid.NewSealer(target)
	require.NoError(t, err)
	opener, err := bid.NewOpener(target, m.ComputeRelease(2).Key)
	require.NoError(t, err)
	var encapsulation *bid.Encapsulation
	var key bid.Key
	m.bids = make([]mockBid, bidCount)
	for index := range m.bids {
		if index%10 == 0 {
			encapsulation = sealer.Encapsulate(m.trader)
		}
		id := bid.NewID()
		sealed, err := encapsulation.Seal(id, id[:])
		require.NoError(t, err)
		if index%10 == 0 {
			points, _ := bid.DecodePoints([]*bid.Sealed{sealed})
			key = opener.DeriveKeys([]bid.KeyRequest{{Trader: sealed.Trader, Point: points[0]}})[0]
		}
		m.bids[index] = mockBid{sealed, key, client.OpenedBid{Trader: sealed.Trader, ID: id, Hash: sealed.ComputeHash(), Payload: id[:]}}
	}
}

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

// The round has several parts of bids and of keys, and two answers with keys are edited.
func TestFaultyKeyAnswersCannotChangeALargeRound(t *testing.T) {
	for name, edit := range map[string]func(context.Context, *tuvalov1.GetBidKeysResponse){
		"correct":   func(context.Context, *tuvalov1.GetBidKeysResponse) {},
		"wrong":     func(_ context.Context, answer *tuvalov1.GetBidKeysResponse) { clear(answer.Keys) },
		"truncated": func(_ context.Context, answer *tuvalov1.GetBidKeysResponse) { answer.Keys = answer.Keys[1:] },
		"withheld":  func(ctx context.Context, _ *tuvalov1.GetBidKeysResponse) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMockNetwork(t, func(ctx context.Context, m *mockNetwork, answer proto.Message) bool {
				keys, isKeys := answer.(*tuvalov1.GetBidKeysResponse)
				if isKeys && m.remainingCount.Add(-1) >= 0 {
					edit(ctx, keys)
				}
				return false
			}, 2)
			m.sealLargeRound(t, 600*len(m.Gateways))
			opened, err := m.exchange.OpenRound(devnettest.NewContext(t), 2)
			if err != nil || !reflect.DeepEqual(opened.Bids, m.getMockBids()) {
				t.Fatalf("OpenRound returned the error %v, or wrong bids", err)
			}
		})
	}
}
