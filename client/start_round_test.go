package client_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// The mock nodes, like those of the fifth version, implement neither GetFirstUnreleasedRound nor GetFirstUnopenedRound.
func TestFindRoundReleasedAfterReturnsTheDueRoundOfNodesWithoutItsCalls(t *testing.T) {
	for name, hasStalledNode := range map[string]bool{"AllAnswer": false, "OneStalls": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMockNetwork(t, nil, 0)
			m.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
				isStalled := hasStalledNode && strings.HasSuffix(m.Genesis.Roster.Keypers[0].URL, request.Host) && strings.HasSuffix(request.URL.Path, "/GetFirstUnreleasedRound")
				if isStalled {
					<-request.Context().Done()
				}
				return isStalled
			}))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			round, err := m.client.FindRoundReleasedAfter(ctx, time.Now().Add(time.Hour))
			require.NoError(t, err)
			require.NoError(t, ctx.Err(), "the call has waited for the stalled node")
			// The nodes always report round 7, so the client's clock offset depends on the duration of the call.
			period := m.Genesis.GetPeriod()
			require.InDelta(t, int64(7+time.Hour/period), int64(round), float64(time.Minute/period))
		})
	}
}

// The latest release of the mock nodes is round 7, so all later rounds are overdue at startedAt.
func TestFindRoundReleasedAfterIncludesTheOverdueRoundsOfNodesWithoutItsCalls(t *testing.T) {
	t.Parallel()
	m, startedAt := startMockNetwork(t, nil, 0), time.Now().Add(time.Hour)
	round, err := m.client.FindRoundReleasedAfter(devnettest.NewContext(t), startedAt)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "a watch that starts in an outage omits the overdue releases of nodes of the fifth version", func(t require.TestingT) {
		require.LessOrEqual(t, int(round), 8)
	})
}
