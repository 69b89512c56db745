package gateway_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// refusalTimeout is far above the second within which a gateway stops serving a credential.
const refusalTimeout = 30 * time.Second

func generateKey(t testing.TB) ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	return key
}

func (n *fixture) issueToken(key ed25519.PrivateKey, lifetime time.Duration) string {
	return requireValue(credential.IssueToken(key, n.client.GetChain().ID, lifetime))(n.t)
}

// issueCredential returns a token of a new credential, which lasts an hour, and the credential's ID.
func (n *fixture) issueCredential(name string, scope credential.Scope) (token string, id credential.ID) {
	return n.issueCredentialFor(name, scope, time.Hour)
}

func (n *fixture) issueShortCredential() (token string, id credential.ID) {
	return n.issueCredentialFor("short", credential.ScopeReadBids, time.Second)
}

func (n *fixture) issueCredentialFor(name string, scope credential.Scope, lifetime time.Duration) (token string, id credential.ID) {
	networkID := n.client.GetChain().ID
	issued := requireValue(credential.Issue(n.ExchangeKey, networkID, networkID, name, lifetime, scope))(n.t)
	return issued.AttachGrant(n.issueToken(issued.Key, time.Hour)), requireValue(issued.ReadGrant())(n.t).ID
}

func (n *fixture) rotateRootKey() ed25519.PrivateKey {
	next := generateKey(n.t)
	require.True(n.t, requireValue(n.client.RotateRootKey(n.ctx, n.ExchangeKey, network.GetIdentity(next)))(n.t).Committed)
	return next
}

func newTokenRequest[T any](token string, message *T) *connect.Request[T] {
	request := connect.NewRequest(message)
	request.Header().Set("Authorization", "Bearer "+token)
	return request
}

func (n *fixture) enrollTrader(member *devnettest.InProcessNode, token string, identity network.Identity) error {
	message := &tuvalov1.EnrollTradersRequest{Traders: []*tuvalov1.Trader{{Identity: identity[:]}}}
	_, err := tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, member.URL).EnrollTraders(n.ctx, newTokenRequest(token, message))
	return err
}

// isolate cuts member off from all nodes, until the returned function is called.
func (n *fixture) isolate(member *devnettest.InProcessNode) (reconnect func()) {
	n.Links.Block(func(from, _ string) bool { return from == member.PeerAddress })
	return func() { n.Links.Block(func(_, _ string) bool { return false }) }
}

// startWaitingCall opens a round that is an hour ahead, and returns once member holds the call.
func (n *fixture) startWaitingCall(member *devnettest.InProcessNode, token string) (waitForEnd func() error) {
	ctx, cancel := context.WithCancel(n.ctx)
	n.t.Cleanup(cancel)
	round := requireValue(n.client.FindRoundAfter(n.ctx, 36_000))(n.t)
	result := make(chan error, 1)
	go func() {
		for ctx.Err() == nil {
			if _, err := n.openRound(member, round, token); connect.CodeOf(err) != connect.CodeUnavailable {
				result <- err
				return
			}
		}
	}()
	wait.Until(n.t, wait.NewCheck("a waiting call", func() bool {
		return devnettest.RequireRuntimeMetric(n.t, member.Server.Runtime, "tuvalo_gateway_open_streams") > 0
	}))
	return func() error {
		select {
		case err := <-result:
			return err
		case <-time.After(refusalTimeout):
			return errors.New("the call is still waiting")
		}
	}
}

func restartWithClockOffset(member *devnettest.InProcessNode, offset time.Duration) {
	member.Stop()
	member.Environment.Now = func() time.Time { return time.Now().Add(offset) }
	member.Start()
}

// issueExpiredToken returns a token of the root key whose leeway ends after remaining.
func (n *fixture) issueExpiredToken(remaining time.Duration) string {
	claims := jwt.MapClaims{
		"aud": "tuvalo/exchange/v1/" + n.client.GetChain().ID.String(), "exp": time.Now().Add(remaining - credential.MaxClockSkew).Unix(),
	}
	return requireValue(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(n.ExchangeKey))(n.t)
}

