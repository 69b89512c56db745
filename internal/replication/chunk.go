package replication

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A snapshot transfer has no state at the sender. Each chunk is computed from the
// receiver's cursor and the sender's current state, so any replica can continue
// it. A chunk first brings the keys that the receiver holds up to date from the
// change log, and then copies further keys in order.
//
// Invariant: a key below the cursor's copy key has its value at the source index,
// unless an entry after the change index and up to the source index changed it.
// The receiver has no other key. With all keys copied and both indexes equal, it
// therefore holds the state at that index. A whole but old state is such a cursor
// too, so a follower that is behind receives only the changes.

type snapshotCursor = peerpb.ReplicationSnapshotCursor

// getCursor returns the cursor of a database with the given applied state.
func getCursor(applied *peerpb.ReplicationAppliedState) *snapshotCursor {
	if applied.GetCursor() != nil {
		return applied.GetCursor()
	}
	return &snapshotCursor{
		GroupId: applied.GetMembership().GetGroupId(), HasAllKeys: true,
		ChangeIndex: applied.GetIndex(), SourceIndex: applied.GetIndex(), SourceTerm: applied.GetTerm(),
	}
}

// errUnusableCursor means that the receiver's data is from another history, or older than the change log.
var errUnusableCursor = errors.New("the change log does not continue the receiver's cursor")

type chunkBuilder struct {
	state   pebble.Reader
	applied *peerpb.ReplicationAppliedState
	cursor  *snapshotCursor
	// The chunk ends when mutations, or the change records read, reach maxSize.
	maxSize, recordBytes int
	mutations            []byte
	// currentKeys holds the keys that mutations already has with their values in state.
	currentKeys map[string]bool
}

// buildChunk returns the chunk that follows base. It is the last one if its applied
// state has no cursor. Its mutations are appended to buffer.
func buildChunk(state pebble.Reader, base *snapshotCursor, maxSize int, buffer []byte) (*peerpb.ReplicationSnapshotChunk, error) {
	applied, err := readAppliedState(state)
	if err != nil {
		return nil, err
	}
	b := &chunkBuilder{state: state, applied: applied, cursor: proto.CloneOf(base), maxSize: maxSize, mutations: buffer, currentKeys: map[string]bool{}}
	chunk := &peerpb.ReplicationSnapshotChunk{Base: base, Applied: applied}
	if err = b.checkHistory(); err == nil {
		err = b.addChanges()
	}
	if errors.Is(err, errUnusableCursor) {
		chunk.IsRestart, b.mutations, err = true, buffer, nil
		b.cursor = &snapshotCursor{GroupId: applied.GetMembership().GetGroupId(), ChangeIndex: applied.GetIndex()}
	}
	b.cursor.SourceIndex, b.cursor.SourceTerm = applied.GetIndex(), applied.GetTerm()
	hasAllChanges := b.cursor.GetChangeIndex() == applied.GetIndex()
	if err == nil && hasAllChanges && !b.cursor.GetHasAllKeys() {
		err = b.copyKeys()
	}
	if chunk.Mutations = b.mutations; !hasAllChanges || !b.cursor.GetHasAllKeys() {
		chunk.Applied = &peerpb.ReplicationAppliedState{Cursor: b.cursor}
	}
	return chunk, err
}

// checkHistory checks that the receiver's values come from a prefix of this
// replica's log. They may not after a new bootstrap, or after an operator has
// declared the only holders of some entries lost.
func (b *chunkBuilder) checkHistory() (err error) {
	index, term := b.cursor.GetSourceIndex(), b.applied.GetTerm()
	switch {
	case b.cursor.GetGroupId() != b.applied.GetMembership().GetGroupId():
		return errUnusableCursor
	case index > b.applied.GetIndex() && b.cursor.GetSourceTerm() >= term:
		return fmt.Errorf("the receiver has values of index %d, but the applied index is %d", index, b.applied.GetIndex())
	case index != b.applied.GetIndex():
		term, err = readChangeTerm(b.state, index)
	}
	if err == nil && term != b.cursor.GetSourceTerm() {
		return errUnusableCursor
	}
	return err
}

