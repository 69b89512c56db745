package congestion

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getAlgorithm(t *testing.T, conn net.Conn) Algorithm {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	var name string
	require.NoError(t, raw.Control(func(socket uintptr) {
		name, err = unix.GetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	}))
	require.NoError(t, err)
	return Algorithm(name)
}

func TestOnlyADistantConnectionChangesToBBR(t *testing.T) {
	if err := errors.Join(CheckAlgorithm(CUBIC), CheckAlgorithm(BBR)); err != nil {
		t.Skip(err)
	}
	listener, err := (&net.ListenConfig{Control: SelectForLatency}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := (&net.Dialer{Control: SelectForLatency}).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialled.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for name, conn := range map[string]net.Conn{"dialled": dialled, "accepted": accepted} {
		selectIfDistant(conn, time.Minute)
		require.Equal(t, CUBIC, getAlgorithm(t, conn), name)
		selectIfDistant(conn, 0)
		require.Equal(t, BBR, getAlgorithm(t, conn), name)
	}
}

func TestRefusalNamesTheSetting(t *testing.T) {
	require.ErrorContains(t, CheckAlgorithm("absent"), "net.ipv4.tcp_allowed_congestion_control")
}
