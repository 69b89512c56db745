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

// sealLargeRound replaces the bids by bidCount valid ones that share an encapsulation.
func (m *mockNetwork) sealLargeRound(t *testing.T, bidCount int) {
	target := bid.NewTarget(m.Chain.ID, m.GetEntry(2).Epoch, 2)
	sealer, err := bid.NewSealer(target)
	require.NoError(t, err)
	opener, err := bid.NewOpener(target, m.ComputeRelease(2).Key)
	require.NoError(t, err)
	encapsulation := sealer.Encapsulate(m.trader)
	var key bid.Key
	m.bids = make([]mockBid, bidCount)
	for index := range m.bids {
		id := bid.NewID()
		sealed, err := encapsulation.Seal(id, id[:])
		require.NoError(t, err)
		if index == 0 {
			points, _ := bid.DecodePoints([]*bid.Sealed{sealed})
			key = opener.DeriveKeys([]bid.KeyRequest{{Trader: sealed.Trader, Point: points[0]}})[0]
		}
		m.bids[index] = mockBid{sealed, key, client.OpenedBid{Trader: sealed.Trader, ID: id, Hash: sealed.ComputeHash(), Payload: id[:]}}
	}
}

// The stream of stripe 0 sends no key. Other gateways are asked for the end of it, and a second attempt supplies the rest.
func TestStolenKeysCannotChangeTheResult(t *testing.T) {
	for name, edit := range map[string]func(context.Context, *tuvalov1.GetBidKeysResponse){
		"correct":   func(context.Context, *tuvalov1.GetBidKeysResponse) {},
		"wrong":     func(_ context.Context, answer *tuvalov1.GetBidKeysResponse) { clear(answer.Keys) },
		"truncated": func(_ context.Context, answer *tuvalov1.GetBidKeysResponse) { answer.Keys = answer.Keys[1:] },
		"withheld":  func(ctx context.Context, _ *tuvalov1.GetBidKeysResponse) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isStolen atomic.Bool
			m := startMockNetwork(t, func(ctx context.Context, _ *mockNetwork, answer proto.Message) bool {
				switch answer := answer.(type) {
				case *tuvalov1.StreamBidKeysResponse:
					if answer.Indexes[0] == 0 && !isStolen.Load() {
						answer.Keys = nil
					}
				case *tuvalov1.GetBidKeysResponse:
					isStolen.Store(true)
					edit(ctx, answer)
				}
				return false
			}, 0)
			m.keepsStreamsOpen.Store(true)
			m.sealLargeRound(t, 600*len(m.Gateways))
			opened, err := m.exchange.OpenRound(devnettest.NewContext(t), 2)
			if err != nil || !reflect.DeepEqual(opened.Bids, m.getMockBids()) {
				t.Fatalf("OpenRound returned the error %v, or wrong bids", err)
			}
		})
	}
}
