package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBothEndsOfAConnectionSelectTheCongestionControl(t *testing.T) {
	if err := checkCongestionControl(); err != nil {
		t.Skip(err)
	}
	listener, err := NewEnvironment().Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := NewEnvironment().Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer dialled.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for name, conn := range map[string]net.Conn{"dialled": dialled, "accepted": accepted} {
		raw, err := conn.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Control(func(socket uintptr) {
			if actual, err := unix.GetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || actual != congestionControl {
				t.Errorf("the %s socket uses %q, %v, expected %s", name, actual, err, congestionControl)
			}
		}))
	}
}
