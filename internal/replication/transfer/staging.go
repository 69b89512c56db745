package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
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
// Above, it holds whatever earlier transfers have left, which a chunk either keeps or deletes.
type stagingDatabase struct {
	state  *store.State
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
	err := store.ScanRange(d.state, d.cursor.GetCopyKey(), nil, func(key, value []byte) (bool, error) {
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
		offer.DigestsId = membership.NewRandomID()
	}
	d.offer = offer
	return offer, nil
}

// storeChunk makes the keys in the chunk's range equal to the sender's.
func (d *stagingDatabase) storeChunk(ctx context.Context, chunk *peerpb.ReplicationSnapshotChunk, mutations []store.Mutation) error {
	firstKey, applied := d.cursor.GetCopyKey(), chunk.GetApplied()
	if chunk.GetIsRestart() {
		firstKey = nil
	}
	d.cursor, d.offer = getCursor(applied), nil
	if err := d.deleteStaleKeys(ctx, firstKey, chunk.GetKept()); err != nil {
		return err
	}
	if d.cursor.GetHasAllKeys() {
		return d.state.WriteMutations(ctx, mutations, applied)
	}
	if err := d.state.WriteMutations(ctx, mutations, nil); err != nil || time.Since(d.flushedAt) < stagingFlushInterval {
		return err
	}
	defer func() { d.flushedAt = time.Now() }()
	return d.state.Flush()
}

// deleteStaleKeys deletes the keys from firstKey to the cursor, except those whose index kept marks.
func (d *stagingDatabase) deleteStaleKeys(ctx context.Context, firstKey []byte, kept []bool) error {
	return d.state.WriteBatch(ctx, func(batch *pebble.Batch) error {
		// Without this key the database cannot pass for a whole state.
		err := batch.Delete([]byte(store.AppliedStateKey), nil)
		if endKey := d.cursor.GetCopyKey(); err == nil && (len(endKey) > 0 || d.cursor.GetHasAllKeys()) {
			index := -1
			err = store.ScanRange(d.state, firstKey, endKey, func(key, _ []byte) (bool, error) {
				if index++; index < len(kept) && kept[index] {
					return true, nil
				}
				return true, batch.Delete(key, nil)
			})
		}
		if err != nil {
			return errors.Join(err, d.state.GetFailure())
		}
		return nil
	})
}

const digestSize = 16

// computeDigest identifies a key with its value.
func computeDigest(key, value []byte) [digestSize]byte {
	hash := sha256.Sum256(store.AppendMutation(nil, key, value))
	return [digestSize]byte(hash[:])
}
