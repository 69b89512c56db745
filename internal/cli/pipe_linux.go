package cli

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// maxPipeSize is Linux's default limit for an unprivileged process.
const maxPipeSize = 1 << 20

// enlargePipe lets the writer and the reader of output work at the same time.
// With the default size, each of them sleeps after every 64 KiB.
func enlargePipe(output io.Writer) {
	if file, isFile := output.(*os.File); isFile {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETPIPE_SZ, maxPipeSize) // It fails if output is not a pipe.
	}
}

// countUnreadBytes returns how much of a pipe or socket its reader has yet to read. It fails if the reader has left any unread.
func countUnreadBytes(output *os.File, isSocket bool) (int, error) {
	descriptor := int(output.Fd())
	// The reader's close is read before a pipe's count, which it leaves unchanged, and after a socket's, which it clears.
	isClosed, request := !isSocket && hasPollError(descriptor), uint(unix.TIOCINQ)
	if isSocket {
		request = unix.SIOCOUTQ
	}
	count, err := unix.IoctlGetInt(descriptor, request)
	if (isClosed && count > 0) || (isSocket && hasPollError(descriptor)) {
		return count, errors.New("the reader of the output has closed it before the end of the round")
	}
	return count, err
}

func hasPollError(descriptor int) bool {
	events := []unix.PollFd{{Fd: int32(descriptor)}}
	for {
		if _, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) {
			return events[0].Revents&unix.POLLERR != 0
		}
	}
}
