package client_test

import (
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

// Polling a backlog would take one round trip per round.
func TestOutageThatEndsAsAStreamTimesOutStartsNoPolling(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	// A node's outage ends with the first request for its latest round.
	var recoveredHosts sync.Map
	var pollCount atomic.Int32
	m.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		switch path.Base(request.URL.Path) {
		case "GetRound":
			if _, isRecovered := recoveredHosts.LoadOrStore(request.Host, true); isRecovered {
				pollCount.Add(1)
			}
		case "WatchRounds":
			if _, isRecovered := recoveredHosts.Load(request.Host); !isRecovered {
				<-request.Context().Done()
				return true
			}
		}
		return false
	}))
	for release, err := range m.client.WatchReleases(devnettest.NewContext(t), 1) {
		require.NoError(t, err)
		require.EqualValues(t, 1, release.Round)
		break
	}
	require.Zero(t, pollCount.Load())
}
