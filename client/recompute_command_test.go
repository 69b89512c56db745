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
)

// This test of the CLI is here because it needs gateways that collude with a trader.
func TestNoFlagLetsAGatewayOpenAWronglySealedBid(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, nil)
	wrongValue := m.bids[0].value
	m.bids = m.bids[1:]
	for index, mock := range m.bids {
		m.bids[index] = m.sealUnderValue(mock.sealed.Point, wrongValue)
	}
	networkPath, keyPath := filepath.Join(t.TempDir(), "network.json"), filepath.Join(t.TempDir(), "exchange.key")
	require.NoError(t, os.WriteFile(networkPath, check(json.Marshal(m.Genesis)), 0o600))
	require.NoError(t, keyfile.CreatePEM(keyPath, "PRIVATE KEY", check(x509.MarshalPKCS8PrivateKey(m.ExchangeKey))))
	runCommand := func(line string) string {
		arguments := append(strings.Fields(line), "--json", "--network", networkPath, "--key", keyPath)
		output, err := devnettest.NewCommand(devnettest.NewContext(t), arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
		return string(output)
	}
	for _, line := range []string{
		"round open 2", "round open 2 --trust-gateway-keys --recompute",
		"round stream --from 2 --count 1 --trust-gateway-keys", "round stream --from 2 --count 1 --early --recompute",
	} {
		require.Equal(t, len(m.bids), strings.Count(runCommand(line), `"status":"invalid","payload":""`), line)
	}
}
