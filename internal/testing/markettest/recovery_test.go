package markettest

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// The gateways have --bootstrap, and lose even the roster that tells them their market.
func TestWipedMarketIsNotFoundedAgainAndIsRecoveredAlone(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{GatewayCount: 1})
	ctx := devnettest.NewContext(t)
	defer startLoad(t, cluster)()
	arguments, proposal := addGateways(t, cluster, "a"), ""
	wait.Until(t, func() (err error) {
		proposal, err = runCommand(t, cluster, "", "market create %s --yes", arguments)
		return err
	})
	approveCreation(t, cluster, proposal)
	lost, _ := runAuction(t, cluster, "closing")

	gateway := cluster.GetGateways("closing")[0]
	gateway.Kill()
	require.NoError(t, os.RemoveAll(gateway.Config.DataDirectory))
	require.NoError(t, gateway.Start())
	connection, exchange := devnettest.ConnectMarket(t, cluster, "closing")
	wait.Until(t, func() error {
		for _, report := range connection.GetStatus(ctx) {
			if report.Market == "closing" && report.Status.GetNeedsRecovery() {
				return nil
			}
		}
		return errors.New("the gateway does not ask for a recovery")
	})
	wait.Until(t, func() error {
		_, err := runCommand(t, cluster, "", "admin recover --admin %s --market closing", gateway.AdminURL)
		return err
	})
	_, err := exchange.OpenRound(ctx, lost.Round)
	require.ErrorIs(t, err, client.ErrIncomplete)
}
