package gateway_test

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// sendEnrolment repeats request, as a client does, while the first gateway is unavailable.
func (n *fixture) sendEnrolment(request *tuvalov1.EnrollTradersRequest) (*tuvalov1.ChangeResult, error) {
	service := tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, n.gateways[0].URL)
	response, err := callUntilAvailable(n, func(ctx context.Context, request *connect.Request[tuvalov1.EnrollTradersRequest],
	) (*connect.Response[tuvalov1.EnrollTradersResponse], error) {
		return service.EnrollTraders(ctx, newTokenRequest(n.issueToken(n.ExchangeKey, time.Hour), request.Msg))
	}, request)
	return response.GetResult(), err
}

func newEnrolment(identity network.Identity, guard *tuvalov1.ChangeGuard) *tuvalov1.EnrollTradersRequest {
	return &tuvalov1.EnrollTradersRequest{Traders: []*tuvalov1.Trader{{Identity: identity[:]}}, Guard: guard}
}

func (n *fixture) requireNotEnrolled(identity network.Identity) {
	n.t.Helper()
	require.NotContains(n.t, requireValue(n.exchange.ListTraders(n.ctx))(n.t), client.Trader{Identity: identity})
}

// recoverFromEmptyDisks wipes every gateway, and returns once the first one has rebuilt the group.
func (n *fixture) recoverFromEmptyDisks() {
	devnettest.StopNodes(n.gateways...)
	for _, member := range n.gateways {
		require.NoError(n.t, os.RemoveAll(member.Config.DataDirectory))
		member.Start()
	}
	wait.UntilEvery(n.t, 100*time.Millisecond, func() error {
		return devnettest.RunCommandInProcess(n.ctx, "", io.Discard, "admin", "recover", "--admin", n.gateways[0].AdminURL)
	})
}

func TestLateEnrolmentWithoutAGuardUndoesNoRevocation(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	trader := network.GetIdentity(generateKey(t))
	for range 2 {
		require.False(t, requireValue(n.sendEnrolment(newEnrolment(trader, nil)))(t).GetConflict())
	}
	require.NoError(t, n.exchange.RevokeTraders(n.ctx, trader))
	_, err := n.sendEnrolment(newEnrolment(trader, nil))
	n.requireNotEnrolled(trader)
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	require.NoError(t, n.exchange.EnrollTraders(n.ctx, client.Trader{Identity: trader}))
}

func TestLateEnrolmentUndoesNoRevocationAcrossARecovery(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	var revision uint64
	enrollWithGuard := func(trader network.Identity) *tuvalov1.EnrollTradersRequest {
		request := newEnrolment(trader, &tuvalov1.ChangeGuard{ChangeId: []byte(rand.Text()[:16]), KnownRevision: revision})
		revision = requireValue(n.sendEnrolment(request))(t).GetRevision()
		return request
	}
	for range 5 {
		enrollWithGuard(network.GetIdentity(generateKey(t)))
	}
	revokedBefore, revokedAfter := network.GetIdentity(generateKey(t)), network.GetIdentity(generateKey(t))
	lateCopies := []*tuvalov1.EnrollTradersRequest{enrollWithGuard(revokedBefore)}
	require.NoError(t, n.exchange.RevokeTraders(n.ctx, revokedBefore))
	for range 5 {
		enrollWithGuard(network.GetIdentity(generateKey(t)))
	}
	lateCopies = append(lateCopies, enrollWithGuard(revokedAfter))

	n.recoverFromEmptyDisks()
	require.NoError(t, n.exchange.RevokeTraders(n.ctx, revokedAfter))
	for _, request := range lateCopies {
		requireValue(n.sendEnrolment(request))(t)
	}
	n.requireNotEnrolled(revokedBefore)
	n.requireNotEnrolled(revokedAfter)
	require.NoError(t, n.exchange.EnrollTraders(n.ctx, client.Trader{Identity: revokedBefore}))
}

