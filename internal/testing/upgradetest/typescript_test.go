package upgradetest

import (
	"bytes"
	"encoding/json"
	"flag"
	"os/exec"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var previousSDKPath = flag.String("previous-sdk", "", "absolute path of the main module of the previous version's TypeScript SDK")

// submittedBid is a line of the output of testdata/trader.mjs.
type submittedBid struct {
	Round   network.Round `json:"round"`
	ID      bid.ID        `json:"bid_id"`
	Payload string        `json:"payload"`
}

// startTypeScriptTrader submits bids with the previous version's TypeScript SDK until stopTrader, which returns the acknowledged ones.
func (n *fixture) startTypeScriptTrader() (stopTrader func() []submittedBid) {
	var output, errorOutput bytes.Buffer
	command := exec.CommandContext(n.ctx, "node", "testdata/trader.mjs",
		*previousSDKPath, n.Join(devnet.NetworkFileName), n.Join(devnet.TraderKeyFileName))
	command.Stdout, command.Stderr = &output, &errorOutput
	input, err := command.StdinPipe()
	require.NoError(n.t, err)
	require.NoError(n.t, command.Start())
	return func() (bids []submittedBid) {
		require.NoError(n.t, input.Close())
		err := command.Wait()
		require.NoError(n.t, err, errorOutput.String())
		for line := range bytes.Lines(output.Bytes()) {
			var submitted submittedBid
			require.NoError(n.t, json.Unmarshal(line, &submitted))
			bids = append(bids, submitted)
		}
		require.NotEmpty(n.t, bids)
		n.logStep("the TypeScript SDK got %d receipts", len(bids))
		return bids
	}
}

// requirePayloads opens bids with this version's Go SDK.
func (n *fixture) requirePayloads(bids []submittedBid) {
	n.t.Helper()
	_, exchange := devnettest.Connect(n.t, n.Cluster)
	for _, expected := range bids {
		opened, err := exchange.OpenRound(n.ctx, expected.Round)
		require.NoError(n.t, err)
		index := slices.IndexFunc(opened.Bids, func(actual client.OpenedBid) bool { return actual.ID == expected.ID })
		require.GreaterOrEqual(n.t, index, 0, "round %d lacks bid %s", expected.Round, expected.ID)
		require.Equal(n.t, expected.Payload, string(opened.Bids[index].Payload))
	}
}
