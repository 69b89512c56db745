package operationstest_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestKnownBugArchiveExportOfACancelledAuctionCanBeRepeated(t *testing.T) {
	selectKnownBug(t)
	d, _ := startDevnet(t, 1, 1)
	first, store := decodeLines[roundLine](d, d.runCommand("round get +1 --json %s", networkFlags))[0].Round, "--store file://"+d.join("archive")
	openingRound := d.changeAuction("create dropped --close +100 --cancellable").OpeningRound
	d.changeAuction("cancel dropped")
	d.runCommand("archive run %s --from %d --count %d --key exchange.key --network network.json", store, first, uint64(openingRound)-first+1)
	export := fmt.Sprintf("archive export --auction dropped %s --output dropped.json --network network.json", store)
	d.runCommand("%s", export)
	_, err := d.tryCommand("", export)
	expectError(t, "the comparison of two output files does not know an auction's history", err)
	require.ErrorContains(t, err, "exists with other contents")
}

// expectExitOnlyAfterReading requires that command, which writes to reader's pipe, runs until that is drained.
func expectExitOnlyAfterReading(t *testing.T, description string, command *exec.Cmd, reader *os.File) {
	t.Helper()
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // A signal may end it.
		close(exited)
	}()
	var err error
	select {
	case <-exited:
	case <-time.After(stallTimeout):
		err = context.DeadlineExceeded
	}
	expectError(t, description, err)
	_, err = io.Copy(io.Discard, reader)
	require.NoError(t, err)
	<-exited
	require.NotEqual(t, -1, command.ProcessState.ExitCode(), "the test's timeout has killed the command")
}

func TestKnownBugArchiverContinuesWhileNobodyReadsItsProgress(t *testing.T) {
	selectKnownBug(t)
	d, _ := startDevnet(t, 1, 1)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = writer.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the pipe must be full")
	archiver := d.newCommand(fmt.Sprintf("archive run --store file://%s --from %d --count 4 --file-duration 250ms --key exchange.key --network network.json",
		d.join("archive"), d.submitBid("first")))
	archiver.Stdout = writer
	require.NoError(t, archiver.Start())
	require.NoError(t, writer.Close())
	expectExitOnlyAfterReading(t, "the archiver blocks in a progress line, and keeps its lease", archiver, reader)
	require.True(t, archiver.ProcessState.Success())
}

// The stream renews its lease until it exits, so its standby waits too.
func TestKnownBugStreamThatIsBlockedInAWriteEndsAtSIGTERM(t *testing.T) {
	// In hex, the bids exceed the pipe's 1 MiB.
	const bidCount = 48
	selectKnownBug(t)
	d, _ := startDevnet(t, 1, 1)
	connection, _ := devnettest.Connect(t, d.supervisor)
	round, err := connection.FindRoundAfter(d.ctx, 60)
	require.NoError(t, err)
	for range bidCount {
		sealed, err := connection.Seal(d.ctx, d.supervisor.TraderKey, round, make([]byte, bid.MaxPayloadSize))
		require.NoError(t, err)
		wait.Until(t, func() error {
			_, err := connection.Submit(d.ctx, sealed)
			return err
		})
	}
	d.runCommand("consumer add matching --from %d --key exchange.key %s", round, networkFlags)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	stream := d.newCommand("round stream --consumer matching --json --reader-is-final --key exchange.key --network network.json")
	stream.Stdout = writer
	require.NoError(t, stream.Start())
	require.NoError(t, writer.Close())
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, stream.Process.Signal(syscall.SIGTERM))
	expectExitOnlyAfterReading(t, "the write of a round cannot be cancelled", stream, reader)
}
