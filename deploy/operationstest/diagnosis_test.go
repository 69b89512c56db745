package operationstest_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Like the other tests that check the release deadline, this one does not share the machine with parallel networks.
func TestDuplicateKeysAndWrongAddressAreNamed(t *testing.T) {
	d := newDeployment(t)
	keyper := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1})[network.RoleKeyper][0]
	duplicate := d.createNode(network.RoleKeyper, "duplicate", "")
	require.NoError(t, os.RemoveAll(duplicate.join("keys")))
	require.NoError(t, os.Symlink(keyper.join("keys"), duplicate.join("keys")))
	finishLoad := d.startLoad()
	d.startNodes(duplicate)
	d.waitForReadiness("another process with this node's keys", duplicate)
	d.waitForStatus(`keyper0 .* a second process, at 127.0.0.1, runs with this node's keys`)

	// The roster names a reserved port on which nothing listens.
	added, unused := d.createNode(network.RoleGateway, "added", "--non-voting"), d.createNode(network.RoleGateway, "unused", "")
	original := d.readFile(added.join("descriptor.json"))
	setPeerAddress := func(address string) {
		require.NoError(
			t,
			os.WriteFile(
				added.join("descriptor.json"),
				bytes.ReplaceAll(original, []byte(added.PeerAddress), []byte(address)),
				0o600,
			),
		)
	}
	change := formatReplacement(nil, []*operatedNode{added})
	setPeerAddress("127.0.0.1:0")
	d.requireFailure("no peer can dial", "committee propose %s --key exchange.key %s", change, networkFlags)
	finishLoad()
	setPeerAddress(unused.PeerAddress)
	d.changeRoster(change, "exchange.key")
	d.startNodes(added)
	d.waitForStatus("added is running, but cannot be dialled at its peer address " + unused.PeerAddress)
}

func TestStatusShowsRemovedKeyperUntilItIsRetired(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	removed := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1})[network.RoleKeyper]
	added := []*operatedNode{d.createNode(network.RoleKeyper, "added", "")}
	d.changeRoster(formatReplacement(removed, added), listKeyDirectories(removed...)...)
	d.waitForStatus(`keyper0 +keyper +ready .* removed, but needed until it is retired(?s:.*)` +
		`version 0 releases now: 1 keypers, threshold 1, 0 spare\n.*version 1 takes over later: 1 keypers, threshold 1, -1 spare`)
	d.startNodes(added...)
	d.waitForStatus(`registry0 .*\nadded .*\ngateway0 .*\n\nnetwork `)
}

func (d *deployment) listModificationTimes(directory string) map[string]time.Time {
	times := map[string]time.Time{}
	require.NoError(d, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			times[path] = info.ModTime()
		}
		return err
	}))
	return times
}

func TestStoreVerifyWritesNothingAndChecksWhatAStartChecks(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1})
	d.requireBid(d.submitBid("stored"), "stored", "")
	other := d.createNode(network.RoleKeyper, "other", "")
	for _, role := range network.Roles {
		node := nodes[role][0]
		line := "store verify --config " + filepath.Base(node.directory) + "/config.toml"
		d.requireFailure("locked by another process", "%s", line)
		node.Stop()
		before := d.listModificationTimes(node.directory)
		d.runCommand("%s", line)
		require.Equal(t, before, d.listModificationTimes(node.directory))

		require.NoError(t, os.Remove(node.join("data/schedule/entry-0000000000")))
		d.requireFailure("is damaged", "%s", line)
		require.NoError(t, os.Remove(node.join("tls.key")))
		d.requireFailure("tls_key_file", "%s", line)
		require.NoError(t, os.RemoveAll(node.join("keys")))
		require.NoError(t, os.Symlink(other.join("keys"), node.join("keys")))
		d.requireFailure("belongs to another node", "%s", line)
	}
}
