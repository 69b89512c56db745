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

// connectToPunctualGateway returns a client of a gateway without a cutoff margin, which counts its bids and refuses them as ErrRoundFull.
func connectToPunctualGateway(t *testing.T, genesis *network.Genesis, sendMargin time.Duration, bidCount *atomic.Int32) *Client {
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
		func(context.Context, *tuvalov1.SubmitBidsRequest) (*tuvalov1.SubmitBidsResponse, error) {
			bidCount.Add(1)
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

func TestNoBidLeavesWithinTheSendMargin(t *testing.T) {
	const round = 100
	// A bubble's clock starts at the year 2000.
	genesis := networktest.New(t, networktest.Options{Gateways: 1, Period: time.Second, GenesisTime: time.Date(1999, 12, 31, 23, 59, 0, 0, time.UTC)}).Genesis
	parsed, err := bid.Parse(append([]byte{1}, make([]byte, bid.MaxSealedSize-1)...))
	require.NoError(t, err)
	parsed.Round = round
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
				connection := connectToPunctualGateway(t, genesis, test.sendMargin, &bidCount)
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
