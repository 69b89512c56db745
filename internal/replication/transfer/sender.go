package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The leader sends its state at one index in chunks, in the order of the keys. The receiver
// (receiver.go) answers each with a cursor, which says what it holds, and ignores a chunk
// that does not follow its cursor. After an error Raft asks for a snapshot again.
//
// That snapshot is of a later state, perhaps from another leader. The receiver keeps what it has, also across
// a restart, and its cursor carries digests of the next keys. So only what has changed is sent again.

type snapshotCursor = peerpb.ReplicationSnapshotCursor

// getCursor returns the cursor that results from a chunk with the given applied state.
func getCursor(applied *peerpb.ReplicationAppliedState) *snapshotCursor {
	if applied.GetCursor() != nil {
		return applied.GetCursor()
	}
	return &snapshotCursor{
		GroupId: applied.GetMembership().GetGroupId(), HasAllKeys: true,
		SourceIndex: applied.GetIndex(), SourceTerm: applied.GetTerm(),
	}
}

// Sender sends a state to one follower.
type Sender struct {
	Mesh      Mesh
	Follower  network.Identity
	ChunkSize int
}

// SendSnapshot returns once the follower has all of state, and has passed Raft's MsgSnap message on.
func (s Sender) SendSnapshot(ctx context.Context, state pebble.Reader, message *raftpb.Message) error {
	applied, err := store.ReadAppliedState(state)
	// A chunk without a base only asks for the cursor.
	chunk := &peerpb.ReplicationSnapshotChunk{}
	for err == nil {
		chunk.LeaderTerm, chunk.AcceptsDigests = message.GetTerm(), true
		var cursor *snapshotCursor
		cursor, err = s.deliverChunk(ctx, peerpb.MustMarshal(chunk))
		switch {
		case errors.Is(err, transport.ErrConnectionLost) && chunk.Message == nil && wakeup.Sleep(ctx, transferRetryInterval):
			err = nil // The chunk is sent again.
		case err != nil:
		case chunk.Message != nil && isSamePosition(cursor, getCursor(applied)):
			return nil
		default:
			if chunk, err = buildChunk(state, applied, cursor, s.ChunkSize); chunk.GetApplied() == applied {
				chunk.Message = peerpb.MustMarshal(message)
			}
		}
	}
	return err
}

// omitDigests returns a cursor as a chunk's base names it.
func omitDigests(cursor *snapshotCursor) *snapshotCursor {
	cursor = proto.CloneOf(cursor)
	cursor.Digests, cursor.DigestsEndKey = nil, nil
	return cursor
}

func isSamePosition(response, expected *snapshotCursor) bool {
	position := omitDigests(response)
	position.DigestsId = 0
	return proto.Equal(position, expected)
}

// buildChunk returns the chunk of state that follows base. The last chunk carries applied.
func buildChunk(
	state pebble.Reader, applied *peerpb.ReplicationAppliedState, base *snapshotCursor, maxSize int,
) (*peerpb.ReplicationSnapshotChunk, error) {
	next := getCursor(applied)
	next.CopyKey, next.HasAllKeys = base.GetCopyKey(), false
	chunk := &peerpb.ReplicationSnapshotChunk{
		Base: omitDigests(base), IsRestart: !isSamePosition(base, next), Applied: &peerpb.ReplicationAppliedState{Cursor: next},
	}
	if chunk.IsRestart && len(base.GetCopyKey()) > 0 {
		next.CopyKey = nil // The response to this empty chunk has the digests of the first keys.
		return chunk, nil
	}

	positions := map[[digestSize]byte]int{}
	chunk.Kept = make([]bool, len(base.GetDigests())/digestSize)
	for position := range chunk.Kept {
		positions[[digestSize]byte(base.GetDigests()[position*digestSize:])] = position
	}
	next.CopyKey = base.GetDigestsEndKey()
	err := store.ScanRange(state, base.GetCopyKey(), base.GetDigestsEndKey(), func(key, value []byte) (bool, error) {
		if len(chunk.Mutations) >= maxSize {
			next.CopyKey = slices.Clone(key)
			return false, nil
		}
		if len(positions) > 0 {
			if position, isHeld := positions[computeDigest(key, value)]; isHeld {
				chunk.Kept[position] = true
				return true, nil
			}
		}
		if string(key) != store.AppliedStateKey {
			chunk.Mutations = store.AppendMutation(chunk.Mutations, key, value)
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	if len(next.CopyKey) == 0 {
		chunk.Applied = applied
	}
	return chunk, nil
}

// deliverChunk returns the receiver's cursor.
func (s Sender) deliverChunk(ctx context.Context, request []byte) (*snapshotCursor, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotChunkTimeout)
	defer cancel()
	response, err := s.Mesh.Call(ctx, s.Follower, transport.KindSnapshotChunk, request)
	if err != nil {
		return nil, err
	}
	cursor := &snapshotCursor{}
	if err := proto.Unmarshal(response, cursor); err != nil {
		return nil, fmt.Errorf("parse snapshot cursor: %w", err)
	}
	return cursor, nil
}
