package damagetest

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func runVerify(ctx context.Context, configPath string) error {
	return devnettest.RunCommandInProcess(ctx, "", io.Discard, "store", "verify", "--config", configPath)
}

// copyNode returns the configuration file of a node that has a copy of member's data.
func copyNode(t *testing.T, member *devnet.Node) (configPath, dataPath string) {
	parent := filepath.Dir(member.Config.DataDirectory)
	dataPath, err := os.MkdirTemp(parent, "copy")
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(dataPath, os.DirFS(member.Config.DataDirectory)))
	config, err := os.ReadFile(filepath.Join(parent, "config.toml"))
	require.NoError(t, err)
	edited := strings.Replace(string(config), "'data'", "'"+filepath.Base(dataPath)+"'", 1)
	require.NoError(t, os.WriteFile(dataPath+".toml", []byte(edited), 0o600))
	return dataPath + ".toml", dataPath
}

// runAlone returns the error with which a node exits in its first second.
func runAlone(ctx context.Context, member *devnet.Node, dataPath string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	time.AfterFunc(time.Second, cancel)
	config, environment := member.Config, node.NewEnvironment()
	config.PeerListen, config.PublicListen, config.AdminListen = "127.0.0.1:0", "127.0.0.1:0", "127.0.0.1:0"
	config.DataDirectory, config.LogLevel = dataPath, slog.LevelError
	environment.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	return node.Run(ctx, member.Role, config, environment, cli.NodeSetups[member.Role])
}

func TestVerifyPassesNoDirectoryOnWhichTheNodeFails(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{KeyperCount: 4, RegistryCount: 1, GatewayCount: 1})
	connection, exchange := devnettest.Connect(t, cluster)
	receipt, err := devnettest.SubmitBid(devnettest.NewContext(t), connection, cluster.TraderKey, nil)
	require.NoError(t, err)
	_, err = exchange.OpenRound(devnettest.NewContext(t), receipt.Round)
	require.NoError(t, err)
	for _, member := range cluster.GetNodes() {
		member.Stop()
	}

	replacements := map[string]func(path string) error{
		"a directory":     func(path string) error { return os.MkdirAll(filepath.Join(path, "entry"), 0o700) },
		"an empty file":   func(path string) error { return os.WriteFile(path, nil, 0o600) },
		"a dangling link": func(path string) error { return os.Symlink("unmounted/disk", path) },
	}
	var checks errgroup.Group
	checks.SetLimit(16) // They mostly wait.
	for _, role := range network.Roles {
		member := cluster.GetNodes(role)[0]
		configPath, dataPath := copyNode(t, member)
		require.NoError(t, runVerify(t.Context(), configPath))
		if os.Geteuid() == 0 {
			require.NoError(t, os.Chown(dataPath, 1234, 1234)) // As after a restore by root.
		}
		require.NoError(t, os.Chmod(filepath.Join(dataPath, "tuvalo.lock"), 0o400))
		assert.ErrorContains(t, runVerify(t.Context(), configPath), "cannot write")

		require.NoError(t, fs.WalkDir(os.DirFS(dataPath), ".", func(name string, _ fs.DirEntry, err error) error {
			if err != nil || name == "." || strings.HasPrefix(name, "reserve/") && name != "reserve/0" {
				return err
			}
			for description, replace := range replacements {
				configPath, dataPath := copyNode(t, member)
				require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(dataPath, name)), replace(filepath.Join(dataPath, name))))
				checks.Go(func() error {
					if runVerify(t.Context(), configPath) == nil {
						assert.NoError(t, runAlone(t.Context(), member, dataPath), "%s whose %s is %s", role, name, description)
					}
					return os.RemoveAll(dataPath)
				})
			}
			return nil
		}))
	}
	require.NoError(t, checks.Wait())
}
