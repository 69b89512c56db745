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

// auditFixture runs commands against a network with one node of each role.
type auditFixture struct {
	t       *testing.T
	cluster *devnet.Cluster
}

func startAuditFixture(t *testing.T) auditFixture {
	return auditFixture{t, devnettest.Start(t, devnet.Options{Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})}
}

func (f auditFixture) runCommand(format string, values ...any) []byte {
	output, err := devnettest.RunCommand(newClusterCommand(f.t, f.cluster, fmt.Sprintf(format, values...)), "")
	require.NoError(f.t, err)
	return output
}

// saveLaterReceipt changes the roster, and writes receipt.json and check.json with a receipt of the new one.
func (f auditFixture) saveLaterReceipt(lookupArguments string) {
	f.runCommand("credential rotate-root %s --key exchange.key --timeout 1m", network.GetIdentity(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	wait.UntilEvery(f.t, 100*time.Millisecond, wait.NewCheck("a receipt of the new roster", func() bool {
		output := f.runCommand("bid lookup %s --key trader.key --json --timeout 1m", lookupArguments)
		require.NoError(f.t, os.WriteFile(f.cluster.Join("receipt.json"), output, 0o600))
		return readNumber(f.t, output, "roster_version") > 0
	}))
	require.NoError(f.t, os.WriteFile(f.cluster.Join("check.json"), f.runCommand("bid check receipt.json --json"), 0o600))
}

func TestAuditAcceptsAReceiptWithItsOwnRosters(t *testing.T) {
	t.Parallel()
	f := startAuditFixture(t)
	connection, _ := devnettest.Connect(t, f.cluster)
	receipt, err := devnettest.SubmitBid(devnettest.NewContext(t), connection, f.cluster.TraderKey, nil)
	require.NoError(t, err)
	f.runCommand("round export %d --key exchange.key -o round.jsonl", receipt.Round)

	f.saveLaterReceipt(receipt.BidID.String())
	f.runCommand("round audit round.jsonl --receipt check.json")
	f.runCommand("round audit round.jsonl --receipt receipt.json --receipt check.json")
	f.runCommand("verify round.jsonl check.json receipt.json round.jsonl")
	f.runCommand("committee export -o rosters.json")
	f.runCommand("round audit round.jsonl --receipt receipt.json --rosters rosters.json")
}

func TestAuctionAuditAcceptsAReceiptWithALaterRoster(t *testing.T) {
	t.Parallel()
	f := startAuditFixture(t)
	connection, _ := devnettest.Connect(t, f.cluster)
	ctx := devnettest.NewContext(t)
	f.runCommand("auction create bridge --close +%d --key exchange.key", 20*time.Second/f.cluster.Genesis.GetPeriod())
	tender, err := connection.GetAuction(ctx, "bridge")
	require.NoError(t, err)
	sealed, err := tender.Seal(ctx, f.cluster.TraderKey, nil)
	require.NoError(t, err)
	_, err = connection.Submit(ctx, sealed)
	require.NoError(t, err)
	f.runCommand("auction export bridge --key exchange.key -o bridge.jsonl")

	f.saveLaterReceipt(sealed.ID.String() + " --auction bridge")
	f.runCommand("auction audit bridge.jsonl --receipt receipt.json --receipt check.json")
}
