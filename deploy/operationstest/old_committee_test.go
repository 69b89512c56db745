package operationstest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestClientGetsAReleaseFromTheOldCommitteeWhileItsSuccessorsAndTheGatewaysAreDown(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 250 * time.Millisecond, EpochDuration: time.Hour})
	d, removed := &deployment{TB: t, ctx: ctx, directory: cluster.Directory}, cluster.GetNodes(network.RoleKeyper)[0]
	cluster.StartNodes()
	d.runCommand("round get +1 %s", networkFlags)
	d.changeRoster(fmt.Sprintf("--remove %s --add %s", removed.Name, cluster.AddNode(network.RoleKeyper).DescriptorFile), removed.Config.KeyDirectory)
	cluster.GetNodes(network.RoleGateway)[0].Stop()
	d.runCommand("round get +2 %s", networkFlags)
}