func (b *chunkBuilder) isFull() bool { return len(b.mutations) >= b.maxSize }

func (b *chunkBuilder) isCopied(key []byte) bool {
	return b.cursor.GetHasAllKeys() || bytes.Compare(key, b.cursor.GetCopyKey()) < 0
}

// addValue omits a change record that would not fit a message. That leaves a gap
// in the receiver's change log, which its readers detect.
func (b *chunkBuilder) addValue(key, value []byte) {
	if len(value) <= MaxCommandSize || !bytes.HasPrefix(key, []byte(changePrefix)) {
		b.mutations = appendMutation(b.mutations, mutation{mutationSet, key, value})
	}
}

// addChanges advances the change index until it is the applied index or the chunk ends.
func (b *chunkBuilder) addChanges() error {
	hasRoom := true
	err := scanChangeLog(b.state, b.cursor.GetChangeIndex()+1, func(index uint64, record []byte) (bool, error) {
		if index != b.cursor.GetChangeIndex()+1 {
			return false, nil
		}
		err := b.addEntryChanges(index, record)
		b.recordBytes += len(record)
		hasRoom = !b.isFull() && b.recordBytes < b.maxSize
		return hasRoom, err
	})
	if err == nil && hasRoom && b.cursor.GetChangeIndex() != b.applied.GetIndex() {
		return errUnusableCursor
	}
	return err
}

// addEntryChanges sorts the entry's changes, because another sender may have
// written them in another order and the chunk may end between them.
func (b *chunkBuilder) addEntryChanges(index uint64, record []byte) error {
	_, changes, err := parseChangeRecord(index, record)
	if err != nil {
		return err
	}
	// The receiver gets the record too, so that it can be a sender later.
	changes = append(changes, mutation{mutationSet, makeChangeKey(index), record})
	slices.SortStableFunc(changes, func(a, b mutation) int { return bytes.Compare(a.key, b.key) })
	for offset, change := range changes {
		isOverwritten := offset+1 < len(changes) && bytes.Equal(change.key, changes[offset+1].key)
		switch {
		case isOverwritten, bytes.Compare(change.key, b.cursor.GetChangeKey()) < 0, !b.isCopied(change.key), b.currentKeys[string(change.key)]:
		case b.isFull():
			b.cursor.ChangeKey = slices.Clone(change.key)
			return nil
		case change.kind == mutationSet:
			b.addValue(change.key, change.value)
		case change.kind == mutationDelete:
			b.mutations = appendMutation(b.mutations, change)
		default:
			if err := b.addCurrentValue(change.key); err != nil {
				return err
			}
		}
	}
	b.cursor.ChangeIndex, b.cursor.ChangeKey = index, nil
	return nil
}

// addCurrentValue adds nothing for an absent key: the entry that deleted it follows.
func (b *chunkBuilder) addCurrentValue(key []byte) error {
	value, closer, err := b.state.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	b.addValue(key, value)
	b.currentKeys[string(key)] = true
	return closer.Close()
}

// copyKeys advances the copy key until all keys are copied or the chunk is full.
func (b *chunkBuilder) copyKeys() error {
	firstKey := b.cursor.GetCopyKey()
	b.cursor.CopyKey, b.cursor.HasAllKeys = nil, true
	return scanRange(b.state, firstKey, nil, func(key, value []byte) (bool, error) {
		switch {
		case string(key) == appliedStateKey:
		case b.isFull():
			b.cursor.CopyKey, b.cursor.HasAllKeys = slices.Clone(key), false
		default:
			b.addValue(key, value)
		}
		return b.cursor.GetHasAllKeys(), nil
	})
}
