package operationstest_test

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Only the wiped gateway and the retired keyper had the attestation of the round.
func TestKnownBugArchiverStopsAtARoundWhoseProofIsLost(t *testing.T) {
	selectKnownBug(t)
	d := newDeployment(t)
	nodes := d.foundNetwork(singleNodes)
	removed, gateway, round := nodes[network.RoleKeyper], nodes[network.RoleGateway][0], d.submitBid("before the change")
	d.runCommand("round get %d %s", round, networkFlags)
	added := d.createNode(network.RoleKeyper, "acme", "")
	d.startNodes(added)
	d.changeRoster(formatReplacement(removed, []*operatedNode{added}), listKeyDirectories(removed...)...)
	d.waitForReadiness("the node is retired", removed...)
	stopNodes(removed...)
	d.wipeNodes(gateway)
	d.startNodes(gateway)
	d.waitForStatus(`needs_recovery .* the gateway group was founded before`)
	wait.Until(t, func() error {
		_, err := d.tryCommand("", "admin recover --admin "+gateway.AdminURL)
		return err
	})

	archiver := d.newCommand(fmt.Sprintf("archive run --store file://%s --from %d --count 1 --key exchange.key --network network.json", t.TempDir(), round))
	errorOutput, err := archiver.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, archiver.Start())
	notes, warning := "", fmt.Sprintf("waiting for the proof of round %d,", round)
	for lines := bufio.NewScanner(errorOutput); !strings.Contains(notes, warning) && lines.Scan(); {
		notes += lines.Text() + "\n"
	}
	isWaiting := strings.Contains(notes, warning)
	if isWaiting {
		require.NoError(t, archiver.Process.Kill())
	}
	runErr := archiver.Wait()
	require.True(t, isWaiting || runErr == nil, "the archiver has failed with %v: %s", runErr, notes)
	expectError(t, "the archiver does not pass a round whose proof can no longer be made", runErr)
}
