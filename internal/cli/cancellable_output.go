package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/node/logqueue"
)

// blockedWriteTimeout lets a reader that still reads get its whole round. A stuck one delays a standby as long as a crash does.
const blockedWriteTimeout = client.LeaseDuration

// cancellableOutput is a session's standard output. Once the session's context has ended, a write fails after blockedWriteTimeout
// without progress. The underlying write cannot be interrupted, and ends with the process.
type cancellableOutput struct{ session *session }

func (o cancellableOutput) Write(data []byte) (byteCount int, _ error) {
	// A pipe accepts a chunk of this size as soon as its reader has taken as much.
	const chunkSize = 256 << 10
	for chunk := range slices.Chunk(data, chunkSize) {
		// The caller may reuse data while an abandoned write still reads it.
		if err := o.writeChunk(slices.Clone(chunk)); err != nil {
			return byteCount, err
		}
		byteCount += len(chunk)
	}
	return byteCount, nil
}

func (o cancellableOutput) writeChunk(chunk []byte) error {
	ctx, command, result := o.session.ctx, o.session.command, make(chan error, 1)
	go func() {
		_, err := command.OutOrStdout().Write(chunk)
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(blockedWriteTimeout):
		// The same reader may have the standard error.
		notes := logqueue.NewWriter(command.ErrOrStderr())
		defer notes.Close()
		fmt.Fprintf(notes, "warning: the output was blocked for %s, so its last round is cut off; the next run with this cursor or consumer repeats it\n", blockedWriteTimeout)
		return fmt.Errorf("write the output: %w", context.Cause(ctx))
	}
}
