package upgradetest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestUpgradeNeitherEndsNorRevivesACredential(t *testing.T) {
	n := startNetwork(t, *fourthDirectory, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 3})
	gateways := n.GetNodes(network.RoleGateway)
	issueCredential := func(binaryDirectory, name string) string {
		n.runCLI(binaryDirectory, "credential", "issue", name, "--scope", "manage-traders", "--key", n.Join(devnet.ExchangeKeyFileName), "-o", n.Join(name))
		return n.Join(name)
	}
	enrollTrader := func(credentialPath string) error {
		_, err := n.runClient(filepath.Join(*fourthDirectory, "tuvalo"), "",
			"trader", "enroll", network.GetIdentity(n.TraderKey).String(), "--key", credentialPath, "--timeout", "1m")
		return err
	}
	recoverFromOneDisk := func(binaryDirectory string) {
		runConcurrently(gateways[1:], (*devnet.Node).Stop)
		for _, node := range gateways[1:] {
			require.NoError(t, os.RemoveAll(node.Config.DataDirectory))
			require.NoError(t, node.Start())
		}
		n.recoverGateways(binaryDirectory)
	}

	ended := issueCredential(*fourthDirectory, "ended")
	recoverFromOneDisk(*fourthDirectory)
	valid := []string{issueCredential(*fourthDirectory, "previous")}
	n.upgradeNodes(n.GetNodes()...)
	valid = append(valid, issueCredential(*currentDirectory, "upgraded"))
	for _, path := range valid {
		require.NoError(t, enrollTrader(path))
	}
	require.ErrorContains(t, enrollTrader(ended), "issue a new one")

	n.waitForActivation(network.RoleGateway)
	recoverFromOneDisk(*currentDirectory)
	for _, path := range append(valid, ended, issueCredential(*fourthDirectory, "unbound")) {
		require.ErrorContains(t, enrollTrader(path), "issue a new one, for generation")
	}
	require.NoError(t, enrollTrader(issueCredential(*currentDirectory, "current")))
}
