package operationstest_test

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

var testsKnownBugs = flag.Bool("known-bugs", false, "run the expected failures that wait for a timeout")

// stallTimeout ends a command that an open bug blocks without limit. A slow machine cannot hide such a bug.
const stallTimeout = 15 * time.Second

func selectKnownBug(t *testing.T) {
	if !*testsKnownBugs {
		t.Skip("needs -known-bugs; run make test-known-bugs")
	}
	t.Parallel()
}

// startDevnet is foundNetwork with epochs of an hour, so that the schedule outlasts an outage of the keypers.
func startDevnet(t *testing.T, registryCount, gatewayCount int) (*deployment, map[network.Role][]*operatedNode) {
	cluster := devnettest.Start(t, devnet.Options{KeyperCount: 4, RegistryCount: registryCount, GatewayCount: gatewayCount, Period: 250 * time.Millisecond})
	nodes := map[network.Role][]*operatedNode{}
	for _, member := range cluster.GetNodes() {
		nodes[member.Role] = append(nodes[member.Role], &operatedNode{member, filepath.Dir(member.Config.DataDirectory)})
	}
	return &deployment{TB: t, ctx: devnettest.NewContext(t), directory: cluster.Directory, supervisor: cluster}, nodes
}

func stopNodes(nodes ...*operatedNode) {
	for _, member := range nodes {
		member.Stop()
	}
}

// tryStalledCommand kills the command after stallTimeout.
func (d *deployment) tryStalledCommand(input, format string, values ...any) error {
	bounded := *d
	var cancel context.CancelFunc
	bounded.ctx, cancel = context.WithTimeout(d.ctx, stallTimeout)
	defer cancel()
	_, err := bounded.tryCommand(input, fmt.Sprintf(format, values...)+" --network network.json")
	return err
}

func expectError(t *testing.T, description string, err error) {
	t.Helper()
	knownbug.ExpectFailure(t, description, func(t require.TestingT) { require.NoError(t, err) })
}

// createNearAuction creates an auction that opens in 14 s.
func (d *deployment) createNearAuction(name string) proof.Auction {
	return d.createAuctionInTime(name, "--close +56")
}

// createAuctionInTime repeats the creation, because on a slow machine the relative rounds in flags can pass first.
func (d *deployment) createAuctionInTime(name, flags string) proof.Auction {
	var output []byte
	wait.Until(d, func() (err error) {
		output, err = d.tryCommand("", fmt.Sprintf("auction create %s %s --key exchange.key --json %s", name, flags, networkFlags))
		return err
	})
	return decodeLines[proof.Auction](d, output)[0]
}

func TestKnownBugReleasedRoundOpensInAKeyperOutageAfterRestartsOfBothGroups(t *testing.T) {
	selectKnownBug(t)
	d, nodes := startDevnet(t, 3, 1)
	keypers := nodes[network.RoleKeyper]
	round := d.submitBid("released")
	d.requireBid(round, "released", "")
	stopNodes(keypers[:2]...)
	restarted := slices.Concat(nodes[network.RoleRegistry][:2], nodes[network.RoleGateway])
	stopNodes(restarted...)
	d.startNodes(restarted...)

	expectError(t, "gateways that have stopped together with a registry majority need a threshold of the keypers",
		d.tryStalledCommand("", "round open %d --key exchange.key", round))
	d.startNodes(keypers[0])
	d.requireBid(round, "released", "")
}
