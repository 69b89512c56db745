package client_test

import (
	"io"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// The proxy discards each copy that is written before the key, as a silently dropped connection does.
func TestUnansweredBidIsNotRepeatedAfterItsKey(t *testing.T) {
	t.Parallel()
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	sealed := m.sealBid(t)
	var isReleased atomic.Bool
	written, released := make(chan struct{}, 1), make(chan struct{})
	m.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) != "SubmitBids" || isReleased.Load() {
			return false
		}
		_, _ = io.Copy(io.Discard, request.Body)
		wakeup.Signal(written)
		select {
		case <-released:
		case <-request.Context().Done():
		}
		panic(http.ErrAbortHandler)
	}))
	result := make(chan error, 1)
	go func() { _, err := m.client.Submit(ctx, sealed); result <- err }()
	<-written
	check(m.client.GetRelease(ctx, 9))
	isReleased.Store(true)
	close(released)
	require.ErrorIs(t, <-result, client.ErrTooLate)
	require.Empty(t, m.getRequests())
}

func TestUnansweredBidThatItsRoundHoldsHasItsReceipt(t *testing.T) {
	t.Parallel()
	cluster, ctx := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: time.Second}), devnettest.NewContext(t)
	observer, _ := devnettest.Connect(t, cluster)
	round := check(observer.FindRoundAfter(ctx, 5))
	sealed := check(observer.Seal(ctx, cluster.TraderKey, round, []byte("1250")))
	// The round gets a copy that the client of sealed knows only as written.
	check(observer.Submit(ctx, check(bid.Parse(sealed.Bytes()))))
	sealed.AddWrittenCopies(1)
	check(observer.GetRelease(ctx, round))
	require.Equal(t, sealed.ComputeHash(), check(observer.Submit(ctx, sealed)).BidHash)
}
