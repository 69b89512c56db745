package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestStoredBidHasAnUnknownOutcomeIfItsResubmissionReachesNoGateway(t *testing.T) {
	t.Parallel()
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	sealed := m.sealBid(t)
	check(m.client.Submit(ctx, sealed))
	restarted := check(client.New(m.Genesis, client.Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		if slices.ContainsFunc(m.Genesis.Roster.Gateways, func(gateway network.Member) bool { return strings.HasSuffix(gateway.URL, address) }) {
			return nil, &net.OpError{Op: "dial", Err: errors.New("the gateway is down")}
		}
		return new(net.Dialer).DialContext(ctx, protocol, address)
	}}))
	defer restarted.Close()
	for _, stored := range []*bid.Sealed{sealed, check(bid.Parse(sealed.Bytes()))} {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		_, err := restarted.Submit(ctx, stored)
		cancel()
		require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, client.ErrNotSent)
	}
}

// newRefusalHandler answers a SubmitBids request of one bid with refusal.
func newRefusalHandler(refusal *tuvalov1.Refusal) http.Handler {
	return connect.NewUnaryHandlerSimple(tuvalov1connect.BidServiceSubmitBidsProcedure,
		func(context.Context, *tuvalov1.SubmitBidsRequest) (*tuvalov1.SubmitBidsResponse, error) {
			return &tuvalov1.SubmitBidsResponse{Verdicts: []*tuvalov1.Verdict{{Outcome: &tuvalov1.Verdict_Refusal{Refusal: refusal}}}}, nil
		})
}

func TestOverloadedGatewayDoesNotRefuseAStoredBid(t *testing.T) {
	t.Parallel()
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	sealed, unsent := m.sealBid(t), m.sealBid(t)
	check(m.client.Submit(ctx, sealed))
	handler := newRefusalHandler(&tuvalov1.Refusal{Reason: tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED, Limit: tuvalov1.Limit_LIMIT_GATEWAY_LOAD})
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isSubmission := request.URL.Path == tuvalov1connect.BidServiceSubmitBidsProcedure
		if isSubmission {
			handler.ServeHTTP(writer, request)
		}
		return isSubmission
	}))
	for _, stored := range []*bid.Sealed{sealed, check(bid.Parse(sealed.Bytes()))} {
		_, err := m.client.Submit(ctx, stored)
		require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
		require.NotErrorIs(t, err, client.ErrRateLimited)
		_, err = m.client.Submit(ctx, unsent)
		require.ErrorIs(t, err, client.ErrOverloaded)
	}
}

func TestRefusalForALostSetIsAKindOfRateLimit(t *testing.T) {
	t.Parallel()
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	sealed := m.sealBid(t)
	handler := newRefusalHandler(&tuvalov1.Refusal{Reason: tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED, Limit: tuvalov1.Limit_LIMIT_SET_LOST})
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != tuvalov1connect.BidServiceSubmitBidsProcedure {
			return false
		}
		handler.ServeHTTP(writer, request)
		return true
	}))
	_, err := m.client.Submit(ctx, sealed)
	require.ErrorIs(t, err, client.ErrSetLost)
	require.ErrorIs(t, err, client.ErrRateLimited)
}

