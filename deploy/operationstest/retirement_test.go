package operationstest_test

import (
	"errors"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Only the old keypers can attest their rounds, and their operators delete them once they are retired.
func TestGatewayOutageDuringATakeoverLosesNoProof(t *testing.T) {
	d := newDeployment(t)
	founders := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 4, network.RoleGateway: 1})
	oldKeypers, gateway := founders[network.RoleKeyper][1:], founders[network.RoleGateway][0]
	var newKeypers []*operatedNode
	for _, name := range []string{"acme", "bolt", "core"} {
		newKeypers = append(newKeypers, d.createNode(network.RoleKeyper, name, ""))
	}
	d.changeRoster(formatReplacement(oldKeypers, newKeypers), listKeyDirectories(oldKeypers...)...)
	waitForRound := func(offset string) roundLine {
		return decodeLines[roundLine](d, d.runCommand("round get %s --json %s", offset, networkFlags))[0]
	}

	gateway.Stop()
	unarchived := waitForRound("+2")
	d.startNodes(newKeypers...)
	wait.Until(d, func() error {
		waitForRound("+1")
		if !d.fetchTakeoverStatus().InEffect {
			return errors.New("the new keypers are not in effect")
		}
		return nil
	})
	// Six seconds are longer than an erasure and the disconnection that follows it.
	waitForRound("+24")

	d.startNodes(gateway)
	d.waitForReadiness("the node is retired", oldKeypers...)
	for _, old := range oldKeypers {
		old.Stop()
	}
	d.runCommand("proof export %d --output proof.json %s", unarchived.Round, networkFlags)
	d.runCommand("proof verify proof.json --network network.json")
}
