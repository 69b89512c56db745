package cli_test

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newClusterCommand(t *testing.T, cluster *devnet.Cluster, line string) *exec.Cmd {
	command := exec.CommandContext(devnettest.NewContext(t), "tuvalo", strings.Fields(line+" --network "+devnet.NetworkFileName)...)
	command.Dir = cluster.Join()
	return command
}

func TestStoredBidNeverHasExitStatus1(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Markets: []string{"power"},
	})
	reader, unwritable, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	defer unwritable.Close()
	// run returns the exit status and the standard error of a command whose output fails.
	run := func(line, input string) (int, string) {
		var errorOutput bytes.Buffer
		command := newClusterCommand(t, cluster, line)
		command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), unwritable, &errorOutput
		require.Error(t, command.Run())
		return command.ProcessState.ExitCode(), errorOutput.String()
	}
	idPattern := regexp.MustCompile(`bid ([0-9a-f]{32}) is stored`)

	status, message := run("bid submit --round +500 --json --key trader.key --timeout 1m", "1250")
	require.Equal(t, 3, status, message)
	require.Regexp(t, idPattern, message)
	lookup := "bid lookup --key trader.key " + idPattern.FindStringSubmatch(message)[1]
	require.NoError(t, newClusterCommand(t, cluster, lookup).Run())
	status, message = run(lookup, "")
	require.Equal(t, 3, status, message)

	status, message = run("bid stream --key trader.key --timeout 1m", strings.Repeat(`{"round": "+500", "payload": "31"}`+"\n", 20))
	require.Equal(t, 3, status, message)
	storedIDs := idPattern.FindAllStringSubmatch(message, -1)
	require.NotEmpty(t, storedIDs, message)
	for _, match := range storedIDs {
		require.NoError(t, newClusterCommand(t, cluster, "bid lookup --key trader.key "+match[1]).Run())
	}
	status, message = run("bid stream --key trader.key", "nonsense\n")
	require.Equal(t, 1, status, message)

	status, message = run(lookup+" --market power", "")
	require.Equal(t, 1, status, message)
	require.Contains(t, message, `is not stored in market "power"`)

	sealed, err := devnettest.RunCommand(newClusterCommand(t, cluster, "bid seal --round +500 --market power --key trader.key"), "1250")
	require.NoError(t, err)
	status, message = run("bid send - --market power --timeout 1m", string(sealed))
	require.Equal(t, 3, status, message)
	require.Contains(t, message, "--market power")

	for _, gateway := range cluster.GetNodes(network.RoleGateway) {
		gateway.Kill()
	}
	status, message = run(lookup+" --timeout 300ms", "")
	require.Equal(t, 3, status, message)
	status, message = run("bid send - --market power --timeout 3s", string(sealed))
	require.Equal(t, 3, status, message)
	status, message = run(lookup+" --market other --timeout 1m", "")
	require.Equal(t, 1, status, message)

	// The market's name can no longer be looked up.
	for _, node := range slices.Concat(cluster.GetNodes(network.RoleRegistry), cluster.GetNodes(network.RoleKeyper)) {
		node.Kill()
	}
	for _, line := range []string{lookup, "bid send -"} {
		status, message = run(line+" --market power --timeout 300ms", string(sealed))
		require.Equal(t, 3, status, message)
	}
}

func TestOnlyANewBidOfAnUnenrolledTraderHasExitStatus1(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})
	keyCommand := exec.CommandContext(devnettest.NewContext(t), "tuvalo", "key", "generate", cluster.Join("second.key"))
	require.NoError(t, keyCommand.Run())
	const sealingFlags = " --round +500 --key second.key --timeout 1m"
	sealed, err := devnettest.RunCommand(newClusterCommand(t, cluster, "bid seal"+sealingFlags), "1250")
	require.NoError(t, err)
	for line, expectedStatus := range map[string]int{"bid submit" + sealingFlags: 1, "bid send - --timeout 1m": 3} {
		command := newClusterCommand(t, cluster, line)
		command.Stdin = bytes.NewReader(sealed)
		message, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(message), "not enrolled")
		require.Equal(t, expectedStatus, command.ProcessState.ExitCode(), string(message))
	}
}

