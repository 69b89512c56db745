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
	"golang.org/x/sync/errgroup"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Gateways restart one after another, each with a wrong clock at first. The watch of an empty round is silent.
func TestRefusalsAtDifferentTimesDoNotEndAnOpening(t *testing.T) {
	t.Parallel()
	const restartInterval = 3 * time.Second
	m := startMockNetwork(t, nil, 0)
	var restartedHosts sync.Map
	closed, closeRound := context.WithCancel(t.Context())
	defer closeRound()
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) != "WatchOpening" {
			return false
		}
		index := slices.IndexFunc(m.Genesis.Roster.Gateways, func(gateway network.Member) bool { return gateway.URL == "http://"+request.Host })
		if _, hasRestarted := restartedHosts.LoadOrStore(request.Host, true); !hasRestarted && index < 2 {
			wakeup.Sleep(request.Context(), time.Duration(index)*restartInterval)
			answerCode(connect.CodeUnauthenticated)(writer, request)
			return true
		}
		if index == 1 {
			closeRound()
		}
		<-closed.Done()
		return false
	}))
	require.NoError(t, checkOpen(devnettest.NewContext(t), m))
}

func TestRoundThatWasRefusedAheadOfItsTurnIsRequestedAgain(t *testing.T) {
	t.Parallel()
	checkRefusalAheadOfTurn(t, 0)
}

func TestRefusalThatArrivesInTheRoundsTurnDoesNotEndTheSequence(t *testing.T) {
	t.Parallel()
	checkRefusalAheadOfTurn(t, 600*time.Millisecond)
}

// checkRefusalAheadOfTurn refuses the requests that start while the caller handles round 1, each after responseDelay.
func checkRefusalAheadOfTurn(t *testing.T, responseDelay time.Duration) {
	refuse := func(writer http.ResponseWriter, request *http.Request) bool {
		wakeup.Sleep(request.Context(), responseDelay)
		answerCode(connect.CodeUnauthenticated)(writer, request)
		return true
	}
	ctx, expected := devnettest.NewContext(t), network.Round(1)
	// Round 2 gets no summary before the refusals start, and then loses its watches.
	refusing, startRefusing := context.WithCancel(ctx)
	defer startRefusing()
	var hasRecovered atomic.Bool
	m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, summary *tuvalov1.RoundSummary) {
		if summary.GetRelease().GetRound() == 2 && !hasRecovered.Load() {
			<-refusing.Done()
			panic(http.ErrAbortHandler)
		}
	}), 1000)
	m.bids = nil
	for opened, err := range m.exchange.OpenRounds(ctx, 1) {
		require.NoError(t, err)
		require.Equal(t, expected, opened.Release.Round)
		if expected++; expected > 2 {
			break
		}
		m.proxy.Store(&refuse)
		startRefusing()
		wakeup.Sleep(ctx, 500*time.Millisecond) // The duration of the fault.
		hasRecovered.Store(true)
		m.proxy.Store(nil)
	}
}

func TestAnOverdueRoundReportsNoErrorThatHasPassed(t *testing.T) {
	t.Parallel()
	line := repeatAfterPause(func() string {
		m := startMockNetwork(t, withholdAnswer[*tuvalov1.RoundSummary], 1000)
		var hasFailed atomic.Bool
		m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
			if path.Base(request.URL.Path) != "WatchOpening" || hasFailed.Swap(true) {
				return false
			}
			answerCode(connect.CodeResourceExhausted)(writer, request)
			return true
		}))
		exchange, lines := m.connectExchange(t)
		ctx, cancel := context.WithCancel(devnettest.NewContext(t))
		defer cancel()
		var call errgroup.Group
		call.Go(func() error { _, err := exchange.OpenRound(ctx, 2); return err })
		line := <-lines
		cancel()
		require.ErrorContains(t, call.Wait(), "the gateways' close")
		return line
	})
	require.NotContains(t, line, "resource_exhausted")
	require.Contains(t, line, "the gateways' close")
}
