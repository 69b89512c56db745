package node

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// congestionControl replaces the host's default on a node's sockets. BBR, which some hosts select,
// limits a connection to four packets for 200 ms every 10 s. Between regions that delays some rounds
// by a round trip. See journal/scale-on-separate-machines.md.
const congestionControl = "cubic"

func setCongestionControl(socket int, name string) error {
	return unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

// configureSocket is the Control function of a dialer or listener. Accepted sockets inherit the setting.
func configureSocket(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(socket uintptr) {
		_ = setCongestionControl(int(socket), congestionControl) // checkCongestionControl reports a refusal once.
	})
}

// checkCongestionControl fails if the host does not let this process select congestionControl.
func checkCongestionControl() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if err := setCongestionControl(socket, congestionControl); err != nil {
		return fmt.Errorf("select %s, which net.ipv4.tcp_allowed_congestion_control must list: %w", congestionControl, err)
	}
	return nil
}
