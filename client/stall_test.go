package client_test

import (
	"context"
	"io"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// The watches of a released round end with its summary, so only the later calls meet the end of the credential.
func TestCredentialThatEndsAfterTheWatchesEndsTheOpening(t *testing.T) {
	t.Parallel()
	m, refuse := startMockNetwork(t, nil, 0), answerCode(connect.CodeUnauthenticated)
	m.interceptRequests("GetSealedBids", refuse, refuse, refuse)
	_, err := m.exchange.OpenRound(devnettest.NewContext(t), 2)
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), err)
	require.NotErrorIs(t, err, context.DeadlineExceeded)
}

// A proxy answers pings itself, so nothing shows that its connection to a gateway is dead.
func TestOpeningRepeatsRequestsThatAProxyHasLost(t *testing.T) {
	t.Parallel()
	checkOpeningRepeatsLostRequests(t, startMockNetwork(t, nil, 0))
}

func TestOpeningRepeatsLostRequestsDespiteASlowClock(t *testing.T) {
	t.Parallel()
	checkOpeningRepeatsLostRequests(t, startMockNetworkAt(t, time.Now().Add(time.Hour), nil, 0))
}

func checkOpeningRepeatsLostRequests(t *testing.T, m *mockNetwork) {
	var lostRequests sync.Map
	m.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if method := path.Base(request.URL.Path); method != "WatchOpening" && method != "GetSealedBids" {
			return false
		}
		_, isRepeated := lostRequests.LoadOrStore(request.Host+request.URL.Path, true)
		if !isRepeated {
			<-request.Context().Done()
		}
		return !isRepeated
	}))
	m.exchange, _ = m.connectExchangeWith(t, client.Options{})
	require.NoError(t, checkOpen(devnettest.NewContext(t), m))
}

func TestBidThatIsTooLargeForAProxyBlocksNoOther(t *testing.T) {
	t.Parallel()
	m, ctx := startMockNetwork(t, nil, 0), devnettest.NewContext(t)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isTooLarge := request.ContentLength > 12<<10
		if isTooLarge {
			_, _ = io.Copy(io.Discard, request.Body)
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
		}
		return isTooLarge
	}))
	prepared := check(m.client.Prepare(ctx, m.trader, 9))
	for range 100 { // More than the client's request slots.
		var smallBids, largeBid errgroup.Group
		largeContext, cancelLarge := context.WithCancel(ctx)
		large, small := check(prepared.Seal(bid.NewID(), make([]byte, bid.MaxPayloadSize))), check(prepared.Seal(bid.NewID(), nil))
		for index := range 8 {
			if index == 4 {
				largeBid.Go(func() error { _, err := m.client.Submit(largeContext, large); return err })
			}
			smallBids.Go(func() error { _, err := m.client.Submit(ctx, small); return err })
		}
		err := smallBids.Wait()
		cancelLarge()
		require.NoError(t, err)
		require.Error(t, largeBid.Wait())
	}
}

// Requests that share a slow uplink advance together, so too many of them would all time out.
func TestClientSendsFewBytesBeforeItsFirstAnswer(t *testing.T) {
	t.Parallel()
	const bidCount = 200
	answering, startAnswering := context.WithCancel(t.Context())
	defer startAnswering()
	var startedCount atomic.Int32
	m := startMockNetwork(t, func(ctx context.Context, _ *mockNetwork, answer proto.Message) bool {
		if _, isVerdict := answer.(*tuvalov1.SubmitBidsResponse); isVerdict {
			select {
			case <-answering.Done():
			case <-ctx.Done():
			}
		}
		return false
	}, 0)
	ctx := devnettest.NewContext(t)
	prepared := check(m.client.Prepare(ctx, m.trader, 9))
	var submitters errgroup.Group
	for range bidCount {
		sealed := check(prepared.Seal(bid.NewID(), make([]byte, bid.MaxPayloadSize)))
		submitters.Go(func() error {
			startedCount.Add(1)
			_, err := m.client.Submit(ctx, sealed)
			return err
		})
	}
	// A hedge follows 150 ms of silence, in which an unlimited client sends everything.
	sentBids := map[string]int{}
	wait.Until(t, wait.NewCheck("a bid is hedged", func() (isHedged bool) {
		clear(sentBids)
		for _, request := range m.getRequests() {
			for _, data := range request {
				sentBids[string(data)]++
				isHedged = isHedged || sentBids[string(data)] > 1
			}
		}
		return isHedged && startedCount.Load() == bidCount
	}))
	startAnswering()
	require.NoError(t, submitters.Wait())
	require.LessOrEqual(t, len(sentBids), 10)
}
