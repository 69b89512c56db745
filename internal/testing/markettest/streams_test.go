package markettest

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// streamProcess is a running "round stream" or "round watch".
type streamProcess struct {
	t         *testing.T
	command   *exec.Cmd
	input     io.WriteCloser
	rounds    *json.Decoder
	errorPath string
}

func newStreamCommand(t *testing.T, cluster *devnet.Cluster, line string) *exec.Cmd {
	command := devnettest.NewCommand(devnettest.NewContext(t), strings.Fields(line+" --json --network "+devnet.NetworkFileName)...)
	command.Dir = cluster.Directory
	return command
}

func startStream(t *testing.T, cluster *devnet.Cluster, line string) *streamProcess {
	command := newStreamCommand(t, cluster, line)
	errorFile, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer errorFile.Close()
	command.Stderr = errorFile
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stream := &streamProcess{t, command, input, json.NewDecoder(output), errorFile.Name()}
	t.Cleanup(stream.kill)
	return stream
}

func (s *streamProcess) kill() {
	_ = s.command.Process.Kill() // Both calls fail after an exit.
	_ = s.command.Wait()
}

func (s *streamProcess) readRound() network.Round {
	s.t.Helper()
	var line struct{ Round network.Round }
	err := s.rounds.Decode(&line)
	require.NoError(s.t, err, readText(s.t, s.errorPath))
	return line.Round
}

func TestCursorNeitherSkipsNorDuplicatesRounds(t *testing.T) {
	t.Parallel()
	cluster, _ := startTwoMarkets(t)
	const stream = "round stream --key exchange.key --reader-is-final --cursor "

	t.Run("a second stream is refused until the first is killed", func(t *testing.T) {
		first := startStream(t, cluster, stream+"shared.json")
		first.readRound()
		require.NoError(t, os.Symlink("shared.json", cluster.Join("link.json")))
		requireFailure(t, cluster, "is in use by another stream", stream+"link.json --count 1")
		first.kill()
		requireSuccess(t, cluster, stream+"shared.json --count 1")
	})

	t.Run("a TCP socket is refused", func(t *testing.T) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		socket, err := connection.(*net.TCPConn).File()
		require.NoError(t, err)
		defer socket.Close()
		command, message := newStreamCommand(t, cluster, stream+"tcp.json --count 3"), &strings.Builder{}
		command.Stdout, command.Stderr = socket, message
		require.Error(t, command.Run())
		require.Contains(t, message.String(), "add --acknowledge")
	})

	t.Run("a pipe is refused unless its reader is final", func(t *testing.T) {
		const line = "round stream --key exchange.key --count 1 --cursor piped.json"
		requireFailure(t, cluster, "add --acknowledge", line)
		require.NoFileExists(t, cluster.Join("piped.json"))
		requireSuccess(t, cluster, line+" --reader-is-final")
	})

	t.Run("a named pipe is refused, because its reader can be replaced", func(t *testing.T) {
		require.NoError(t, syscall.Mkfifo(cluster.Join("rounds.fifo"), 0o600))
		pipe, err := os.OpenFile(cluster.Join("rounds.fifo"), os.O_RDWR, 0)
		require.NoError(t, err)
		defer pipe.Close()
		go func() { _, _ = io.Copy(io.Discard, pipe) }()
		writer, err := os.OpenFile(pipe.Name(), os.O_WRONLY, 0)
		require.NoError(t, err)
		defer writer.Close()
		command, message := newStreamCommand(t, cluster, stream+"fifo.json --count 1"), &strings.Builder{}
		command.Stdout, command.Stderr = writer, message
		require.Error(t, command.Run())
		require.Contains(t, message.String(), "named pipe")
	})

	t.Run("a terminal is refused, because ssh or docker may pass its output on", func(t *testing.T) {
		terminal, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
		require.NoError(t, err)
		defer terminal.Close()
		command, message := newStreamCommand(t, cluster, stream+"terminal.json --count 1"), &strings.Builder{}
		command.Stdout, command.Stderr = terminal, message
		require.Error(t, command.Run())
		require.Contains(t, message.String(), "is a terminal")
	})

	t.Run("rounds that were read but not acknowledged are repeated", func(t *testing.T) {
		crashed := startStream(t, cluster, stream+"acknowledged.json --acknowledge")
		first := crashed.readRound()
		for range 4 {
			crashed.readRound()
		}
		fmt.Fprintln(crashed.input, first+1)
		require.NoError(t, crashed.input.Close())
		require.Error(t, crashed.command.Wait())
		for _, expected := range []network.Round{first + 2, first + 3} {
			restarted := startStream(t, cluster, stream+"acknowledged.json --acknowledge --count 1 --export-dir evidence")
			require.Equal(t, expected, restarted.readRound())
			fmt.Fprintln(restarted.input, expected)
			require.NoError(t, restarted.input.Close())
			require.NoError(t, restarted.command.Wait())
		}
	})
}

