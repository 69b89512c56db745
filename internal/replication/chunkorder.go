package replication

import (
	"context"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// chunkOrder restores the order of a transfer's chunks, which use several connections.
// Safety does not depend on it: the receiver ignores a chunk whose base is not its
// cursor. The zero value is ready for use.
type chunkOrder struct {
	mutex sync.Mutex
	// transferID is that of the latest request for the cursor.
	transferID, nextSequence uint64
	// changed is closed when the fields above change. It is nil until a chunk waits.
	changed chan struct{}
}

// waitForPredecessor returns once the preceding chunk has been handled, another transfer
// has started, ctx has ended, or snapshotChunkTimeout has passed.
func (o *chunkOrder) waitForPredecessor(ctx context.Context, chunk *peerpb.ReplicationSnapshotChunk) {
	ctx, cancel := context.WithTimeout(ctx, snapshotChunkTimeout)
	defer cancel()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for ctx.Err() == nil && chunk.GetTransferId() == o.transferID && chunk.GetSequence() > o.nextSequence {
		if o.changed == nil {
			o.changed = make(chan struct{})
		}
		changed := o.changed
		o.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		o.mutex.Lock()
	}
}

// markHandled releases the successor of chunk. A request for the cursor releases all chunks of other transfers.
func (o *chunkOrder) markHandled(chunk *peerpb.ReplicationSnapshotChunk) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case chunk.GetTransferId() == o.transferID:
		o.nextSequence = max(o.nextSequence, chunk.GetSequence()+1)
	case chunk.GetSequence() == 0:
		o.transferID, o.nextSequence = chunk.GetTransferId(), 1
	}
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}
