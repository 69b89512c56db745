package cli_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestAuditAcceptsAReceiptWithItsOwnRosters(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})
	connection, _ := devnettest.Connect(t, cluster)
	run := func(format string, values ...any) []byte {
		output, err := devnettest.RunCommand(newClusterCommand(t, cluster, fmt.Sprintf(format, values...)), "")
		require.NoError(t, err)
		return output
	}
	receipt, err := devnettest.SubmitBid(devnettest.NewContext(t), connection, cluster.TraderKey, nil)
	require.NoError(t, err)
	run("round export %d --key exchange.key -o round.jsonl", receipt.Round)

	run("credential rotate-root %s --key exchange.key --timeout 1m", network.GetIdentity(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	wait.UntilEvery(t, 100*time.Millisecond, wait.NewCheck("a receipt of the new roster", func() bool {
		output := run("bid lookup %s --key trader.key --json --timeout 1m", receipt.BidID)
		require.NoError(t, os.WriteFile(cluster.Join("receipt.json"), output, 0o600))
		return readNumber(t, output, "roster_version") > 0
	}))
	require.NoError(t, os.WriteFile(cluster.Join("check.json"), run("bid check receipt.json --json"), 0o600))
	run("round audit round.jsonl --receipt check.json")
	run("round audit round.jsonl --receipt receipt.json --receipt check.json")
	run("verify round.jsonl check.json receipt.json round.jsonl")
}