func TestChangeWithAMisspeltFieldIsRefused(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	status := http.StatusServiceUnavailable
	wait.Until(t, wait.NewCheck("an answer", func() bool {
		url, body := n.gateways[0].URL+tuvalov1connect.ExchangeServiceRevokeTradersProcedure, strings.NewReader(`{"traders":[]}`)
		request := requireValue(http.NewRequestWithContext(n.ctx, http.MethodPost, url, body))(t)
		request.Header = http.Header{"Authorization": {"Bearer " + n.issueToken(n.ExchangeKey, time.Hour)}, "Content-Type": {"application/json"}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		status = response.StatusCode
		return status != http.StatusServiceUnavailable
	}))
	require.Equal(t, http.StatusBadRequest, status)
}

// The guards know revisions of the lost log that are far beyond its last revocation.
func TestLateEnrolmentFromAMuchLongerLostLogUndoesNoLaterRevocation(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	const workerCount, changeCount = 40, 30
	trader := network.GetIdentity(generateKey(t))
	enrollOthers := func() (revision uint64) {
		request := newEnrolment(network.GetIdentity(n.TraderKey), nil)
		var workers sync.WaitGroup
		for range workerCount {
			other := newEnrolment(network.GetIdentity(generateKey(t)), nil)
			workers.Go(func() {
				for range changeCount {
					_, err := n.sendEnrolment(other)
					assert.NoError(t, err)
				}
			})
		}
		workers.Wait()
		return requireValue(n.sendEnrolment(request))(t).GetRevision()
	}
	lostRevision := enrollOthers()
	n.recoverFromEmptyDisks()
	require.NoError(t, n.exchange.RevokeTraders(n.ctx, trader))
	require.Greater(t, enrollOthers(), lostRevision)
	// No log is known to have reached the second revision.
	for _, knownRevision := range []uint64{lostRevision, 1 << 40} {
		guard := &tuvalov1.ChangeGuard{ChangeId: make([]byte, 16), KnownRevision: knownRevision}
		require.True(t, requireValue(n.sendEnrolment(newEnrolment(trader, guard)))(t).GetConflict(), "revision %d", knownRevision)
	}
}

// delayingConn calls delay before each write of a size that only a large command has.
type delayingConn struct {
	net.Conn
	delay func()
}

func (c delayingConn) Write(data []byte) (int, error) {
	if len(data) > 8<<10 {
		c.delay()
	}
	return c.Conn.Write(data)
}

func TestChangeThatIsDelayedOnItsWayToTheLeaderDoesNotOutliveItsCredential(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	var onLargeWrite atomic.Pointer[func()]
	member := n.gateways[3] // It has no vote, so it forwards every command.
	dial := member.Environment.Dial
	member.Stop()
	member.Environment.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return delayingConn{conn, func() {
			if delay := onLargeWrite.Load(); delay != nil {
				(*delay)()
			}
		}}, nil
	}
	member.Start()
	request := &tuvalov1.EnrollTradersRequest{}
	for range 2000 {
		identity := network.GetIdentity(generateKey(t))
		request.Traders = append(request.Traders, &tuvalov1.Trader{Identity: identity[:]})
	}

	var err error
	// An attempt fails without a verdict while the gateway catches up, and on a slow machine.
	wait.Until(t, wait.NewCheck("a verdict on a delayed change", func() bool {
		token, id := n.issueCredential("desk", credential.ScopeManageTraders)
		onLargeWrite.Store(new(sync.OnceFunc(func() {
			assert.NoError(t, n.exchange.RevokeCredential(n.ctx, id))
		})))
		defer onLargeWrite.Store(nil)
		_, err = tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, member.URL).EnrollTraders(n.ctx, newTokenRequest(token, request))
		return connect.CodeOf(err) != connect.CodeUnavailable
	}))
	require.ErrorContains(t, err, "is revoked")
	require.Len(t, requireValue(n.exchange.ListTraders(n.ctx))(t), 1)
}
