package cli

import (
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
