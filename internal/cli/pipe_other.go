//go:build !linux

package cli

import (
	"io"
	"os"
)

func enlargePipe(io.Writer) {}

// countUnreadBytes returns the size of output, which macOS reports as the unread bytes of a pipe.
// The empty write is to detect a reader that has left.
func countUnreadBytes(output *os.File, _ bool) (int, error) {
	info, err := output.Stat()
	if err != nil {
		return 0, err
	}
	_, err = output.Write(nil)
	return int(info.Size()), err
}
