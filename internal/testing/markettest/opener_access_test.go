package markettest

import (
	"crypto/ed25519"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOpenerFollowsRevocationsAndTheRootKey(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.Start(t, devnet.Options{RegistryCount: 1, GatewayCount: 1, Markets: []string{"bonds"}, OpenerCount: 1})
	connection, exchange := devnettest.ConnectMarket(t, cluster, "bonds")
	// The request is malformed, so invalid_argument shows that the opener has admitted holder.
	waitForAnswer := func(holder client.Credential, expected string) {
		t.Helper()
		certificate, err := pinnedtls.CreateCertificate(holder.Key, holder.SignedGrant)
		require.NoError(t, err)
		config := pinnedtls.CreateConfig(certificate, "", func(network.Identity) bool { return true })
		transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		service := tuvalov1connect.NewOpenerServiceClient(&http.Client{Transport: transport}, cluster.ListOpeners()[0].URL)
		require.NoError(t, wait.Poll(30*time.Second, wait.NewCheck(expected, func() bool {
			_, err := service.SetRoundKey(ctx, connect.NewRequest(&tuvalov1.SetRoundKeyRequest{}))
			return (expected == "admission") == strings.Contains(err.Error(), "round_key is missing")
		})))
	}
	issueCredential := func() client.Credential {
		issued, err := client.IssueMarketCredential(cluster.Genesis, connection.GetChain().MarketID, cluster.ExchangeKey,
			"settlement", time.Hour, client.ScopeReadBids)
		require.NoError(t, err)
		waitForAnswer(issued, "admission")
		return issued
	}
	revoked, kept := issueCredential(), issueCredential()

	require.NoError(t, exchange.RevokeCredential(ctx, client.CredentialID(network.GetIdentity(revoked.Key))))
	waitForAnswer(revoked, "refusal")
	waitForAnswer(kept, "admission")

	_, next, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	_, err = connection.RotateRootKey(ctx, cluster.ExchangeKey, network.GetIdentity(next))
	require.NoError(t, err)
	waitForAnswer(client.Credential{Key: next}, "admission")
	waitForAnswer(client.Credential{Key: cluster.ExchangeKey}, "refusal")
	waitForAnswer(kept, "refusal")
}
