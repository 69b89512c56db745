package upgradetest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// createMarket follows "Create a market" in docs/guides/markets.md with this version's CLI.
func (n *fixture) createMarket(market string) {
	n.t.Helper()
	n.logStep("create market %s", market)
	keyFlag := "--key=" + n.Join(devnet.ExchangeKeyFileName)
	arguments := []string{"market", "create", market, keyFlag, "--yes", "--json"}
	for index := range 3 {
		gateway, err := n.AddGateway(market, fmt.Sprint(market, "-", index))
		require.NoError(n.t, err)
		gateway.Command[0] = filepath.Join(*currentDirectory, "tuvalo")
		require.NoError(n.t, gateway.Start())
		arguments = append(arguments, n.Join("nodes", gateway.Name, "descriptor.json"))
	}
	var proposal struct {
		Hash string `json:"roster_hash"`
	}
	require.NoError(n.t, json.Unmarshal([]byte(n.runCLI(*currentDirectory, arguments...)), &proposal))
	for _, keyper := range n.GetNodes(network.RoleKeyper)[:n.Genesis.Roster.Threshold] {
		n.runCLI(*currentDirectory, "committee", "approve", proposal.Hash, "--key", keyper.Config.KeyDirectory)
	}
	n.waitForAdminText("/readyz", "", n.GetGateways(market)...)
	n.runCLI(*currentDirectory, "trader", "enroll", network.GetIdentity(n.TraderKey).String(), "--market", market, keyFlag)
}

// requireAuction submits a bid to market with this version's CLI, exports its round and audits the export offline.
func (n *fixture) requireAuction(market string) {
	n.t.Helper()
	directory, marketFlag, payload := n.t.TempDir(), "--market="+market, "bid in market "+market
	receiptPath, exportPath := filepath.Join(directory, "receipt.json"), filepath.Join(directory, "round.jsonl")
	var receiptJSON []byte
	wait.Until(n.t, func() (err error) {
		receiptJSON, err = n.runClient(filepath.Join(*currentDirectory, "tuvalo"), payload,
			"bid", "submit", marketFlag, "--key", n.Join(devnet.TraderKeyFileName), "--round", "+4", "--json")
		return err
	})
	var receipt proof.Receipt
	require.NoError(n.t, json.Unmarshal(receiptJSON, &receipt))
	require.NoError(n.t, os.WriteFile(receiptPath, receiptJSON, 0o600))
	readRound := func(command string, flags ...string) string {
		return n.runCLI(*currentDirectory, append([]string{
			"round", command, fmt.Sprint(receipt.Round), marketFlag, "--key", n.Join(devnet.ExchangeKeyFileName), "--timeout", "2m",
		}, flags...)...)
	}
	require.Contains(n.t, readRound("open", "--json"), fmt.Sprintf(`"payload":"%x"`, payload))
	readRound("export", "-o", exportPath)
	n.runCLI(*currentDirectory, "round", "audit", exportPath, "--receipt", receiptPath, marketFlag)
}
