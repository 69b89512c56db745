package client

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// getSendQueueSize returns how many of the bytes written to conn its peer has not acknowledged.
func getSendQueueSize(conn net.Conn) (size int, isKnown bool) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return 0, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, false
	}
	var ioctlError error
	err = raw.Control(func(descriptor uintptr) { size, ioctlError = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return size, err == nil && ioctlError == nil
}
