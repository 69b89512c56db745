package upgradetest

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// journalOffset is the distance of a journal's bid, in rounds. It outlasts a restart on a busy machine.
const journalOffset = 20

// startArchiver runs `archive run` until stopArchiver, which requires a clean exit.
func (n *fixture) startArchiver(binaryDirectory, keyPath string) (stopArchiver func()) {
	var output bytes.Buffer
	command := exec.CommandContext(n.ctx, filepath.Join(binaryDirectory, "tuvalo"), "archive", "run", "--store", "file://"+n.Join("archive"),
		"--file-duration", "2s", "--key", keyPath, "--network", n.Join(devnet.NetworkFileName))
	command.Stdout, command.Stderr = &output, &output
	require.NoError(n.t, command.Start())
	return func() {
		require.NoError(n.t, command.Process.Signal(syscall.SIGTERM))
		err := command.Wait()
		require.NoError(n.t, err, output.String())
	}
}

func (n *fixture) waitForArchive(round network.Round) {
	n.t.Helper()
	wait.Until(n.t, func() error {
		_, err := n.runClient(filepath.Join(*currentDirectory, "tuvalo"), "", "archive", "verify", "--store", "file://"+n.Join("archive"), "--through", fmt.Sprint(round))
		return err
	})
}

// streamBids returns the receipts of the client IDs 0 to count − 1, whose payloads are those IDs. It omits the signer, which may be any gateway.
func (n *fixture) streamBids(binaryDirectory string, count int) (receipts []proof.Receipt) {
	n.t.Helper()
	var input strings.Builder
	for index := range count {
		fmt.Fprintf(&input, `{"client_id": "%d", "round": "+%d", "payload": "%02x"}`+"\n", index, journalOffset, index)
	}
	output, err := n.runClient(filepath.Join(binaryDirectory, "tuvalo"), input.String(),
		"bid", "stream", "--journal", n.Join("journal"), "--key", n.Join(devnet.TraderKeyFileName), "--timeout", "1m")
	require.NoError(n.t, err, string(output))
	for line := range bytes.Lines(output) {
		var receipt proof.Receipt
		require.NoError(n.t, json.Unmarshal(line, &receipt))
		receipt.GatewaySignature, receipt.Path = proof.GatewaySignature{}, ""
		receipts = append(receipts, receipt)
	}
	require.Len(n.t, receipts, count)
	return receipts
}

func TestUpgradeKeepsAuctionsArchivesAndJournals(t *testing.T) {
	n := startNetwork(t, *previousDirectory, devnet.Options{
		KeyperCount: 4, RegistryCount: 3, GatewayCount: 3, Period: 250 * time.Millisecond, EpochDuration: 20 * time.Second,
	})
	exchangeKey, traderKey := "--key="+n.Join(devnet.ExchangeKeyFileName), "--key="+n.Join(devnet.TraderKeyFileName)
	n.runCLI(*previousDirectory, "credential", "issue", "archiver", "--scope", "read-bids", exchangeKey, "-o", n.Join("archiver.key"))
	stopArchiver := n.startArchiver(*previousDirectory, n.Join("archiver.key"))
	auctionPayloads := map[string][]string{}
	submitAuctionBid := func(name string) {
		payload := fmt.Sprint(name, " ", len(auctionPayloads[name]))
		_, err := n.runClient(filepath.Join(*previousDirectory, "tuvalo"), payload, "bid", "submit", "--auction", name, traderKey, "--timeout", "1m")
		require.NoError(t, err)
		auctionPayloads[name] = append(auctionPayloads[name], payload)
	}
	for name, closeOffset := range map[string]string{"pending": "+160", "halted": "+160", "distant": "+50000"} {
		n.runCLI(*previousDirectory, "auction", "create", name, "--close", closeOffset, "--latest", "+100000", "--cancellable", exchangeKey, "--timeout", "2m")
		submitAuctionBid(name)
		if name == "halted" {
			n.runCLI(*previousDirectory, "auction", "halt", name, exchangeKey)
		}
	}
	receipts := n.streamBids(*previousDirectory, 1)
	nodes := slices.Concat(n.GetNodes(network.RoleRegistry), n.GetNodes(network.RoleGateway), n.GetNodes(network.RoleKeyper))
	for index, node := range nodes {
		n.upgradeNodes(node)
		if node == n.GetNodes(network.RoleGateway)[1] {
			n.applyPowerLoss(nodes...)
		}
		submitAuctionBid("distant")
		// Every mixed state records a command.
		n.runCLI(*previousDirectory, "auction", "postpone", "distant", "--close", fmt.Sprint("+", 50001+index), exchangeKey)
		earlier := receipts
		receipts = n.streamBids(*previousDirectory, len(earlier)+1)
		require.Equal(t, earlier, receipts[:len(earlier)])
	}
	n.waitForActivation(network.RoleRegistry)
	n.waitForActivation(network.RoleGateway)

	n.logStep("upgrade the clients")
	n.waitForArchive(receipts[len(receipts)-1].Round)
	stopArchiver()
	stopArchiver = n.startArchiver(*currentDirectory, n.Join(devnet.ExchangeKeyFileName))
	earlier := receipts
	receipts = n.streamBids(*currentDirectory, len(earlier)+1)
	require.Equal(t, earlier, receipts[:len(earlier)])
	n.runCLI(*currentDirectory, "auction", "cancel", "distant", exchangeKey)
	require.Contains(t, n.runCLI(*previousDirectory, "auction", "get", "distant"), "cancelled")
	n.runCLI(*currentDirectory, "auction", "resume", "halted", "--close", "+160", exchangeKey)
	submitAuctionBid("halted")
	var payloads []string
	for _, name := range []string{"pending", "halted"} {
		for _, directory := range []string{*previousDirectory, *currentDirectory} {
			opened := n.runCLI(directory, "auction", "open", name, exchangeKey, "--json", "--timeout", "3m")
			requireHexPayloads(t, opened, auctionPayloads[name])
		}
		payloads = append(payloads, auctionPayloads[name]...)
	}
	for index := range receipts {
		payloads = append(payloads, string([]byte{byte(index)}))
	}
	lastRound := n.Genesis.GetDueRound(time.Now()) + 1
	n.waitForArchive(lastRound)
	stopArchiver()
	requireHexPayloads(t, n.runCLI(*currentDirectory, "archive", "query", "--store", "file://"+n.Join("archive"),
		"--trader", network.GetIdentity(n.TraderKey).String(), "--to", fmt.Sprint(lastRound), "--json"), payloads)
}

// requireHexPayloads requires that the JSON lines of output have each of expected once, and no other payload.
func requireHexPayloads(t *testing.T, output string, expected []string) {
	t.Helper()
	var actual []string
	for _, match := range regexp.MustCompile(`"payload":"([0-9a-f]*)"`).FindAllStringSubmatch(output, -1) {
		payload, err := hex.DecodeString(match[1])
		require.NoError(t, err)
		actual = append(actual, string(payload))
	}
	require.ElementsMatch(t, expected, actual)
}
