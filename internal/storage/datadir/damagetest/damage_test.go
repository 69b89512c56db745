// Package damagetest checks that real nodes log the damage that they repair.
package damagetest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/sharelog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// damageFiles flips a bit in the first header of every file that matches pattern.
func damageFiles(t *testing.T, node *devnet.Node, pattern string) {
	paths, err := filepath.Glob(filepath.Join(node.Config.DataDirectory, pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no file %s: %v", node.Name, pattern, err)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data = append(data, make([]byte, max(0, 13-len(data)))...)
		data[12] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

// waitForWarning waits until the node has logged a warning that matches pattern.
func waitForWarning(t *testing.T, node *devnet.Node, pattern string) {
	t.Helper()
	wait.Until(t, func() error {
		log, err := os.ReadFile(node.LogFile)
		if err == nil && !regexp.MustCompile(`"WARN".*`+pattern).Match(log) {
			err = fmt.Errorf("%s has logged no warning that matches %q", node.Name, pattern)
		}
		return err
	})
}

func TestEveryStoreLogsItsDamage(t *testing.T) {
	cluster := devnettest.Start(t, devnet.Options{KeyperCount: 4, RegistryCount: 1, GatewayCount: 1, Period: 100 * time.Millisecond})
	keyper, registry := cluster.GetNodes(network.RoleKeyper)[0], cluster.GetNodes(network.RoleRegistry)[0]
	wait.Until(t, func() error {
		for _, pattern := range []string{"rounds/*", "key-shares/*", "secret-shares/*", "schedule/entry-*", "schedule/state"} {
			if paths, _ := filepath.Glob(filepath.Join(keyper.Config.DataDirectory, pattern)); len(paths) == 0 {
				return fmt.Errorf("%s has no file %s", keyper.Name, pattern)
			}
		}
		return nil
	})
	keyper.Stop()
	registry.Stop()

	appendShares(t, keyper)
	directory, err := datadir.OpenStopped(vfs.Default, registry.Config.DataDirectory)
	require.NoError(t, err)
	require.NoError(t, directory.WriteFile("registry-joined", make([]byte, 8)))
	require.NoError(t, directory.Close())

	cases := []struct {
		node           *devnet.Node
		files, warning string
	}{
		{keyper, "tuvalo.binding.copy", `binding is damaged.*tuvalo\.binding\.copy`},
		{keyper, "rounds/*", `header is damaged.*rounds/`},
		{keyper, "shares/*", `share log is damaged.*shares/`},
		{keyper, "secret-shares/*", `secret share is damaged`},
		{keyper, "schedule/entry-*", `schedule is damaged.*schedule/entry-`},
		{registry, "schedule/state", `schedule is damaged`},
		{registry, "registry-joined", `is damaged.*registry-joined`},
	}
	for _, test := range cases {
		damageFiles(t, test.node, test.files)
	}
	require.NoError(t, keyper.Start())
	require.NoError(t, registry.Start())
	for _, test := range cases {
		waitForWarning(t, test.node, test.warning)
	}
}

// appendShares commits two frames, so that damage to the first is not a torn tail.
func appendShares(t *testing.T, node *devnet.Node) {
	require.NoError(t, os.RemoveAll(filepath.Join(node.Config.DataDirectory, "shares")))
	directory, err := datadir.OpenStopped(vfs.Default, node.Config.DataDirectory)
	require.NoError(t, err)
	log, _, err := sharelog.Open(directory)
	require.NoError(t, err)
	for keyper := range network.KeyperIndex(2) {
		require.NoError(t, log.Append(sharelog.Entry{Round: 1 << 20, Epoch: 1, Keyper: keyper, Share: []byte{1}}))
		require.NoError(t, log.Sync())
	}
	require.NoError(t, log.Close())
	require.NoError(t, directory.Close())
}
