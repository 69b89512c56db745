package replication

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

const (
	// One response has the digests of this many chunks, so that a transfer passes what it has sent before faster.
	digestChunkCount = 8
	maxDigestCount   = 1 << 16
	// A power loss costs a transfer this much of its progress.
	stagingFlushInterval = 100 * time.Millisecond
)

// stagingDatabase is a snapshot that is being received. Below its cursor it equals the sender's state.
// Above, it holds whatever earlier transfers have left, which a chunk either confirms or deletes.
type stagingDatabase struct {
	state  *stateDatabase
	cursor *snapshotCursor
	// offer is the cursor with its digests, or nil until a sender asks for them.
	offer     *snapshotCursor
	flushedAt time.Time
}

// makeOffer returns the cursor with the digests of about maxSize bytes that follow it.
func (d *stagingDatabase) makeOffer(maxSize int) (*snapshotCursor, error) {
	if d.offer != nil {
		return d.offer, nil
	}
	offer, size := proto.CloneOf(d.cursor), 0
	err := scanRange(d.state.db, d.cursor.GetCopyKey(), nil, func(key, value []byte) (bool, error) {
		if size >= maxSize || len(offer.Digests) >= maxDigestCount*digestSize {
			offer.DigestsEndKey = slices.Clone(key)
			return false, nil
		}
		digest := computeDigest(key, value)
		offer.Digests, size = append(offer.Digests, digest[:]...), size+len(key)+len(value)
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	if len(offer.Digests) > 0 {
		offer.DigestsId = newRandomID()
	}
	d.offer = offer
	return offer, nil
}

// storeChunk makes the keys in the chunk's range equal to the sender's.
func (d *stagingDatabase) storeChunk(ctx context.Context, chunk *peerpb.ReplicationSnapshotChunk, mutations []mutation) error {
	firstKey, applied := d.cursor.GetCopyKey(), chunk.GetApplied()
	if chunk.GetIsRestart() {
		firstKey = nil
	}
	d.cursor, d.offer = getCursor(applied), nil
	if err := d.deleteUnconfirmed(ctx, firstKey, chunk.GetKept()); err != nil {
		return err
	}
	if d.cursor.GetHasAllKeys() {
		return d.state.writeMutations(ctx, mutations, applied)
	}
	if err := d.state.writeMutations(ctx, mutations, nil); err != nil || time.Since(d.flushedAt) < stagingFlushInterval {
		return err
	}
	defer func() { d.flushedAt = time.Now() }()
	return d.state.flush()
}

// deleteUnconfirmed deletes the keys from firstKey to the cursor, except those at the positions that kept marks.
func (d *stagingDatabase) deleteUnconfirmed(ctx context.Context, firstKey []byte, kept []bool) error {
	batch := d.state.db.NewBatch()
	defer batch.Close()
	// Without this key the database cannot pass for a whole state.
	err := batch.Delete([]byte(appliedStateKey), nil)
	if endKey := d.cursor.GetCopyKey(); err == nil && (len(endKey) > 0 || d.cursor.GetHasAllKeys()) {
		position := -1
		err = scanRange(d.state.db, firstKey, endKey, func(key, _ []byte) (bool, error) {
			if position++; position < len(kept) && kept[position] {
				return true, nil
			}
			return true, batch.Delete(key, nil)
		})
	}
	if err != nil {
		return errors.Join(err, context.Cause(d.state.failure))
	}
	return d.state.commitBatch(ctx, batch)
}