// The first copy may be in the log and not committed yet, or still on its way.
func TestRefusalByALimitDoesNotDenyAnEarlierCopy(t *testing.T) {
	t.Parallel()
	for reason, expected := range map[tuvalov1.RefusalReason]error{
		tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED:     client.ErrRateLimited,
		tuvalov1.RefusalReason_REFUSAL_REASON_ROUND_SHARE_USED: client.ErrRoundShareUsed,
		tuvalov1.RefusalReason_REFUSAL_REASON_MARKET_RETIRING:  client.ErrMarketRetiring,
		tuvalov1.RefusalReason_REFUSAL_REASON_NOT_ENROLLED:     client.ErrNotEnrolled,
		tuvalov1.RefusalReason_REFUSAL_REASON_UNSCHEDULED:      client.ErrUnscheduled,

		tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_CLOSED: client.ErrTooLate,
		tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_FULL:   client.ErrRoundFull,
	} {
		t.Run(reason.String(), func(t *testing.T) {
			ctx, m := devnettest.NewContext(t), startMockNetwork(t, editAnswer(func(_ *mockNetwork, answer *tuvalov1.SubmitBidsResponse) {
				answer.Verdicts[0].Outcome = &tuvalov1.Verdict_Refusal{Refusal: &tuvalov1.Refusal{Reason: reason}}
			}), math.MaxInt32)
			_, err := m.client.Submit(ctx, check(bid.Parse(m.sealBid(t).Bytes())))
			require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
			require.ErrorContains(t, err, expected.Error())
			require.NotErrorIs(t, err, expected)
			require.NotErrorAs(t, err, new(*client.RefusalError))
		})
	}
}

func TestBidWhoseDelayedCopyIsStoredAfterEnrolmentWasNotCalledRefused(t *testing.T) {
	t.Parallel()
	cluster, ctx := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1}), devnettest.NewContext(t)
	connection, exchange := devnettest.Connect(t, cluster)
	trader := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	sealed := check(connection.Seal(ctx, trader, check(connection.FindRoundAfter(ctx, 5000)), []byte("1250")))
	delayedCopy := connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}})
	_, err := connection.Submit(ctx, check(bid.Parse(sealed.Bytes())))

	require.NoError(t, exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(trader)}))
	check(tuvalov1connect.NewBidServiceClient(http.DefaultClient, cluster.Genesis.Roster.Gateways[0].URL).SubmitBids(ctx, delayedCopy))
	require.NotNil(t, check(connection.LookupBid(ctx, trader, sealed.ID)).Receipt)
	require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
	require.ErrorContains(t, err, client.ErrNotEnrolled.Error())
	require.NotErrorIs(t, err, client.ErrNotEnrolled)
}

func TestParsedBidForARoundBeforeTheScheduleIsRefused(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		writer.Header().Set(tuvalov1.NodeHeader, "true")
		return request.URL.Path == tuvalov1connect.ScheduleServiceGetAssignmentProcedure &&
			connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeNotFound, nil)) == nil
	}))
	_, err := m.client.Submit(devnettest.NewContext(t), check(bid.Parse(m.bids[0].sealed.Bytes())))
	require.ErrorIs(t, err, client.ErrUnscheduled)
}

func TestRefusalDoesNotDenyTheCopyOfAPendingCall(t *testing.T) {
	t.Parallel()
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	var refusedAddresses sync.Map
	repeating := check(client.New(m.Genesis, client.Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
		if err == nil {
			refusedAddresses.Store([2]string{conn.LocalAddr().String(), address}, true)
		}
		return conn, err
	}}))
	defer repeating.Close()
	received, markReceived := context.WithCancel(ctx)
	enrolled, markEnrolled := context.WithCancel(ctx)
	handler := newRefusalHandler(&tuvalov1.Refusal{Reason: tuvalov1.RefusalReason_REFUSAL_REASON_NOT_ENROLLED})
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != tuvalov1connect.BidServiceSubmitBidsProcedure {
			return false
		}
		if _, isRefused := refusedAddresses.Load([2]string{request.RemoteAddr, request.Host}); isRefused {
			handler.ServeHTTP(writer, request)
			return true
		}
		markReceived()
		<-enrolled.Done()
		return false
	}))
	sealed, firstResult := m.sealBid(t), make(chan error, 1)
	go func() { _, err := m.client.Submit(ctx, sealed); firstResult <- err }()
	<-received.Done()
	_, err := repeating.Submit(ctx, sealed)
	markEnrolled()
	require.NoError(t, <-firstResult)
	require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
	require.ErrorContains(t, err, client.ErrNotEnrolled.Error())
}
