package client

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// connectToPunctualGateway returns a client of a gateway without a cutoff margin, which calls onSubmit and then refuses the bid as ErrRoundFull.
func connectToPunctualGateway(t *testing.T, genesis *network.Genesis, sendMargin time.Duration, onSubmit func(context.Context)) *Client {
	mux, networkID := http.NewServeMux(), genesis.ComputeID()
	mux.Handle(tuvalov1connect.NodeServiceGetStatusProcedure, connect.NewUnaryHandlerSimple(tuvalov1connect.NodeServiceGetStatusProcedure,
		func(context.Context, *tuvalov1.GetStatusRequest) (*tuvalov1.GetStatusResponse, error) {
			due := genesis.GetDueRound(time.Now())
			return &tuvalov1.GetStatusResponse{Status: &tuvalov1.NodeStatus{
				NetworkId: networkID[:], Identity: genesis.Roster.Gateways[0].Identity[:], FirstScheduledRound: 1, LastScheduledRound: 1000,
				TriggeredRound: uint64(due), CutoffRound: uint64(due), TriggerAgeMs: new(uint64(time.Since(genesis.GetTriggerTime(due)).Milliseconds())),
			}}, nil
		}))
	mux.Handle(tuvalov1connect.BidServiceSubmitBidsProcedure, connect.NewUnaryHandlerSimple(tuvalov1connect.BidServiceSubmitBidsProcedure,
		func(ctx context.Context, _ *tuvalov1.SubmitBidsRequest) (*tuvalov1.SubmitBidsResponse, error) {
			onSubmit(ctx)
			refusal := &tuvalov1.Refusal{Reason: tuvalov1.RefusalReason_REFUSAL_REASON_ROUND_FULL}
			return &tuvalov1.SubmitBidsResponse{Verdicts: []*tuvalov1.Verdict{{Outcome: &tuvalov1.Verdict_Refusal{Refusal: refusal}}}}, nil
		}))
	listener := &pipeListener{connections: make(chan net.Conn, 100), closed: make(chan struct{})}
	server := &http.Server{Handler: mux, Protocols: new(http.Protocols)}
	server.Protocols.SetUnencryptedHTTP2(true)
	go server.Serve(listener) //nolint:errcheck // It ends with ErrServerClosed.
	connection, err := New(genesis, Options{Dial: listener.dial, SendMargin: sendMargin})
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(); server.Close() })
	return connection
}

func newGenesisAndBid(t *testing.T, round network.Round) (*network.Genesis, *bid.Sealed) {
	// A bubble's clock starts at the year 2000.
	genesis := networktest.New(t, networktest.Options{Gateways: 1, Period: time.Second, GenesisTime: time.Date(1999, 12, 31, 23, 59, 0, 0, time.UTC)}).Genesis
	parsed, err := bid.Parse(append([]byte{1}, make([]byte, bid.MaxSealedSize-1)...))
	require.NoError(t, err)
	parsed.Round = round
	return genesis, parsed
}

func TestNoBidLeavesWithinTheSendMargin(t *testing.T) {
	const round = 100
	genesis, parsed := newGenesisAndBid(t, round)
	for name, test := range map[string]struct {
		sendMargin, timeUntilDue time.Duration
		isSent                   bool
	}{
		"before the default":    {0, 101 * time.Millisecond, true},
		"within the default":    {0, 99 * time.Millisecond, false},
		"before a wider margin": {5 * time.Second, 5001 * time.Millisecond, true},
		"within a wider margin": {5 * time.Second, 4999 * time.Millisecond, false},
		"without a margin":      {NoSendMargin, time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var bidCount atomic.Int32
				connection := connectToPunctualGateway(t, genesis, test.sendMargin, func(context.Context) { bidCount.Add(1) })
				sealed := connection.MarkUnsent(parsed)
				time.Sleep(time.Until(genesis.GetTriggerTime(round)) - test.timeUntilDue) // In virtual time.
				_, submitError := connection.Submit(t.Context(), sealed)
				nextRound, err := connection.FindRoundAfter(t.Context(), 1)
				require.NoError(t, err)
				require.Equal(t, test.isSent, bidCount.Load() > 0)
				if test.isSent {
					require.ErrorIs(t, submitError, ErrRoundFull)
					require.EqualValues(t, round, nextRound)
				} else {
					require.ErrorIs(t, submitError, ErrTooLate)
					require.EqualValues(t, round+1, nextRound)
				}
			})
		})
	}
}

// A pipe does not show its send queue, so an unanswered bid counts as one that the kernel may retransmit.
func TestQueuedBidIsResetAtTheSendMargin(t *testing.T) {
	const round = 100
	genesis, parsed := newGenesisAndBid(t, round)
	for _, sendMargin := range []time.Duration{DefaultSendMargin, 30 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			resetTimes := make(chan time.Time, 1)
			connection := connectToPunctualGateway(t, genesis, sendMargin, func(request context.Context) {
				<-request.Done()
				resetTimes <- time.Now()
				cancel()
			})
			sealed, deadline := connection.MarkUnsent(parsed), genesis.GetTriggerTime(round).Add(-sendMargin)
			time.Sleep(time.Until(deadline) - 5*time.Millisecond) // In virtual time.
			_, err := connection.Submit(ctx, sealed)
			require.ErrorAs(t, err, new(*UnknownOutcomeError))
			require.WithinDuration(t, deadline, <-resetTimes, minUploadCheckDelay)
		})
	}
}
