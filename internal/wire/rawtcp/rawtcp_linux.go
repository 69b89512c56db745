//go:build !race

package rawtcp

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// maxCallSize bounds the time for which one call holds its processor, and so delays a garbage collection.
const maxCallSize = 64 << 10

type conn struct {
	*net.TCPConn
	raw syscall.RawConn
	// queue is nil unless reads take turns.
	queue atomic.Pointer[clientQueue]
	// turnBytes have been read in the current turn, which also ends when the socket is empty.
	turnBytes atomic.Int64
}

func setQueue(socket net.Conn, queue *clientQueue) {
	if wrapped, isWrapped := socket.(*conn); isWrapped {
		wrapped.queue.Store(queue)
	}
}

// Wrap takes the result of dialling or accepting a TCP connection.
func Wrap(socket net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	wrapped := &conn{TCPConn: socket.(*net.TCPConn)}
	wrapped.raw, err = wrapped.SyscallConn()
	return wrapped, err
}

// transferBytes makes one read or write. buffer must not be empty.
func transferBytes(trap, socket uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(trap, socket, uintptr(unsafe.Pointer(&buffer[0])), uintptr(min(len(buffer), maxCallSize)))
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (c *conn) Read(buffer []byte) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	wasEmpty := false
	err = c.raw.Read(func(socket uintptr) bool {
		count, errno = transferBytes(syscall.SYS_READ, socket, buffer)
		if errno == syscall.EAGAIN {
			wasEmpty = true
		}
		return errno != syscall.EAGAIN
	})
	if queue := c.queue.Load(); queue != nil && count > 0 {
		if wasEmpty || c.turnBytes.Load() >= bytesPerTurn {
			queue.waitForTurn(!wasEmpty)
			c.turnBytes.Store(0)
		}
		c.turnBytes.Add(int64(count))
	}
	if err == nil && errno == 0 && count == 0 {
		return 0, io.EOF
	}
	return count, c.wrapError("read", err, errno)
}

func (c *conn) Write(buffer []byte) (count int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(socket uintptr) bool {
		for errno = 0; count < len(buffer) && errno == 0; {
			var writtenCount int
			writtenCount, errno = transferBytes(syscall.SYS_WRITE, socket, buffer[count:])
			count += writtenCount
		}
		return errno != syscall.EAGAIN
	})
	return count, c.wrapError("write", err, errno)
}

// wrapError returns what package net would, whose errors callers inspect.
func (c *conn) wrapError(operation string, waitError error, errno syscall.Errno) error {
	if failure, isFailed := waitError.(*net.OpError); isFailed { //nolint:errorlint // RawConn returns exactly this type.
		failure.Op = operation
	}
	if waitError != nil || errno == 0 {
		return waitError
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}
