package gateway_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRestoredRegistryRelearnsACredentialOfAnIssuerWithAFastClock(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	token, registry := n.issueFutureToken(), n.GetNodes(network.RoleRegistry)[0]
	require.NoError(t, n.enrollWithToken(token))

	registry.Stop()
	files := requireValue(filepath.Glob(filepath.Join(registry.Config.DataDirectory, witness.Subdirectory, "traders-*")))(t)
	require.Len(t, files, 1)
	expected := requireValue(os.ReadFile(files[0]))(t)
	require.NoError(t, os.Remove(files[0]))
	registry.Start()
	wait.Until(t, wait.NewCheck("the credential's copy", func() bool {
		actual, _ := os.ReadFile(files[0])
		return bytes.Equal(actual, expected)
	}))
	n.recoverFromEmptyDisks()
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(n.enrollWithToken(token)))
}

// recordedCredentialCount is the number of credentials with a future time of issue that the keypers hold for one market.
const recordedCredentialCount = 32

func TestKeypersRememberACredentialOfAnIssuerWithAFastClock(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	tokens, registry := make([]string, recordedCredentialCount+1), n.GetNodes(network.RoleRegistry)[0]
	for index := range tokens {
		tokens[index] = n.issueFutureToken()
		require.NoError(t, n.enrollWithToken(tokens[index]))
	}

	devnettest.StopNodes(n.gateways...)
	registry.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(registry.Config.DataDirectory, witness.Subdirectory)))
	registry.Start()
	n.recoverFromEmptyDisks()
	for index, token := range tokens {
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(n.enrollWithToken(token)), "credential %d", index)
	}
	token, _ := n.issueCredential("later", credential.ScopeManageTraders)
	err := n.enrollWithToken(token)
	knownbug.ExpectFailure(t, "after 32 credentials of a fast clock, a recovery also ends a valid new one", func(t require.TestingT) {
		require.NoError(t, err)
	})

	// The refusal names the remedy, which works.
	require.ErrorContains(t, err, "with a new root key")
	n.ExchangeKey = n.rotateRootKey()
	token, _ = n.issueCredential("after-rotation", credential.ScopeManageTraders)
	require.NoError(t, n.enrollWithToken(token))
}
