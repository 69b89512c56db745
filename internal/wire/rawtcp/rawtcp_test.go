package rawtcp

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func connectPair(t *testing.T) (dialled, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err = Wrap(net.Dial("tcp", listener.Addr().String()))
	require.NoError(t, err)
	accepted, err = Listener{listener}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return dialled, accepted
}

func TestWriteBeyondTheSocketBuffersArrivesWhole(t *testing.T) {
	dialled, accepted := connectPair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	var writer errgroup.Group
	writer.Go(func() error {
		defer dialled.Close()
		_, err := dialled.Write(sent)
		return err
	})
	received, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.NoError(t, writer.Wait())
	require.True(t, bytes.Equal(sent, received))
}

func TestTimedOutWriteReportsWhatItHasSent(t *testing.T) {
	dialled, accepted := connectPair(t)
	require.NoError(t, dialled.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
	count, err := dialled.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, dialled.Close())
	received, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.Len(t, received, count)
}

// Package http compares the operation and the cause to tell a closed connection from a failure.
func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	requireReadError := func(conn net.Conn, expected error) {
		count, err := conn.Read(make([]byte, 1))
		require.Zero(t, count)
		require.ErrorIs(t, err, expected)
		var failure *net.OpError
		require.ErrorAs(t, err, &failure)
		require.Equal(t, "read", failure.Op)
	}
	dialled, accepted := connectPair(t)
	require.NoError(t, dialled.SetReadDeadline(time.Now()))
	requireReadError(dialled, os.ErrDeadlineExceeded)
	require.NoError(t, dialled.(interface{ SetLinger(int) error }).SetLinger(0))
	require.NoError(t, dialled.Close())
	requireReadError(dialled, net.ErrClosed)
	requireReadError(accepted, syscall.ECONNRESET)
	_, err := accepted.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
}