func TestStreamThatStartsInAnOutageWaitsAndSkipsNothing(t *testing.T) {
	t.Parallel()
	cluster, _ := startTwoMarkets(t)
	// Only the network knows a named market and a new root key.
	rootKey, err := keyfile.Generate(cluster.Join("root.key"))
	require.NoError(t, err)
	requireSuccess(t, cluster, "credential rotate-root %s --key exchange.key", network.GetIdentity(rootKey))
	requireSuccess(t, cluster, "round open +2 --key root.key")
	for _, node := range cluster.GetNodes(network.Roles...) {
		node.Kill()
	}
	const stream = "round stream --key root.key "
	var waiting []*streamProcess
	for _, line := range []string{stream + "--reader-is-final --cursor killed.json --market bonds", stream + "--market bonds", stream + "--from +1", "round watch"} {
		waiting = append(waiting, startStream(t, cluster, line))
	}
	for _, process := range waiting {
		wait.Until(t, wait.NewCheck("a timeout", func() bool { return strings.Contains(readText(t, process.errorPath), "(last error: ") }))
	}
	lastStart := cluster.Genesis.GetDueRound(time.Now().Add(-10 * time.Second))
	waiting[0].kill()
	for _, node := range cluster.GetNodes(network.Roles...) {
		require.NoError(t, node.Start())
	}
	requireSuccess(t, cluster, "round get %d --timeout 1m", cluster.Genesis.GetDueRound(time.Now()))

	waiting[0] = startStream(t, cluster, stream+"--reader-is-final --cursor killed.json --market bonds")
	marginRounds := network.Round(time.Second / cluster.Genesis.GetPeriod())
	for index, process := range waiting {
		highest := lastStart + 1
		if index == 2 {
			highest += marginRounds // +1 counts from the cutoff.
		}
		require.LessOrEqual(t, process.readRound(), highest, process.command.Args)
	}
}

func TestStreamThatStartsInAnOutagePrintsTheOverdueRounds(t *testing.T) {
	t.Parallel()
	cluster, _ := startTwoMarkets(t)
	released := cluster.Genesis.GetDueRound(time.Now()) + 1
	requireSuccess(t, cluster, "round export %d --key exchange.key -o released.jsonl", released)
	requireSuccess(t, cluster, "round open %d --market bonds --key exchange.key", released)
	// The log records that opening with its next close. The stream must also start more than four rounds after it.
	requireSuccess(t, cluster, "round open +3 --market bonds --key exchange.key")
	for _, node := range cluster.GetNodes(network.Roles...) {
		node.Kill()
	}
	overdue := cluster.Genesis.GetDueRound(time.Now()) + 1
	wait.Until(t, wait.NewCheck("three overdue rounds", func() bool { return cluster.Genesis.GetDueRound(time.Now()) >= overdue+2 }))
	const line = "round stream --key exchange.key --market bonds --reader-is-final --cursor cursor.json"
	killed := startStream(t, cluster, line)
	wait.Until(t, wait.NewCheck("a timeout", func() bool { return strings.Contains(readText(t, killed.errorPath), "(last error: ") }))
	killed.kill()
	for _, node := range cluster.GetNodes(network.Roles...) {
		require.NoError(t, node.Start())
	}
	requireSuccess(t, cluster, "round get %d --timeout 1m", cluster.Genesis.GetDueRound(time.Now()))

	first := startStream(t, cluster, line).readRound()
	require.LessOrEqual(t, first, overdue)
	require.Greater(t, first, released)
}

func TestStreamThatStartsWhileOnlyTheGatewaysAreDownPrintsTheOverdueRounds(t *testing.T) {
	t.Parallel()
	cluster, _ := startTwoMarkets(t)
	opened := cluster.Genesis.GetDueRound(time.Now()) + 1
	requireSuccess(t, cluster, "round open %d --key exchange.key", opened)
	requireSuccess(t, cluster, "round open +1 --key exchange.key") // Its close records the earlier opening.
	for _, gateway := range cluster.GetNodes(network.RoleGateway) {
		gateway.Kill()
	}
	overdue := cluster.Genesis.GetDueRound(time.Now()) + 2
	requireSuccess(t, cluster, "round get %d --timeout 1m", overdue+8)
	stream := startStream(t, cluster, "round stream --key exchange.key")
	requireSuccess(t, cluster, "round get +4 --timeout 1m")
	for _, gateway := range cluster.GetNodes(network.RoleGateway) {
		require.NoError(t, gateway.Start())
	}
	first := stream.readRound()
	require.LessOrEqual(t, first, overdue)
	require.Greater(t, first, opened)
}

func TestWatchThatStartsInAnOutagePrintsTheOverdueReleases(t *testing.T) {
	t.Parallel()
	cluster, _ := startTwoMarkets(t)
	requireSuccess(t, cluster, "round get +1")
	released := cluster.Genesis.GetDueRound(time.Now())
	requireSuccess(t, cluster, "round get +3")
	for _, node := range cluster.GetNodes(network.Roles...) {
		node.Kill()
	}
	overdue := cluster.Genesis.GetDueRound(time.Now()) + 1
	wait.Until(t, wait.NewCheck("an outage of 5 s", func() bool { return cluster.Genesis.GetDueRound(time.Now().Add(-5*time.Second)) >= overdue }))
	watch := startStream(t, cluster, "round watch")
	wait.Until(t, wait.NewCheck("a timeout", func() bool { return strings.Contains(readText(t, watch.errorPath), "(last error: ") }))
	// The pause keeps it from asking a keyper that has not yet released the overdue rounds.
	require.NoError(t, watch.command.Process.Signal(syscall.SIGSTOP))
	for _, node := range cluster.GetNodes(network.Roles...) {
		require.NoError(t, node.Start())
	}
	requireSuccess(t, cluster, "round open +1 --key exchange.key --timeout 1m")
	require.NoError(t, watch.command.Process.Signal(syscall.SIGCONT))
	first := watch.readRound()
	require.LessOrEqual(t, first, overdue)
	require.GreaterOrEqual(t, first, released, "that round was released before the outage")
}
