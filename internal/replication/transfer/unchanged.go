package transfer

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A replica that needs a damaged block to load its state or to apply an entry stays at its index. If that happens to
// all, they have no index in common. But two states are equal in each key that no entry between them writes.

// KeySpan is the keys from Lower to Upper, exclusive.
type KeySpan struct{ Lower, Upper []byte }

// NewKeySpan returns the span of one key.
func NewKeySpan(key []byte) KeySpan { return KeySpan{key, slices.Concat(key, []byte{0})} }

// LaterWriteLister is a StateMachine that describes its writes in the formats after the first to a repair.
type LaterWriteLister interface {
	// ListLaterWrites is KeyLister.ListWrites for those formats.
	ListLaterWrites(command []byte) []KeySpan
}

// otherIndex is a pinned state that differs from the one being built at most in writes.
type otherIndex struct {
	*pinnedIndex
	writes []KeySpan
}

// listWritesBetween fails unless both states have the same format, the local log has the entries
// from one to the other, and the state machine can list their writes.
func (r *Repairer) listWritesBetween(first, last *peerpb.ReplicationAppliedState) (writes []KeySpan, isKnown bool) {
	if first.GetIndex() > last.GetIndex() {
		first, last = last, first
	}
	var listWrites func(command []byte) []KeySpan
	if membership.GetFormat(last.GetMembership()) == membership.FirstFormat {
		if lister, isLister := r.machine.(KeyLister); isLister {
			listWrites = lister.ListWrites
		}
	} else if first.GetIndex() <= 1 || first.GetMembership().GetVersion() != last.GetMembership().GetVersion() {
		return nil, false // The first entry and each membership change run activateFormat, whose writes are unknown.
	} else if lister, isLister := r.machine.(LaterWriteLister); isLister {
		listWrites = lister.ListLaterWrites
	}
	log := r.store.GetLog()
	if log == nil || !log.HasEntry(first.GetIndex(), first.GetTerm()) || !log.HasEntry(last.GetIndex(), last.GetTerm()) {
		return nil, false
	}
	for index := first.GetIndex() + 1; index <= last.GetIndex(); index++ {
		entries, err := log.Entries(index, index+1, 0)
		if err != nil {
			return nil, false
		}
		if command := entries[0].GetData(); entries[0].GetType() == raftpb.EntryNormal && len(command) > 0 {
			if listWrites == nil {
				return nil, false
			}
			writes = append(writes, listWrites(command)...)
		}
	}
	slices.SortFunc(writes, func(a, b KeySpan) int { return bytes.Compare(a.Lower, b.Lower) })
	return writes, true
}

// copyUnchangedRange is copyRange for a firstKey at which no source of target can start an iterator.
func (r *Repairer) copyUnchangedRange(
	ctx context.Context, state *store.State, target *pinnedIndex, other otherIndex, firstKey []byte,
) (nextKey []byte, err error) {
	position := slices.IndexFunc(other.writes, func(span KeySpan) bool { return bytes.Compare(firstKey, span.Upper) < 0 })
	if position < 0 {
		return r.copyRange(ctx, state, other.pinnedIndex, firstKey, nil)
	}
	switch written := other.writes[position]; {
	case bytes.Compare(firstKey, written.Lower) < 0:
		return r.copyRange(ctx, state, other.pinnedIndex, firstKey, written.Lower)
	case bytes.Equal(NewKeySpan(firstKey).Upper, written.Upper):
		// A recent write is in a table above the damaged one, where a read of that one key ends.
		return written.Upper, r.copyValues(ctx, state, newValuesRequest(target.applied, [][]byte{firstKey}))
	default:
		return nil, fmt.Errorf("the key may differ at index %d", other.applied.GetIndex())
	}
}

// Overlaps reports whether a key is in both spans.
func (s KeySpan) Overlaps(other KeySpan) bool {
	return bytes.Compare(s.Lower, other.Upper) < 0 && bytes.Compare(other.Lower, s.Upper) < 0
}
