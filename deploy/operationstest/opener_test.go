package operationstest_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOpenerServesOnlyTheRootKeyOfItsExchangeFlag(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 2, network.RoleGateway: 1})
	d.runCommand("key generate opener.key")
	opener := d.newCommand("opener run --network network.json --key opener.key --listen 127.0.0.1:0 --exchange " +
		string(d.runCommand("key generate new.key")))
	errorOutput, err := opener.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, opener.Start())
	t.Cleanup(func() {
		_ = opener.Process.Kill()
		_ = opener.Wait()
	})
	var entry struct{ Msg, Listen string }
	logEntries := json.NewDecoder(errorOutput)
	for entry.Listen == "" {
		require.NoError(t, logEntries.Decode(&entry))
	}

	sendRequest := func(keyFile string) error {
		key, err := client.LoadKey(d.join(keyFile))
		require.NoError(t, err)
		certificate, err := pinnedtls.CreateCertificate(key)
		require.NoError(t, err)
		config := pinnedtls.CreateConfig(certificate, "", func(network.Identity) bool { return true })
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
		defer httpClient.CloseIdleConnections()
		response, err := httpClient.Get("https://" + entry.Listen)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, sendRequest("new.key"))
	require.Error(t, sendRequest("exchange.key"))
	for !strings.Contains(entry.Msg, "handshake") {
		require.NoError(t, logEntries.Decode(&entry))
	}
	require.Contains(t, entry.Msg, "--exchange")
}
