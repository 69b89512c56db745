package client_test

import (
	"crypto/x509"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This test of the CLI is here because it needs gateways that collude with a trader.
func TestRecomputeFlagExposesAWronglySealedBid(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	target := m.getTarget()
	target.EpochHash = network.Hash{}
	m.replaceBids(t, target, 1, 1, []byte("9999"))
	networkPath, keyPath := filepath.Join(t.TempDir(), "network.json"), filepath.Join(t.TempDir(), "exchange.key")
	require.NoError(t, os.WriteFile(networkPath, check(json.Marshal(m.Genesis)), 0o600))
	require.NoError(t, keyfile.CreatePEM(keyPath, "PRIVATE KEY", check(x509.MarshalPKCS8PrivateKey(m.ExchangeKey))))
	runCommand := func(line string) string {
		arguments := append(strings.Fields(line), "--json", "--network", networkPath, "--key", keyPath)
		output, err := devnettest.NewCommand(devnettest.NewContext(t), arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
		return string(output)
	}
	for _, line := range []string{"round open 2", "round stream --from 2 --count 1", "round stream --from 2 --count 1 --early"} {
		require.Contains(t, runCommand(line), `"status":"invalid","payload":""`)
		require.Contains(t, runCommand(line+" --trust-gateway-keys"), `"status":"ok"`)
		output := runCommand(line + " --trust-gateway-keys --recompute")
		require.Contains(t, output, `"status":"invalid","payload":""`)
		require.Contains(t, output, "had opened bid "+m.bids[0].opened.ID.String())
	}
}
