package upgradetest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

type acknowledgedBid struct {
	proof.Receipt
	payload, receiptPath string
}

// runClient returns the standard output of the program at path, which it gives the network file.
func (n *fixture) runClient(path, input string, arguments ...string) ([]byte, error) {
	arguments = append(arguments, "--network", n.Join(devnet.NetworkFileName))
	return devnettest.RunCommand(exec.CommandContext(n.ctx, path, arguments...), input)
}

func (n *fixture) runCLI(binaryDirectory string, arguments ...string) string {
	n.t.Helper()
	output, err := n.runClient(filepath.Join(binaryDirectory, "tuvalo"), "", arguments...)
	require.NoError(n.t, err)
	return string(output)
}

// submitBid stores a bid offset rounds ahead with the old version's CLI. On a slow
// machine the round can close first or be unscheduled, so it tries until it has a receipt.
func (n *fixture) submitBid(offset int) acknowledgedBid {
	n.t.Helper()
	bid := acknowledgedBid{payload: fmt.Sprint("bid ", len(n.bids)), receiptPath: n.Join(fmt.Sprintf("receipt-%d.json", len(n.bids)))}
	var receipt []byte
	wait.Until(n.t, func() (err error) {
		receipt, err = n.runClient(filepath.Join(n.oldDirectory, "tuvalo"), bid.payload,
			"bid", "submit", "--key", n.Join(devnet.TraderKeyFileName), "--round", fmt.Sprint("+", offset), "--json")
		return err
	})
	require.NoError(n.t, json.Unmarshal(receipt, &bid.Receipt))
	require.NoError(n.t, os.WriteFile(bid.receiptPath, receipt, 0o600))
	n.bids = append(n.bids, bid)
	return bid
}

// requireBids checks every receipt and opens its bid, with the CLI of each version.
func (n *fixture) requireBids() {
	n.t.Helper()
	for _, bid := range n.bids {
		for _, directory := range []string{n.oldDirectory, *currentDirectory} {
			n.runCLI(directory, "bid", "check", bid.receiptPath, "--timeout", "2m")
			opened := n.runCLI(directory, "round", "open", fmt.Sprint(bid.Round),
				"--key", n.Join(devnet.ExchangeKeyFileName), "--json", "--timeout", "2m")
			require.Regexp(n.t, fmt.Sprintf(`"bid_id":"%s".*"payload":"%x"`, bid.BidID, bid.payload), opened)
		}
	}
}

// exportProofs writes the proofs from the first bid's round to the last one's, and returns the file's path.
func (n *fixture) exportProofs(binaryDirectory string) string {
	n.t.Helper()
	path := filepath.Join(n.t.TempDir(), "proof.json")
	first, last := fmt.Sprint(n.bids[0].Round), fmt.Sprint(n.bids[len(n.bids)-1].Round)
	n.runCLI(binaryDirectory, "proof", "export", first, last, "-o", path, "--timeout", "2m")
	return path
}

// requireProofs requires that each version verifies the files at paths, and what either exports.
func (n *fixture) requireProofs(paths ...string) {
	n.t.Helper()
	for _, path := range append(paths, n.exportProofs(n.oldDirectory), n.exportProofs(*currentDirectory)) {
		n.runCLI(n.oldDirectory, "proof", "verify", path)
		n.runCLI(*currentDirectory, "proof", "verify", path)
	}
}

// runLoad runs testdata/NAME.toml with the old version's tuvalo-bench, that is, with its Go SDK and its checker.
func (n *fixture) runLoad(name string, flags ...string) error {
	output, err := n.runClient(filepath.Join(n.oldDirectory, "tuvalo-bench"), "",
		append([]string{"run", filepath.Join("testdata", name+".toml"), "--json"}, flags...)...)
	if writeErr := os.WriteFile(n.Join(name+".jsonl"), output, 0o600); err == nil {
		return writeErr
	}
	return fmt.Errorf("%w; its output ends with:\n%s", err, output[max(0, len(output)-4000):])
}

func TestPreviousClientsUseANewNetwork(t *testing.T) {
	n := startNetwork(t, *currentDirectory, devnet.Options{KeyperCount: 4, RegistryCount: 3, GatewayCount: 3})
	margin, err := n.client.GetCutoffMargin(n.ctx)
	require.NoError(t, err)
	require.Equal(t, 200*time.Millisecond, margin)
	n.submitBid(3)
	stopTrader := n.startTypeScriptTrader()
	require.NoError(t, n.runLoad("small"))
	n.requirePayloads(stopTrader())
	n.requireBids()
	n.requireProofs()
}

func TestPreviousVerifierReadsEvidenceWithoutItsTimes(t *testing.T) {
	n := startNetwork(t, *currentDirectory, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})
	n.oldDirectory = *fourthDirectory
	bid := n.submitBid(3)
	receipt := n.runCLI(*currentDirectory, "bid", "lookup", bid.BidID.String(), "--key", n.Join(devnet.TraderKeyFileName), "--json", "--timeout", "2m")
	export := n.runCLI(*currentDirectory, "round", "export", fmt.Sprint(bid.Round), "--key", n.Join(devnet.ExchangeKeyFileName), "--timeout", "2m")
	verifyText := func(text string) error {
		require.NoError(t, os.WriteFile(n.Join("evidence.json"), []byte(text), 0o600))
		_, err := n.runClient(filepath.Join(n.oldDirectory, "tuvalo"), "", "verify", n.Join("evidence.json"))
		return err
	}
	times := regexp.MustCompile(`\{"receipt_times".*\n|"has_receipt_times":true,|"received_at":"[^"]*",`)
	for _, text := range []string{receipt, export} {
		require.ErrorContains(t, verifyText(text), "unknown field")
		require.NoError(t, verifyText(times.ReplaceAllString(text, "")))
	}
}
