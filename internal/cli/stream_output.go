package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// observedOutput moves a cursor by what the kernel shows of the output: that a file is synced, or that a pipe has been read.
type observedOutput struct {
	output     io.Writer
	saveCursor func(next network.Round) error
}

// checkObservable refuses an output that does not show which rounds its last reader has finished.
func checkObservable(output io.Writer, isReaderFinal bool) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	const advice = "so a crash would skip rounds; add --acknowledge, or write to a file"
	info, err := file.Stat()
	if err == nil && info.Mode()&fs.ModeCharDevice != 0 {
		if _, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ); err == nil {
			return errors.New("the output is a terminal, which does not show what its reader has read, " + advice)
		}
	}
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return err
	}
	if info.Mode()&fs.ModeSocket != 0 {
		// The queue of a network socket is empty once the peer's kernel has the bytes, whatever the reader does.
		address, err := syscall.Getsockname(int(file.Fd()))
		if _, isLocal := address.(*syscall.SockaddrUnix); !isLocal {
			return errors.Join(err, errors.New("the output is a network socket, which does not show what its reader has read, "+advice))
		}
	} else if isNamed, err := isNamedPipe(info); err != nil || isNamed {
		return errors.Join(err, errors.New("the output is a named pipe, which does not show that its reader was replaced, "+advice))
	}
	if !isReaderFinal {
		return errors.New("the output is a pipe or socket, whose reader may pass rounds on as tee, jq and ssh do, " + advice +
			"; if that reader itself finishes each round before it reads on, add --reader-is-final")
	}
	return nil
}

// isNamedPipe reports whether pipe is in a file system. All anonymous pipes share one device.
func isNamedPipe(pipe fs.FileInfo) (bool, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return false, err
	}
	defer reader.Close()
	defer writer.Close()
	anonymous, err := writer.Stat()
	return err == nil && pipe.Sys().(*syscall.Stat_t).Dev != anonymous.Sys().(*syscall.Stat_t).Dev, err
}

func (observedOutput) startRound(network.Round, bool) {}

// finishRound syncs the output first: a cursor that outlives the rounds before it would skip them.
//
// The reader of a pipe or socket has handled a round only once it reads on. So the stream waits until round
// has been read, and keeps the cursor at that round, unless isLast says that no other follows.
func (o observedOutput) finishRound(ctx context.Context, round network.Round, isLast bool) error {
	if file, isFile := o.output.(*os.File); isFile {
		hasReader, err := waitUntilRead(ctx, file)
		if err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		} else if hasReader && !isLast {
			return o.saveCursor(round)
		}
	}
	if file, isFile := o.output.(interface{ Sync() error }); isFile {
		// A pipe, socket or terminal has nothing to sync, and says so with one of these errors.
		err := file.Sync()
		if err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.ENOTTY) && !errors.Is(err, errors.ErrUnsupported) {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	return o.saveCursor(round + 1)
}

// maxReaderPollInterval bounds the back-off of waitUntilRead. No event reports that a pipe has become empty.
const maxReaderPollInterval = 5 * time.Millisecond

// waitUntilRead reports whether output is a pipe or a socket, and then waits until it holds no unread byte.
func waitUntilRead(ctx context.Context, output *os.File) (hasReader bool, err error) {
	info, err := output.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return false, err
	}
	for interval := 50 * time.Microsecond; ; interval = min(2*interval, maxReaderPollInterval) {
		if unreadCount, err := countUnreadBytes(output, info.Mode()&fs.ModeSocket != 0); err != nil || unreadCount == 0 {
			return true, err
		}
		if !wakeup.Sleep(ctx, interval) {
			return true, context.Cause(ctx)
		}
	}
}

// endTornLine ends the last line of an output file if a crash cut it short. The
// repeated round would otherwise continue that line, and no reader could parse it.
func endTornLine(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return err
	}
	// A shell opens the output write-only. If it cannot be read, the newline at worst adds an empty line.
	var lastByte [1]byte
	if reader, err := os.Open(file.Name()); err == nil {
		_, _ = reader.ReadAt(lastByte[:], info.Size()-1)
		reader.Close()
	}
	if lastByte[0] != '\n' {
		_, err = fmt.Fprintln(file)
	}
	return err
}
