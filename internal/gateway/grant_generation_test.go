package gateway_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// issueSkewedToken returns a token of a new credential from an issuer whose clock is clockOffset ahead.
func (n *fixture) issueSkewedToken(clockOffset time.Duration, generation *uint64) string {
	key := generateKey(n.t)
	claims := jwt.MapClaims{
		"iss": network.GetIdentity(n.ExchangeKey).String(), "sub": network.GetIdentity(key).String(),
		"aud": "tuvalo/grant/v1/" + n.client.GetChain().ID.String(), "name": "desk", "scopes": []credential.Scope{credential.ScopeManageTraders},
		"exp": time.Now().Add(24 * time.Hour).Unix(), "iat_ms": time.Now().Add(clockOffset).UnixMilli(),
	}
	if generation != nil {
		claims["generation"] = *generation
	}
	grant := requireValue(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(n.ExchangeKey))(n.t)
	return credential.Credential{Key: key, SignedGrant: grant}.AttachGrant(n.issueToken(key, time.Hour))
}

func (n *fixture) enrollWithToken(token string) (err error) {
	wait.Until(n.t, wait.NewCheck("a verdict", func() bool {
		err = n.enrollTrader(n.gateways[0], token, network.GetIdentity(n.TraderKey))
		return connect.CodeOf(err) != connect.CodeUnavailable
	}))
	return err
}

func (n *fixture) getGeneration() *uint64 {
	return new(requireValue(n.client.GetGeneration(n.ctx))(n.t))
}

func (n *fixture) requireTokenRefused(token, reason string) {
	n.t.Helper()
	err := n.enrollWithToken(token)
	require.Equal(n.t, connect.CodeUnauthenticated, connect.CodeOf(err), "%v", err)
	require.ErrorContains(n.t, err, reason)
}

func TestRecoveryEndsExactlyTheEarlierCredentialsWithAnyIssuersClock(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	clockOffsets := []time.Duration{-time.Hour, 0, time.Hour}
	var earlierTokens []string
	for _, clockOffset := range clockOffsets {
		for _, generation := range []*uint64{nil, n.getGeneration()} {
			usedToken, unusedToken := n.issueSkewedToken(clockOffset, generation), n.issueSkewedToken(clockOffset, generation)
			require.NoError(t, n.enrollWithToken(usedToken))
			earlierTokens = append(earlierTokens, usedToken, unusedToken)
		}
	}
	for range 2 {
		n.recoverFromEmptyDisks()
		for _, token := range earlierTokens {
			n.requireTokenRefused(token, "the gateways' recovery")
		}
		for _, clockOffset := range clockOffsets {
			n.requireTokenRefused(n.issueSkewedToken(clockOffset, nil), "names no generation")
			laterToken := n.issueSkewedToken(clockOffset, n.getGeneration())
			require.NoError(t, n.enrollWithToken(laterToken))
			earlierTokens = append(earlierTokens, laterToken)
		}
	}
}

func TestRecoveryWithARestoredRegistryEndsAnyNumberOfCredentialsOfAFastClock(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	tokens, registry := make([]string, 40), n.GetNodes(network.RoleRegistry)[0]
	for index := range tokens {
		tokens[index] = n.issueSkewedToken(time.Hour, nil)
		require.NoError(t, n.enrollWithToken(tokens[index]))
	}

	devnettest.StopNodes(n.gateways...)
	registry.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(registry.Config.DataDirectory, witness.Subdirectory)))
	registry.Start()
	n.recoverFromEmptyDisks()
	for _, token := range tokens {
		n.requireTokenRefused(token, "the gateways' recovery")
	}
	require.NoError(t, n.enrollWithToken(n.issueSkewedToken(0, n.getGeneration())))
}

func TestRecoveryAtAGatewayWithAFastClockEndsNoLaterCredential(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	restartWithClockOffset(n.gateways[0], 30*24*time.Hour)
	earlierToken, _ := n.issueCredential("earlier", credential.ScopeManageTraders)
	n.recoverFromEmptyDisks()
	member, trader, laterToken := n.gateways[1], network.GetIdentity(n.TraderKey), n.issueSkewedToken(0, n.getGeneration())
	require.NoError(t, wait.Poll(refusalTimeout, func() error { return n.enrollTrader(member, laterToken, trader) }))
	require.ErrorContains(t, n.enrollTrader(member, earlierToken, trader), "issue a new one")
}

func TestCredentialOfAGenerationThatDoesNotExistIsRefused(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	n.requireTokenRefused(n.issueSkewedToken(0, new(uint64(7))), "names generation 7, but the market has generation 0")
}

func TestTokenThatExpiresAfterTheYear9999Writes(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	issued := requireValue(n.client.IssueCredential(n.ctx, n.ExchangeKey, "desk", time.Hour, credential.ScopeManageTraders))(t)
	// Milliseconds in place of seconds give such an expiry.
	claims := jwt.MapClaims{"aud": "tuvalo/exchange/v1/" + n.client.GetChain().ID.String(), "exp": time.Now().UnixMilli()}
	token := issued.AttachGrant(requireValue(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(issued.Key))(t))
	for _, member := range n.gateways {
		require.NoError(t, wait.Poll(refusalTimeout, func() error { return n.enrollTrader(member, token, network.GetIdentity(n.TraderKey)) }))
	}
}
