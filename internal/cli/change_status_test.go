package cli_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func runForStatus(t *testing.T, command *exec.Cmd, input string, output io.Writer) (status int, errorOutput string) {
	var buffer bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), output, &buffer
	if err := command.Run(); err != nil {
		require.ErrorAs(t, err, new(*exec.ExitError))
	}
	return command.ProcessState.ExitCode(), buffer.String()
}

func TestExitStatus1MeansThatNothingHasChanged(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Markets: []string{"power"},
	})
	unwritable, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer unwritable.Close()
	checkStatus := func(expected int, line, input string, output io.Writer) string {
		t.Helper()
		status, message := runForStatus(t, newClusterCommand(t, cluster, line), input, output)
		assert.Equal(t, expected, status, "%s: %s", line, message)
		return message
	}
	const key = " --key exchange.key --timeout 1m"
	first, second := network.Identity{9, 1}.String(), network.Identity{9, 2}.String()

	var list strings.Builder
	for index := range 10_000 {
		fmt.Fprintf(&list, "09%062x\n", index)
	}
	checkStatus(1, "trader enroll --file -"+key, list.String()+network.Identity{}.String(), nil)
	var traders bytes.Buffer
	checkStatus(0, "trader list"+key, "", &traders)
	assert.Equal(t, 1, strings.Count(traders.String(), "\n"), "only the devnet's trader is enrolled")

	checkStatus(0, "trader enroll --market power "+first+key, "", nil)
	assert.Contains(t, checkStatus(1, "trader revoke "+first+key, "", nil), "--market")
	checkStatus(0, "trader enroll "+second+key, "", nil)
	checkStatus(3, "trader revoke "+first+" "+second+key, "", nil)
	assert.Contains(t, checkStatus(0, "trader revoke --market default "+first+key, "", nil), `not enrolled in market "default"`)

	checkStatus(3, "credential issue desk --scope read-bids -o desk.credential --key exchange.key", "", unwritable)
	changes := []string{"trader enroll " + first, "trader revoke --market default " + first, "cutoff set 100ms", "credential revoke desk.credential"}
	for _, line := range changes {
		checkStatus(3, line+key, "", unwritable)
	}
	checkStatus(1, "trader enroll "+first+" --key desk.credential --timeout 1m", "", nil)
	checkStatus(3, "credential rotate-root "+network.GetIdentity(cluster.TraderKey).String()+key, "", unwritable)

	// A paused gateway has the request in its socket, and may act on it when it resumes.
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	checkAdminStatus := func(expected int) {
		t.Helper()
		for _, line := range []string{"admin recover", "admin declare-lost other"} {
			arguments := append(strings.Fields(line), "--admin", gateway.AdminURL, "--timeout", "2s")
			status, message := runForStatus(t, exec.CommandContext(devnettest.NewContext(t), "tuvalo", arguments...), "", nil)
			assert.Equal(t, expected, status, "%s: %s", line, message)
		}
	}
	require.NoError(t, gateway.Pause())
	checkStatus(3, "trader enroll "+first+" --key trader.key --timeout 2s", "", nil)
	checkAdminStatus(3)
	gateway.Kill()
	checkAdminStatus(1)
}

func TestIgnoredHangupDoesNotEndAStream(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})
	const script = `trap "" HUP; exec tuvalo round stream --json --key exchange.key --network network.json`
	stream := exec.CommandContext(devnettest.NewContext(t), "sh", "-c", script)
	stream.Dir = cluster.Join()
	output, err := stream.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, stream.Start())
	lines := bufio.NewScanner(output)
	for range 8 {
		require.True(t, lines.Scan())
		require.NoError(t, stream.Process.Signal(syscall.SIGHUP))
	}
	require.NoError(t, stream.Process.Signal(syscall.SIGTERM))
	require.NoError(t, stream.Wait())
}
