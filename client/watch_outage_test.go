package client_test

import (
	"context"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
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

// Every stream is silent, as at a paused node or behind a proxy that buffers it, and only one keyper answers polls.
func TestWatchAsksAllNodesAtOnceForAnOverdueRelease(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	var silentPollCount atomic.Int32
	allAreAsked, markAllAsked := context.WithCancel(t.Context())
	defer markAllAsked()
	m.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		switch method := path.Base(request.URL.Path); {
		case method == "GetRound" && "http://"+request.Host == m.Genesis.Roster.Keypers[0].URL:
			<-allAreAsked.Done()
			return false
		case method == "GetRound":
			defer silentPollCount.Add(-1)
			if int(silentPollCount.Add(1)) == len(m.Gateways)+len(m.Keypers)-1 {
				markAllAsked()
			}
		case method != "WatchRounds":
			return false
		}
		<-request.Context().Done()
		return true
	}))
	require.NoError(t, checkWatch(devnettest.NewContext(t), m))
}

// A poll takes a round trip per round, so it must not displace the streams.
func TestBacklogIsStreamedAfterAPollHasEndedTheOutage(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, func(ctx context.Context, m *mockNetwork, answer proto.Message) bool {
		switch answer := answer.(type) {
		case *tuvalov1.GetRoundResponse:
			if answer.GetRelease().GetRound() == 1 {
				return true
			}
			<-ctx.Done()
		case *tuvalov1.WatchRoundsResponse:
			if m.appliedCount.Load() == 0 {
				<-ctx.Done()
			}
		}
		return false
	}, 0)
	require.NoError(t, checkWatch(devnettest.NewContext(t), m))
}
