package python_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// The example waits for a receipt before it writes its last line, so it would hang if the stream held back its output.
func TestPythonTraderSubmitsAndCancelsOrders(t *testing.T) {
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("python3 is not installed")
	}
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{RegistryCount: 1, GatewayCount: 1, Period: time.Second})
	networkFile, tuvalo := cluster.Join(devnet.NetworkFileName), filepath.Join(t.TempDir(), "tuvalo")
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(executable, tuvalo))

	trader := exec.CommandContext(ctx, python, "trader.py", networkFile, cluster.Join(devnet.TraderKeyFileName))
	trader.Env, trader.Stderr = append(os.Environ(), "PATH="+filepath.Dir(tuvalo)+":"+os.Getenv("PATH")), t.Output()
	receipts, err := trader.Output()
	require.NoError(t, err)

	check := exec.CommandContext(ctx, tuvalo, "bid", "check", "-", "--network", networkFile)
	check.Stdin, check.Stderr = bytes.NewReader(receipts), t.Output()
	output, err := check.Output()
	require.NoError(t, err)
	require.Regexp(t, `^(bid \w+ is among .* opens to .*price.*\n){3}bid \w+ is among .* opens to .*revision.*\n$`, string(output))
}
