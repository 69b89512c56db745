package operationstest_test

import (
	"fmt"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRestoreIsDetectedAfterEveryRegistryNodeIsReplaced(t *testing.T) {
	t.Parallel()
	for _, registryCount := range []int{1, 3} {
		t.Run(fmt.Sprint(registryCount), func(t *testing.T) {
			t.Parallel()
			d := newDeployment(t)
			nodes := d.foundNetwork(countNodes(registryCount, 1))
			gateway := nodes[network.RoleGateway][0]
			restoreBackup := d.backUpNodes(gateway)
			round := d.submitBid("lost")
			d.requireBid(round, "lost", "")
			gateway.Stop()
			for _, removed := range nodes[network.RoleRegistry] {
				added := d.createNode(network.RoleRegistry, "new-"+removed.Name, "")
				d.startNodes(added)
				change := formatReplacement([]*operatedNode{removed}, []*operatedNode{added})
				d.changeRoster(change, listKeyDirectories(nodes[network.RoleKeyper]...)...)
				d.waitForVote(added)
				d.waitForReadiness("ok", added)
			}
			restoreBackup()
			d.requireFailure("may be incomplete", "round open %d --key exchange.key %s", round, networkFlags)
		})
	}
}
