package upgradetest

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// olderDirectories has the versions that this one does not connect to, by their wire level, which equals their format.
var olderDirectories = map[int]*string{
	2: flag.String("second-directory", "", "absolute directory of the second version's tuvalo and tuvalo-bench"),
	3: flag.String("third-directory", "", "absolute directory of the third version's tuvalo and tuvalo-bench"),
	4: fourthDirectory,
}

var fourthDirectory = flag.String("fourth-directory", "", "absolute directory of the fourth version's tuvalo and tuvalo-bench, which have no auctions")

func TestOlderNetworkUpgradesWhileStopped(t *testing.T) {
	t.Parallel()
	for level, directory := range olderDirectories {
		t.Run(fmt.Sprint("format ", level), func(t *testing.T) {
			n := startNetwork(t, *directory, devnet.Options{
				KeyperCount: 4, RegistryCount: 3, GatewayCount: 3, Period: 250 * time.Millisecond, EpochDuration: 5 * time.Second,
			})
			n.submitBid(3)
			oldProofPath := n.exportProofs(n.oldDirectory)
			n.submitBid(int(n.Genesis.EpochRounds) - 2)

			// One keyper is forgotten, and runs the old version among upgraded nodes.
			outdated := n.GetNodes(network.RoleKeyper)[0]
			outdated.Stop()
			n.upgradeNodes(n.listRunningNodes()...)
			require.NoError(t, outdated.Start())
			diagnosis := fmt.Sprintf("%s is not connected: its version has wire level %d", outdated.Name, level)
			hasDiagnosis := func() bool {
				status, _ := n.runClient(filepath.Join(*currentDirectory, "tuvalo"), "", "status") // It fails while a node reports a problem.
				return strings.Contains(string(status), diagnosis)
			}
			wait.Until(t, wait.NewCheck("the diagnosis in the status", hasDiagnosis))
			n.waitForLogText(n.GetNodes(network.RoleGateway)[0], diagnosis)
			n.upgradeNodes(outdated)
			wait.Until(t, wait.NewCheck("the end of the diagnosis", func() bool { return !hasDiagnosis() }))

			n.waitForActivation(network.RoleRegistry)
			n.waitForActivation(network.RoleGateway)
			// Only the previous version's clients are supported.
			n.oldDirectory = *previousDirectory
			n.submitBid(4)
			n.requireBids()
			n.requireProofs(oldProofPath)
		})
	}
}
