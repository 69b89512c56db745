// Package upgradetest runs the previous version's nodes and clients together with this version's.
// `make test-upgrade` builds both and runs it.
package upgradetest

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnode"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	previousDirectory = flag.String("previous-directory", "", "absolute directory of the previous version's tuvalo and tuvalo-bench")
	currentDirectory  = flag.String("current-directory", "", "absolute directory of this version's tuvalo and tuvalo-bench")
	outputDirectory   = flag.String("output-directory", "", "keep the devnet and the load's report in this directory")
)

const (
	testTimeout = 10 * time.Minute
	// outageFileName lists the power losses for tuvalo-bench.
	outageFileName = "outages.toml"
)

// fixture is a devnet whose nodes are processes of either version's tuvalo-bench, which journals unsynced writes.
type fixture struct {
	*devnet.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
	// oldDirectory has the clients that run beside this version's.
	oldDirectory string
	bids         []acknowledgedBid
	outageText   []byte
}

func startNetwork(t *testing.T, binaryDirectory string, options devnet.Options) *fixture {
	if binaryDirectory == "" || *previousDirectory == "" || *currentDirectory == "" {
		t.Skip("needs the directory of each version; run `make test-upgrade`")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	if *outputDirectory != "" {
		options.Directory = filepath.Join(*outputDirectory, t.Name())
	}
	options.Command = []string{filepath.Join(binaryDirectory, "tuvalo-bench")}
	options.OnExit = func(node *devnet.Node, err error) {
		t.Errorf("%s exited: %v\n%s", node.Name, err, node.ReadLogTail(20))
	}
	options.Period = cmp.Or(options.Period, devnet.DefaultPeriod)
	cluster := devnettest.Open(t, options)
	devnettest.LogNodesOnFailure(t, cluster, network.RoleRegistry, network.RoleGateway)
	for _, node := range cluster.GetNodes() {
		require.NoError(t, faultnode.WriteFaults(node.Config, faultnode.Faults{WrapDisk: true}))
	}
	require.NoError(t, cluster.StartNodes(ctx))
	connection, _ := devnettest.Connect(t, cluster)
	n := &fixture{Cluster: cluster, t: t, ctx: ctx, client: connection, oldDirectory: binaryDirectory}
	if binaryDirectory == *currentDirectory {
		n.oldDirectory = *previousDirectory
	}
	return n
}

func (n *fixture) logStep(format string, arguments ...any) {
	n.t.Helper()
	n.t.Logf("round %d: %s", n.Genesis.GetDueRound(time.Now()), fmt.Sprintf(format, arguments...))
}

// waitForAdminText waits until each node's admin listener answers path with status 200 and a body that contains text.
func (n *fixture) waitForAdminText(path, text string, nodes ...*devnet.Node) {
	n.t.Helper()
	for _, node := range nodes {
		wait.UntilEvery(n.t, devnettest.ScrapeInterval, func() error {
			return devnettest.CheckAdminText(n.ctx, node, path, text)
		})
	}
}

func (n *fixture) waitForActivation(role network.Role) {
	n.t.Helper()
	wait.Until(n.t, wait.NewCheck(fmt.Sprintf("active_format %d at every %s", replication.CurrentFormat, role), func() bool {
		return !slices.ContainsFunc(n.client.GetStatus(n.ctx), func(report client.NodeReport) bool {
			return report.Role == role && report.Status.GetActiveFormat() != replication.CurrentFormat
		})
	}))
}

func (n *fixture) listRunningNodes() []*devnet.Node {
	return slices.DeleteFunc(n.GetNodes(), func(node *devnet.Node) bool { return !node.IsRunning() })
}

// startNodes returns once every running node is ready, which is the runbook's condition for the next restart.
func (n *fixture) startNodes(nodes ...*devnet.Node) {
	n.t.Helper()
	for _, node := range nodes {
		require.NoError(n.t, node.Start())
	}
	n.waitForAdminText("/readyz", "", n.listRunningNodes()...)
}

func runConcurrently(nodes []*devnet.Node, action func(*devnet.Node)) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() { action(node) })
	}
	group.Wait()
}

func (n *fixture) upgradeNodes(nodes ...*devnet.Node) {
	n.t.Helper()
	n.logStep("upgrade %d from %s", len(nodes), nodes[0].Name)
	runConcurrently(nodes, (*devnet.Node).Stop)
	for _, node := range nodes {
		node.Command[0] = filepath.Join(*currentDirectory, "tuvalo-bench")
	}
	n.startNodes(nodes...)
}

// applyPowerLoss kills nodes, undoes their unsynced writes and starts them with the version that they ran.
func (n *fixture) applyPowerLoss(nodes ...*devnet.Node) {
	n.t.Helper()
	runConcurrently(nodes, (*devnet.Node).Kill)
	killedAt := time.Now()
	seed, byteCount := uint64(rand.Uint32()), int64(0)
	for index, node := range nodes {
		loss, err := faultfs.ApplyPowerLoss(node.Config.DataDirectory, seed+uint64(index))
		require.NoError(n.t, err)
		byteCount += loss.ByteCount
	}
	n.logStep("power loss of %d nodes undid %d bytes, seed %d", len(nodes), byteCount, seed)
	n.outageText = fmt.Appendf(n.outageText, "[[outage]]\nstart = %s\nend = %s\n",
		killedAt.Format(time.RFC3339Nano), time.Now().Format(time.RFC3339Nano))
	require.NoError(n.t, os.WriteFile(n.Join(outageFileName), n.outageText, 0o600))
	n.startNodes(nodes...)
}

// downgradeNode is for a previous version that has the current format.
func (n *fixture) downgradeNode(node *devnet.Node) {
	n.t.Helper()
	n.logStep("downgrade %s", node.Name)
	node.Stop()
	node.Command[0] = filepath.Join(n.oldDirectory, "tuvalo-bench")
	n.startNodes(node)
}

// requireDowngradeRefusal also requires that the attempt leaves the data usable.
func (n *fixture) requireDowngradeRefusal(node *devnet.Node) {
	n.t.Helper()
	node.Stop()
	ctx, cancel := context.WithTimeout(n.ctx, time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, filepath.Join(n.oldDirectory, "tuvalo"), node.Command[1:]...).CombinedOutput()
	require.EqualError(n.t, err, "exit status 1", "the previous version on the data of %s:\n%s", node.Name, output)
	require.Regexp(n.t, fmt.Sprint("format version ", replication.CurrentFormat), string(output))
	n.t.Logf("%s: %s", node.Name, output)
	n.startNodes(node)
}
