package operationstest_test

import (
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestArchiveExportOfACancelledAuctionCanBeRepeated(t *testing.T) {
	t.Parallel()
	d, _ := startDevnet(t, 1, 1)
	first, store := decodeLines[roundLine](d, d.runCommand("round get +1 --json %s", networkFlags))[0].Round, "--store file://"+d.join("archive")
	openingRound := d.changeAuction("create dropped --close +100 --cancellable").OpeningRound
	d.changeAuction("cancel dropped")
	d.runCommand("archive run %s --from %d --count %d --key exchange.key --network network.json", store, first, uint64(openingRound)-first+1)
	export := fmt.Sprintf("archive export --auction dropped %s --output dropped.json --network network.json", store)
	d.runCommand("%s", export)
	d.runCommand("%s", export)
}

func TestArchiverContinuesWhileNobodyReadsItsProgress(t *testing.T) {
	t.Parallel()
	d, _ := startDevnet(t, 1, 1)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = writer.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the pipe must be full")
	archiver := d.newCommand(fmt.Sprintf("archive run --store file://%s --from %d --count 4 --file-duration 250ms --key exchange.key --network network.json",
		d.join("archive"), d.submitBid("first")))
	archiver.Stdout, archiver.Stderr = writer, writer
	require.NoError(t, archiver.Start())
	require.NoError(t, writer.Close())
	require.NoError(t, archiver.Wait())
}

// The stream renews its lease until it exits, so its standby waits too.
func TestStreamThatIsBlockedAtSIGTERMGivesUpItsConsumerAndEndsItsLine(t *testing.T) {
	// In hex, the bids exceed the pipe's 1 MiB.
	const bidCount = 48
	t.Parallel()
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
	standby := d.runCommand("round stream --consumer matching --count 1 --json --reader-is-final --key exchange.key --network network.json")
	require.EqualValues(t, round, decodeLines[roundLine](d, standby)[0].Round)
	// A torn line would spoil the first round of the next process that writes to this pipe.
	rest, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, byte('\n'), rest[len(rest)-1])
	require.NoError(t, stream.Wait())
}