func TestGatewayThatMissedARotationCommitsNothingForTheFormerRootKey(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	member, formerToken := n.gateways[3], n.issueToken(n.ExchangeKey, time.Hour)
	wait.Until(t, func() error { return n.enrollTrader(member, formerToken, network.GetIdentity(n.TraderKey)) })
	reconnect := n.isolate(member)
	next := n.rotateRootKey()

	intruder, results := network.GetIdentity(generateKey(t)), make(chan error, 1)
	go func() { results <- n.enrollTrader(member, formerToken, intruder) }()
	// The isolated gateway cannot tell the new key from a wrong one, so it must not refuse it for good.
	nextToken := n.issueToken(next, time.Hour)
	ctx, cancel := context.WithTimeout(n.ctx, 500*time.Millisecond)
	defer cancel()
	service := tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, member.URL)
	_, nextErr := service.ListTraders(ctx, newTokenRequest(nextToken, &tuvalov1.ListTradersRequest{}))
	reconnect()

	require.Error(t, <-results)
	for _, trader := range requireValue(requireValue(n.client.NewExchange(next))(t).ListTraders(n.ctx))(t) {
		require.NotEqual(t, intruder, trader.Identity)
	}
	require.Contains(t, []connect.Code{connect.CodeDeadlineExceeded, connect.CodeUnavailable}, connect.CodeOf(nextErr))
	wait.Until(t, func() error { return n.enrollTrader(member, nextToken, network.GetIdentity(n.TraderKey)) })
}

func TestFormerRootKeyReadsNothingOnceItsRotationIsAcknowledged(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	member, round, formerToken := n.gateways[3], n.storeBid([]byte("secret")).Round, n.issueToken(n.ExchangeKey, time.Hour)
	wait.Until(t, func() error { _, err := n.openRound(member, round, formerToken); return err })
	n.isolate(member)
	n.rotateRootKey()
	payloads, _ := n.openRound(member, round, formerToken)
	require.Empty(t, payloads)
}

func TestWrongClockOfAGatewayDecidesNoAccess(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	fast, slow, round := n.gateways[0], n.gateways[3], n.storeBid(nil).Round
	restartWithClockOffset(fast, 2*time.Hour)
	restartWithClockOffset(slow, -2*time.Hour)
	validToken, _ := n.issueCredential("reader", credential.ScopeReadBids)
	shortToken, _ := n.issueShortCredential()
	require.NoError(t, wait.Poll(refusalTimeout, func() error { _, err := n.openRound(fast, round, validToken); return err }))
	require.NoError(t, wait.Poll(refusalTimeout, wait.NewCheck("a refusal of the expired credential", func() bool {
		_, err := n.openRound(slow, round, shortToken)
		return connect.CodeOf(err) == connect.CodeUnauthenticated
	})))
}

func TestIsolatedGatewayServesNoRound(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	member, round := n.gateways[3], n.storeBid([]byte("secret")).Round
	readerToken, _ := n.issueCredential("reader", credential.ScopeReadBids)
	rootToken := n.issueToken(n.ExchangeKey, time.Hour)
	reads := map[string]func() error{
		"credential": func() error { _, err := n.openRound(member, round, readerToken); return err },
		"root key":   func() error { _, err := n.openRound(member, round, rootToken); return err },
		"no credential": func() error {
			_, err := newBidClient(member).GetBidRoot(n.ctx, connect.NewRequest(&tuvalov1.GetBidRootRequest{Round: uint64(round)}))
			return err
		},
	}
	waitForRefusal := func(name string) error {
		return wait.Poll(refusalTimeout, wait.NewCheck("a refusal for "+name, func() bool { return connect.CodeOf(reads[name]()) == connect.CodeUnavailable }))
	}
	for _, read := range reads {
		wait.Until(t, read)
	}

	// The registry knows of a new root key or generation, and only the leader of a revocation.
	registry := n.GetNodes(network.RoleRegistry)[0]
	n.Links.Block(func(from, to string) bool {
		return from == member.PeerAddress && to != registry.PeerAddress && to != from
	})
	require.NoError(t, waitForRefusal("credential"))
	reconnect := n.isolate(member)
	results := make(chan error)
	for name := range reads {
		go func() { results <- waitForRefusal(name) }()
	}
	for range reads {
		require.NoError(t, <-results)
	}
	reconnect()
	for _, read := range reads {
		wait.Until(t, read)
	}
}

