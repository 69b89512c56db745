package client_test

import (
	"net/http"
	"path"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

// A discard or a recovery can shorten a round after the watches have ended. Only a new watch shows that.
func TestOpeningWatchesAgainOnceTheGatewaysDenyTheBidsOfTheirSet(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	var mutex sync.Mutex
	var denialCount int
	var hasWatchedAgain bool
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		mutex.Lock()
		defer mutex.Unlock()
		switch path.Base(request.URL.Path) {
		case "WatchOpening":
			// The first watches have all arrived after that many denials.
			hasWatchedAgain = hasWatchedAgain || denialCount > 20
		case "GetSealedBids":
			if denialCount++; !hasWatchedAgain {
				answerCode(connect.CodeNotFound)(writer, request)
				return true
			}
		}
		return false
	}))
	require.Equal(t, m.getMockBids(), check(m.exchange.OpenRound(devnettest.NewContext(t), 2)).Bids)
}
