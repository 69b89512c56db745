package gateway_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestGatewayDefaults(t *testing.T) {
	n := startNetwork(t, 0)

	t.Run("status names the pairing kernel", func(t *testing.T) {
		for _, report := range n.client.GetStatus(n.ctx) {
			if report.Role == network.RoleGateway {
				require.Equal(t, pairing.GetImplementation(), report.Status.GetPairingKernel())
			}
		}
	})

	t.Run("drand is served only where it is enabled", func(t *testing.T) {
		enabled, plain := n.gateways[0], n.gateways[3]
		plain.Stop()
		plain.Config.Gateway = node.GatewayConfig{}
		plain.Start()

		statusCode, _ := fetchPage(t, enabled.URL+"/drand/chains")
		require.Equal(t, http.StatusNotImplemented, statusCode, "the API answers that a period of 100 ms has no chain")
		statusCode, body := fetchPage(t, plain.URL+"/drand/chains")
		require.Equal(t, http.StatusNotFound, statusCode)
		require.Contains(t, body, "serve_drand")
	})
}

func fetchPage(t *testing.T, url string) (statusCode int, body string) {
	wait.Until(t, func() error {
		response, err := http.Get(url)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		data, err := io.ReadAll(response.Body)
		statusCode, body = response.StatusCode, string(data)
		return err
	})
	return statusCode, body
}
