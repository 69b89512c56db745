package client_test

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// No round is released. The first is 20 s ahead, because a stream widens its window only if it began before that round's trigger.
func TestStreamInAnOutageFitsTheDefaultConnectionsOfNginx(t *testing.T) {
	t.Parallel()
	// Each call takes up to two of the 768 worker_connections.
	const maxWatchCount = 768 / 2
	m := startMockNetwork(t, nil, 0)
	// A stream that watched every round within its horizon would reach maxWatchCount in half of this time.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var watchCount atomic.Int32
	var isExhausted atomic.Bool
	m.withholdRounds(func(request *http.Request, count int32) {
		if "http://"+request.Host == m.Genesis.Roster.Gateways[0].URL && watchCount.Add(count) > maxWatchCount {
			isExhausted.Store(true)
			cancel()
		}
	})
	for _, err := range m.exchange.OpenRounds(ctx, m.Genesis.GetDueRound(time.Now().Add(20*time.Second))) {
		require.Error(t, ctx.Err(), "the stream ended with %v", err)
	}
	require.False(t, isExhausted.Load())
}

func TestStreamWithAFastClockWarnsOnlyOfOverdueRounds(t *testing.T) {
	t.Parallel()
	// By the local clock, the round has been due for almost an hour.
	const firstRound = 1000
	for name, triggeredRound := range map[string]uint64{"not due": 1, "overdue": 2 * firstRound} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, answer *tuvalov1.GetStatusResponse) {
				answer.Status.TriggeredRound, answer.Status.TriggerAgeMs = triggeredRound, new(uint64(0))
			}), math.MaxInt32)
			m.withholdRounds(func(*http.Request, int32) {})
			var warnings bytes.Buffer
			c := check(client.New(m.Genesis, client.Options{Logger: slog.New(slog.NewTextHandler(&warnings, nil))}))
			ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
			defer cancel()
			for _, err := range check(c.NewExchange(m.ExchangeKey)).OpenRounds(ctx, firstRound) {
				require.ErrorIs(t, err, context.DeadlineExceeded)
			}
			c.Close()
			require.Equal(t, triggeredRound > firstRound, bytes.Contains(warnings.Bytes(), []byte("overdue")), warnings.String())
		})
	}
}

// withholdRounds schedules every round and releases none. addWatches gets 1 at the start of a watch, and -1 at its end.
func (m *mockNetwork) withholdRounds(addWatches func(request *http.Request, count int32)) {
	watchHandler := connect.NewServerStreamHandler(tuvalov1connect.OpeningServiceWatchOpeningProcedure,
		func(ctx context.Context, _ *connect.Request[tuvalov1.WatchOpeningRequest], stream *connect.ServerStream[tuvalov1.WatchOpeningResponse]) error {
			err := stream.Send(&tuvalov1.WatchOpeningResponse{})
			<-ctx.Done()
			return err
		})
	assignmentHandler := connect.NewUnaryHandlerSimple(tuvalov1connect.ScheduleServiceGetAssignmentProcedure,
		func(_ context.Context, request *tuvalov1.GetAssignmentRequest) (*tuvalov1.GetAssignmentResponse, error) {
			return encodeEntry(m.GetEntry(network.Round(request.GetRound()))), nil
		})
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		switch path.Base(request.URL.Path) {
		case "GetAssignment":
			assignmentHandler.ServeHTTP(writer, request)
		case "WatchOpening":
			addWatches(request, 1)
			defer addWatches(request, -1)
			watchHandler.ServeHTTP(writer, request)
		default:
			return false
		}
		return true
	}))
}
