package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// countTimeoutsOnSlowUplink submits bidCount of the largest bids over a simulated link that all requests share, in virtual time.
func countTimeoutsOnSlowUplink(t *testing.T, gatewayCount, bidCount int, bytesPerSecond rate.Limit, timeout time.Duration) (timeoutCount int) {
	const packetSize = 1500
	genesis := networktest.New(t, networktest.Options{Gateways: gatewayCount}).Genesis
	parsed, err := bid.Parse(append([]byte{1}, make([]byte, bid.MaxSealedSize-1)...))
	require.NoError(t, err)
	tooLate := &tuvalov1.Verdict{Outcome: &tuvalov1.Verdict_Refusal{Refusal: &tuvalov1.Refusal{Reason: tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE}}}
	errs := make([]error, bidCount)
	synctest.Test(t, func(t *testing.T) {
		link, mux := rate.NewLimiter(bytesPerSecond, packetSize), http.NewServeMux()
		mux.Handle(tuvalov1connect.BidServiceSubmitBidsProcedure, connect.NewUnaryHandlerSimple(tuvalov1connect.BidServiceSubmitBidsProcedure,
			func(ctx context.Context, request *tuvalov1.SubmitBidsRequest) (*tuvalov1.SubmitBidsResponse, error) {
				for range len(request.GetBids()) * bid.MaxSealedSize / packetSize {
					if !wakeup.Sleep(ctx, link.ReserveN(time.Now(), packetSize).Delay()) {
						return nil, ctx.Err()
					}
				}
				return &tuvalov1.SubmitBidsResponse{Verdicts: slices.Repeat([]*tuvalov1.Verdict{tooLate}, len(request.GetBids()))}, nil
			}))
		listener := &pipeListener{connections: make(chan net.Conn, 100), closed: make(chan struct{})}
		server := &http.Server{Handler: mux, Protocols: new(http.Protocols)}
		server.Protocols.SetUnencryptedHTTP2(true)
		go server.Serve(listener) //nolint:errcheck // It ends with ErrServerClosed.
		defer server.Close()
		connection, err := New(genesis, Options{Dial: listener.dial})
		require.NoError(t, err)
		defer connection.Close()

		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var submitters sync.WaitGroup
		for index := range errs {
			// A bid that has been sent before needs no status, which these nodes do not serve.
			sealed := parsed.WithDueCheck(func() bool { return false })
			sealed.AddSentCopies(1)
			submitters.Go(func() { _, errs[index] = connection.Submit(ctx, sealed) })
			synctest.Wait() // Every run has the same batches.
		}
		submitters.Wait()
	})
	for _, err := range errs {
		if !errors.Is(err, ErrTooLate) {
			require.ErrorIs(t, err, context.DeadlineExceeded)
			timeoutCount++
		}
	}
	return timeoutCount
}

func TestBidsThatNeedHalfOfTheirTimeoutAt512KbitsGetTheirVerdicts(t *testing.T) {
	const bidCount, bytesPerSecond, timeout = 20, 64_000, 10 * time.Second
	require.Zero(t, countTimeoutsOnSlowUplink(t, 1, bidCount, bytesPerSecond, timeout), "a single gateway gets no hedges")
	require.Zero(t, countTimeoutsOnSlowUplink(t, 5, bidCount, bytesPerSecond, timeout))
}