func TestWaitingCallEndsWithItsAuthority(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	readerToken, readerID := n.issueCredential("reader", credential.ScopeReadBids)
	waitForEnd := n.startWaitingCall(n.gateways[0], readerToken)
	require.NoError(t, n.exchange.RevokeCredential(n.ctx, readerID))
	require.ErrorContains(t, waitForEnd(), "unauthenticated: credential \"reader\"")

	// Released SDKs wait with a token of 10 minutes, and send a new one only after a retryable error.
	farRound := requireValue(n.client.FindRoundAfter(n.ctx, 36_000))(t)
	wait.Until(t, wait.NewCheck("a call that outlives its token", func() bool {
		_, err := n.openRound(n.gateways[3], farRound, n.issueExpiredToken(2*time.Second))
		return strings.Contains(err.Error(), "unavailable: the token expired")
	}))

	waitForEnd = n.startWaitingCall(n.gateways[1], n.issueToken(n.ExchangeKey, time.Hour))
	n.rotateRootKey()
	require.ErrorContains(t, waitForEnd(), "has been replaced")
}

// logBuffer is safe for concurrent use.
type logBuffer struct {
	mutex sync.Mutex
	data  bytes.Buffer
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.data.Write(line)
}

func (b *logBuffer) takeText() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	defer b.data.Reset()
	return b.data.String()
}

func TestEveryRefusedCredentialIsLoggedAndNoneAsAnAct(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	member, log := n.gateways[3], &logBuffer{}
	member.Setup = func(runtime *node.Runtime) error {
		runtime.Log = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn}))
		return gateway.Setup(runtime)
	}
	restartWithClockOffset(member, 0)
	requireLoggedRefusal := func(expectedCode connect.Code, expectedText string, call func() error) {
		t.Helper()
		// Each attempt may be refused for another cause, and the gateway logs only 100 refusals at once.
		wait.UntilEvery(t, 50*time.Millisecond, wait.NewCheck(expectedCode.String(), func() bool {
			log.takeText()
			return connect.CodeOf(call()) == expectedCode
		}))
		text := log.takeText()
		require.Regexp(t, `msg="credential refused".*`+expectedText, text)
		require.NotContains(t, text, "administrative act")
	}
	deskToken, deskID := n.issueCredential("desk", credential.ScopeManageTraders)
	enrollWith := func(token string) func() error {
		return func() error { return n.enrollTrader(member, token, network.GetIdentity(n.TraderKey)) }
	}

	requireLoggedRefusal(connect.CodePermissionDenied, deskID.String(), func() error {
		service := tuvalov1connect.NewCredentialServiceClient(http.DefaultClient, member.URL)
		_, err := service.RevokeCredential(n.ctx, newTokenRequest(deskToken, &tuvalov1.RevokeCredentialRequest{Id: make([]byte, 32)}))
		return err
	})
	shortToken, shortID := n.issueShortCredential()
	requireLoggedRefusal(connect.CodeUnauthenticated, shortID.String(), enrollWith(shortToken))
	n.rotateRootKey()
	requireLoggedRefusal(connect.CodeUnauthenticated, deskID.String(), enrollWith(deskToken))
	requireLoggedRefusal(connect.CodeUnauthenticated, "credential=root", enrollWith(n.issueToken(n.ExchangeKey, time.Hour)))
}
