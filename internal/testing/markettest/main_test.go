// Package markettest tests named markets on networks of real processes.
package markettest

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// runCommand runs the tuvalo command in the devnet's directory. Its error includes the standard error.
func runCommand(t *testing.T, cluster *devnet.Cluster, input, format string, values ...any) (string, error) {
	arguments := strings.Fields(fmt.Sprintf(format, values...))
	if arguments[0] != "admin" {
		arguments = append(arguments, "--network", devnet.NetworkFileName)
	}
	command := devnettest.NewCommand(devnettest.NewContext(t), arguments...)
	command.Dir = cluster.Directory
	output, err := devnettest.RunCommand(command, input)
	return string(output), err
}

func requireSuccess(t *testing.T, cluster *devnet.Cluster, format string, values ...any) string {
	t.Helper()
	output, err := runCommand(t, cluster, "", format, values...)
	require.NoError(t, err)
	return output
}

func requireFailure(t *testing.T, cluster *devnet.Cluster, cause, format string, values ...any) {
	t.Helper()
	_, err := runCommand(t, cluster, "", format, values...)
	require.ErrorContains(t, err, cause)
}

func saveJSON(t *testing.T, path string, value any) {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

// runAuction submits a bid to market and opens its round, until one such round is anchored.
func runAuction(t *testing.T, cluster *devnet.Cluster, market string) (*proof.Receipt, *client.OpenedRound) {
	t.Helper()
	ctx := devnettest.NewContext(t)
	connection, exchange := devnettest.ConnectMarket(t, cluster, market)
	for {
		payload := []byte("bid in " + market)
		receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, payload)
		require.NoError(t, err)
		opened, err := exchange.OpenRound(ctx, receipt.Round)
		require.NoError(t, err)
		require.Len(t, opened.Bids, 1)
		require.Equal(t, payload, opened.Bids[0].Payload)
		if opened.Anchor != nil {
			return receipt, opened
		}
	}
}