func TestCursorDoesNotPassRoundsThatTheReaderHasNotHandled(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: 100 * time.Millisecond,
	})
	connection, _ := devnettest.Connect(t, cluster)
	for name, connect := range map[string]func() (reader, writer *os.File, err error){
		"pipe": os.Pipe,
		"socket": func() (reader, writer *os.File, err error) {
			syscall.ForkLock.RLock()
			defer syscall.ForkLock.RUnlock()
			pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
			syscall.CloseOnExec(pair[0])
			syscall.CloseOnExec(pair[1])
			return os.NewFile(uintptr(pair[0]), "reader"), os.NewFile(uintptr(pair[1]), "writer"), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := connect()
			require.NoError(t, err)
			cursorPath := filepath.Join(t.TempDir(), "cursor.json")
			stream := newClusterCommand(t, cluster, "round stream --json --key exchange.key --reader-is-final --cursor "+cursorPath)
			stream.Stdout = writer
			require.NoError(t, stream.Start())
			require.NoError(t, writer.Close())

			// The reader handles three rounds, and crashes ten rounds after it has read the fourth.
			lines, unhandledRound := bufio.NewScanner(reader), 0
			for range 4 {
				require.True(t, lines.Scan())
				unhandledRound = readNumber(t, lines.Bytes(), "round")
			}
			_, err = connection.GetRelease(devnettest.NewContext(t), network.Round(unhandledRound+10))
			require.NoError(t, err)
			require.NoError(t, reader.Close())
			require.Error(t, stream.Wait())
			require.Equal(t, unhandledRound, readCursor(t, cursorPath))
		})
	}
}

func TestSavedBidIsNotSentAfterItsKey(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})
	connection, _ := devnettest.Connect(t, cluster)
	var sealed []byte
	wait.Until(t, func() (err error) {
		sealed, err = devnettest.RunCommand(newClusterCommand(t, cluster, "bid seal --round +5 --key trader.key --json"), "1250")
		return err
	})
	_, err := connection.GetRelease(devnettest.NewContext(t), network.Round(readNumber(t, sealed, "round")))
	require.NoError(t, err)
	_, err = devnettest.RunCommand(newClusterCommand(t, cluster, "bid send - --timeout 1m"), string(sealed))
	require.ErrorContains(t, err, "it was not sent")
}

func TestSavedBidOfAnotherMarketIsNotCalledAbsent(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Markets: []string{"power"},
	})
	connection, _ := devnettest.Connect(t, cluster)
	var sealed []byte
	wait.Until(t, func() (err error) {
		sealed, err = devnettest.RunCommand(newClusterCommand(t, cluster, "bid seal --round +5 --market power --key trader.key --json"), "1250")
		return err
	})
	_, err := connection.GetRelease(devnettest.NewContext(t), network.Round(readNumber(t, sealed, "round")))
	require.NoError(t, err)
	_, err = devnettest.RunCommand(newClusterCommand(t, cluster, "bid send - --timeout 1m"), string(sealed))
	require.ErrorContains(t, err, "invalid trader signature")
}

func TestStoredBidHasItsReceiptBetweenTheCloseAndTheTrigger(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{
		Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: time.Second, CutoffMargin: new(time.Minute),
	})
	connection, _ := devnettest.Connect(t, cluster)
	var sealed []byte
	sendBid := func() error {
		_, err := devnettest.RunCommand(newClusterCommand(t, cluster, "bid send - --timeout 30s"), string(sealed))
		return err
	}
	wait.Until(t, func() (err error) {
		if sealed, err = devnettest.RunCommand(newClusterCommand(t, cluster, "bid seal --round +3 --key trader.key --json"), "1250"); err != nil {
			return err
		}
		return sendBid()
	})
	ctx, round := devnettest.NewContext(t), network.Round(readNumber(t, sealed, "round"))
	wait.Until(t, wait.NewCheck("the round is closed", func() bool {
		progress, err := connection.GetProgress(ctx)
		return err == nil && progress.CutoffRound >= round
	}))
	require.NoError(t, sendBid())
}

func TestSavedBidIsNotRetriedAfterItsKey(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Options{Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: time.Second})
	connection, _ := devnettest.Connect(t, cluster)
	var sealed []byte
	wait.Until(t, func() (err error) {
		sealed, err = devnettest.RunCommand(newClusterCommand(t, cluster, "bid seal --round +5 --key trader.key --json"), "1250")
		return err
	})
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	gateway.Kill()
	command, result := newClusterCommand(t, cluster, "bid send - --timeout 1m"), make(chan error, 1)
	go func() { _, err := devnettest.RunCommand(command, string(sealed)); result <- err }()
	_, err := connection.GetRelease(devnettest.NewContext(t), network.Round(readNumber(t, sealed, "round")+1))
	require.NoError(t, err)
	require.NoError(t, gateway.Start())
	require.ErrorContains(t, <-result, "it was not sent")
}
