package simnet

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const latency = 10 * time.Millisecond

// fixture is one connection between two hosts.
type fixture struct {
	*Network
	client, server   *Host
	address          string
	dialed, accepted net.Conn
}

func runWithConnection(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Network: New(io.Discard)}
		f.AddRule(func(_, _ *Host, link *Link) { link.Latency = latency })
		f.client, f.server = f.AddHost(), f.AddHost()
		f.address = f.server.Address.String() + ":80"
		listener, err := f.server.Listen(f.address)
		require.NoError(t, err)
		f.dialed, err = f.client.Dial(t.Context(), f.address)
		require.NoError(t, err)
		f.accepted, err = listener.Accept()
		require.NoError(t, err)
		test(t, f)
	})
}

func writeText(t *testing.T, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

// readFor returns what arrives within timeout, and the error that ended the read, which is nil at the end of the stream.
func readFor(t *testing.T, conn net.Conn, timeout time.Duration) (string, error) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
	data, err := io.ReadAll(conn)
	return string(data), err
}

func TestOneWayPartitionDelaysBytesAndLosesNone(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		removeRule := f.AddRule(func(from, _ *Host, link *Link) { link.IsBlocked = from == f.client })
		writeText(t, f.dialed, "held")
		writeText(t, f.accepted, "passes")
		text, _ := readFor(t, f.dialed, 2*latency)
		require.Equal(t, "passes", text)
		text, err := readFor(t, f.accepted, time.Minute)
		require.Empty(t, text)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = f.client.Dial(ctx, f.address)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		removeRule()
		writeText(t, f.dialed, " later")
		require.NoError(t, f.dialed.Close())
		text, err = readFor(t, f.accepted, retransmissionTimeout+2*latency)
		require.NoError(t, err)
		require.Equal(t, "held later", text)
	})
}

func TestPowerLossIsSilentUntilTheHostResetsTheConnection(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.server.PowerOff()
		writeText(t, f.dialed, "ping")
		_, err := readFor(t, f.dialed, time.Minute)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		f.server.PowerOn()
		_, err = readFor(t, f.dialed, time.Second)
		require.ErrorIs(t, err, syscall.ECONNRESET)
		_, err = f.client.Dial(t.Context(), f.address)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestWriteWaitsForTheWindowUntilThePeerCloses(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		time.AfterFunc(time.Second, f.server.CloseSockets)
		count, err := f.dialed.Write(make([]byte, 2*windowSize))
		require.Equal(t, windowSize, count)
		require.ErrorIs(t, err, syscall.EPIPE)
	})
}

func TestBandwidthAddsToTheLatency(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.AddRule(func(_, _ *Host, link *Link) { link.BytesPerSecond = 2 })
		sentAt := time.Now()
		writeText(t, f.dialed, "ab")
		writeText(t, f.dialed, "cd")
		_, err := io.ReadFull(f.accepted, make([]byte, 4))
		require.NoError(t, err)
		require.Equal(t, 2*time.Second+latency, time.Since(sentAt))
		require.Equal(t, time.Now(), f.client.GetLastArrival(f.server))
	})
}
