package client_test

import (
	"context"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// No round is released. The first is 20 s ahead, because a stream widens its window only if it began before that round's trigger.
func TestStreamInAnOutageFitsTheDefaultConnectionsOfNginx(t *testing.T) {
	t.Parallel()
	// Each call takes up to two of the 768 worker_connections.
	const maxWatchCount = 768 / 2
	m := startMockNetwork(t, nil, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var watchCount atomic.Int32
	var isExhausted atomic.Bool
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
			if "http://"+request.Host == m.Genesis.Roster.Gateways[0].URL {
				defer watchCount.Add(-1)
				if watchCount.Add(1) > maxWatchCount {
					isExhausted.Store(true)
					cancel()
				}
			}
			watchHandler.ServeHTTP(writer, request)
		default:
			return false
		}
		return true
	}))
	for _, err := range m.exchange.OpenRounds(ctx, m.Genesis.GetDueRound(time.Now().Add(20*time.Second))) {
		require.Error(t, ctx.Err(), "the stream ended with %v", err)
	}
	knownbug.ExpectFailure(t, "one stream watches more rounds at a gateway than a default nginx can proxy", func(t require.TestingT) {
		require.False(t, isExhausted.Load())
	})
}
