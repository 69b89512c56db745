package client_test

import (
	"io"
	"net/http"
	"path"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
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
	t.Log(<-result)
	knownbug.ExpectFailure(t, "a bid that no gateway has received is sent after its key", func(t require.TestingT) {
		require.Empty(t, m.getRequests())
	})
}
