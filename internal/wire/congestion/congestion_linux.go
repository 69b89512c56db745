package congestion

import (
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minDistantRoundTrip separates regions from one site. Within a site CUBIC recovers from a loss quickly
// enough, and BBR's pauses would only add latency.
const minDistantRoundTrip = 5 * time.Millisecond

func setAlgorithm(socket int, algorithm Algorithm) error {
	return unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, string(algorithm))
}

// SelectForLatency is the Control function of a dialer or listener. Accepted sockets inherit the setting.
func SelectForLatency(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(socket uintptr) {
		_ = setAlgorithm(int(socket), CUBIC) // CheckAlgorithm reports a refusal once.
	})
}

// SelectForThroughput makes what this end of an established connection sends tolerate packet loss.
// A connection that already has BBR keeps its congestion window, and returns to the start-up phase unless its link is full.
func SelectForThroughput(conn net.Conn) { selectIfDistant(conn, minDistantRoundTrip) }

// useTCPInfo does not call use for a closed socket, which the next read reports, or for another kind of connection.
func useTCPInfo(conn net.Conn, use func(socket uintptr, info *unix.TCPInfo)) {
	socketConn, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return
	}
	raw, err := socketConn.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(socket uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			use(socket, info)
		}
	})
}

func readRouteSample(conn net.Conn) (sample routeSample) {
	useTCPInfo(conn, func(_ uintptr, info *unix.TCPInfo) {
		sample = routeSample{
			roundTrip: time.Duration(info.Rtt) * time.Microsecond, minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
			// The kernel holds back a few segments to send them together.
			isWindowFull: info.Notsent_bytes > 0 && info.Unacked >= info.Snd_cwnd/2,
		}
	})
	return sample
}

func selectIfDistant(conn net.Conn, minRoundTrip time.Duration) {
	useTCPInfo(conn, func(socket uintptr, info *unix.TCPInfo) {
		// CheckAlgorithm reports a refusal.
		if time.Duration(info.Min_rtt)*time.Microsecond < minRoundTrip || setAlgorithm(int(socket), BBR) != nil {
			return
		}
		if hasQueue(info) {
			return
		}
		// The kernel resets an algorithm's state only on a change. Every host allows Reno.
		_ = setAlgorithm(int(socket), "reno")
		_ = setAlgorithm(int(socket), BBR)
	})
}

// hasQueue reports whether the round trip is a quarter above its minimum. The start-up phase would overflow that queue.
func hasQueue(info *unix.TCPInfo) bool { return info.Rtt > info.Min_rtt+info.Min_rtt/4 }

// CheckAlgorithm fails if the host does not let this process select algorithm.
func CheckAlgorithm(algorithm Algorithm) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if err := setAlgorithm(socket, algorithm); err != nil {
		return fmt.Errorf("select %s: %w (load the module tcp_%[1]s, and add %[1]s to the sysctl "+
			"net.ipv4.tcp_allowed_congestion_control)", algorithm, err)
	}
	return nil
}
