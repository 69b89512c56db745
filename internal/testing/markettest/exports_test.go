package markettest

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startTwoMarkets also returns the default market's only gateway.
func startTwoMarkets(t *testing.T) (*devnet.Cluster, *devnet.Node) {
	cluster := devnettest.Start(t, devnet.Options{Markets: []string{"bonds"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	require.Equal(t, "gateway-0", gateway.Name)
	return cluster, gateway
}

func readText(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func TestNoCommandReplacesEvidence(t *testing.T) {
	t.Parallel()
	cluster, gateway := startTwoMarkets(t)
	receipt, _ := runAuction(t, cluster, "default")
	saveJSON(t, cluster.Join("receipt.json"), receipt)
	round, exportName := receipt.Round, fmt.Sprintf("evidence/0000000000/round-%d", receipt.Round)
	stream := fmt.Sprintf("round stream --from %d --count 1 --export-dir evidence --key exchange.key", round)
	export := fmt.Sprintf("round export %d --key exchange.key -o round.jsonl", round)
	proofs := fmt.Sprintf("proof export %d %d -o proofs.json", round, round+1)
	requireSuccess(t, cluster, "proof export %d -o proofs.json", round)
	for range 2 {
		for _, command := range []string{stream, export, proofs, "committee export -o rosters.json"} {
			requireSuccess(t, cluster, "%s", command)
		}
	}
	expected := map[string]string{}
	for _, name := range []string{exportName + ".jsonl", "round.jsonl", "proofs.json", "rosters.json", "receipt.json", "trader.key"} {
		expected[name] = readText(t, cluster.Join(name))
	}

	requireFailure(t, cluster, `give market "bonds" its own`, "%s --market bonds", stream)
	for _, command := range []string{
		export + " --market bonds", proofs + " --market bonds", export + " -o proofs.json", export + " -o trader.key", proofs + " -o rosters.json",
		fmt.Sprintf("proof export %d -o proofs.json", round), fmt.Sprintf("round export %d --key exchange.key -o round.jsonl", round+1),
		"committee export -o receipt.json",
	} {
		requireFailure(t, cluster, "exists with other contents", "%s", command)
	}

	gateway.Kill()
	require.NoError(t, os.RemoveAll(cluster.Join("nodes", gateway.Name, "data")))
	require.NoError(t, gateway.Start())
	wait.Until(t, func() error {
		_, err := runCommand(t, cluster, "", "admin recover --admin %s", gateway.AdminURL)
		return err
	})
	requireFailure(t, cluster, "its 1 bids are not the 0 of the new file", "%s --accept-incomplete", export)
	for range 2 {
		requireSuccess(t, cluster, "%s --accept-incomplete", stream)
	}
	require.Contains(t, requireSuccess(t, cluster, "round audit %s.2.jsonl", exportName), "with 0 bids")
	require.NoFileExists(t, cluster.Join(exportName+".3.jsonl"))
	for name, text := range expected {
		require.Equal(t, text, readText(t, cluster.Join(name)), name)
	}
}

func TestExportingStreamGoesOnWhileTheDefaultMarketIsDown(t *testing.T) {
	t.Parallel()
	cluster, gateway := startTwoMarkets(t)
	gateway.Kill()
	receipt, _ := runAuction(t, cluster, "bonds")
	saveJSON(t, cluster.Join("receipt.json"), receipt)
	line := fmt.Sprintf("round stream --market bonds --from %d --reader-is-final --cursor cursor.json --export-dir evidence --key exchange.key", receipt.Round)
	stream := startStream(t, cluster, line)
	for range 5 {
		stream.readRound()
	}
	stream.kill()

	require.NoError(t, gateway.Start())
	require.NotContains(t, requireSuccess(t, cluster, "%s --count 2", line), "bid in bonds", "the export comes from the pending file")
	requireSuccess(t, cluster, "round audit evidence/0000000000/round-%d.jsonl --receipt receipt.json --require-anchor --market bonds", receipt.Round)
	for round := receipt.Round + 1; round < receipt.Round+5; round++ {
		requireSuccess(t, cluster, "round audit evidence/0000000000/round-%d.jsonl --market bonds", round)
	}
}

// With proof version 2 every round is pending first, so the completion must keep up with ten rounds a second on a slow disk.
func TestSlowExportDoesNotDelayOtherPendingRounds(t *testing.T) {
	t.Parallel()
	const roundCount = 4
	cluster, gateway := startTwoMarkets(t)
	gateway.Kill()
	receipt, _ := runAuction(t, cluster, "bonds")
	line := fmt.Sprintf("round stream --market bonds --from %d --reader-is-final --cursor cursor.json --export-dir evidence --key exchange.key", receipt.Round)
	stream := startStream(t, cluster, line)
	for range roundCount + 1 {
		stream.readRound()
	}
	stream.kill()

	// Each export waits for this lock with its temporary file complete.
	subdirectory := cluster.Join("evidence", "0000000000")
	lock := flock.New(subdirectory, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, lock.Lock())
	defer lock.Close()
	require.NoError(t, gateway.Start())
	startStream(t, cluster, line)
	wait.Until(t, wait.NewCheck("a temporary file for each pending round", func() bool {
		entries, _ := os.ReadDir(subdirectory)
		return len(entries) >= roundCount
	}))
	require.NoError(t, lock.Unlock())
	for round := receipt.Round; round < receipt.Round+roundCount; round++ {
		wait.Until(t, func() error {
			_, err := runCommand(t, cluster, "", "round audit %s/round-%d.jsonl --market bonds", subdirectory, round)
			return err
		})
	}
}

func TestKeptBidOfAnAuctionIsCheckedWhileTheDefaultMarketIsDown(t *testing.T) {
	t.Parallel()
	cluster, gateway := startTwoMarkets(t)
	requireSuccess(t, cluster, "auction create bridge --close +%d --market bonds --key exchange.key", 20*time.Second/cluster.Genesis.GetPeriod())
	receipt, err := runCommand(t, cluster, "1250", "bid submit --auction bridge --market bonds --key trader.key --json --keep-sealed")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cluster.Join("receipt.json"), []byte(receipt), 0o600))
	gateway.Kill()
	evidence := requireSuccess(t, cluster, "bid check receipt.json --market bonds --json")
	require.NoError(t, os.WriteFile(cluster.Join("check.json"), []byte(evidence), 0o600))
	require.Contains(t, requireSuccess(t, cluster, "verify check.json --market bonds"), `it opens to "1250"`)
}
