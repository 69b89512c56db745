package recovery

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A replica serves only the history that it has applied, and learns of a commit only from a leader. So before
// a rebuild gives up missing history, its source tells the other survivors which of their entries are committed.

// CommittedTerms maps terms to the index of a committed entry. Every earlier entry of
// such a term is committed too, in any log, because one leader has appended all of them.
type CommittedTerms map[uint64]uint64

// Encode returns a sequence of entry IDs.
func (c CommittedTerms) Encode(generation membership.Generation) (data []byte) {
	for term, index := range c {
		data = AppendEntryID(data, generation, raftlog.Position{Term: term, Index: index})
	}
	return data
}

// ParseCommittedTerms omits the entries of other generations.
func ParseCommittedTerms(data []byte, generation membership.Generation) (CommittedTerms, error) {
	terms := CommittedTerms{}
	for encoded := range slices.Chunk(data, EntryIDSize) {
		entry, isValid := ParseEntryID(encoded)
		if !isValid {
			return nil, fmt.Errorf("list of committed entries has %d bytes, expected a multiple of %d", len(data), EntryIDSize)
		}
		if entry.Generation == generation {
			terms[entry.Committed.Term] = entry.Committed.Index
		}
	}
	return terms, nil
}

// FindCommitIndex returns the last entry of log that is known to be committed, and at least commitIndex.
func (c CommittedTerms) FindCommitIndex(log Log, commitIndex uint64) uint64 {
	for _, last := log.GetBounds(); last.Index > commitIndex; last.Index-- {
		if term, err := log.Term(last.Index); err == nil && last.Index <= c[term] {
			return last.Index
		}
	}
	return commitIndex
}

const (
	// termEndsFormat is the first whose applied state has the ends of its terms.
	termEndsFormat = 6
	// The ends are written with every applied batch, at up to 16 bytes each.
	maxTermEndCount = 64
)

// RecordTermEnd adds the entry before entry, which has previousTerm, to applied if it is the last of that term.
// The state keeps these ends because a compaction or a snapshot takes them from the log.
func RecordTermEnd(applied *peerpb.ReplicationAppliedState, previousTerm uint64, entry *raftpb.Entry) {
	if entry.GetTerm() != previousTerm && membership.GetFormat(applied.GetMembership()) >= termEndsFormat {
		ends := append(slices.Clip(applied.GetTermEnds()), &peerpb.ReplicationPosition{Index: entry.GetIndex() - 1, Term: previousTerm})
		applied.TermEnds = ends[max(0, len(ends)-maxTermEndCount):]
	}
}

// FindSnapshotPrefix returns the last entry of the log that snapshot is known to include, and at least the commit index.
// isExact is false if snapshot may include later ones too, because their term precedes those that it records.
func (v *View) FindSnapshotPrefix(snapshot *peerpb.ReplicationAppliedState) (index uint64, isExact bool) {
	terms := listTermEnds(snapshot)
	terms[snapshot.GetTerm()] = snapshot.GetIndex()
	index = terms.FindCommitIndex(v.Log, v.CommitIndex)
	if _, last := v.Log.GetBounds(); index >= last.Index {
		return index, true
	}
	nextTerm, err := v.Log.Term(index + 1)
	return index, err == nil && nextTerm >= slices.Min(slices.Collect(maps.Keys(terms)))
}

func listTermEnds(applied *peerpb.ReplicationAppliedState) CommittedTerms {
	terms := CommittedTerms{}
	for _, end := range applied.GetTermEnds() {
		terms[end.GetTerm()] = end.GetIndex()
	}
	return terms
}

// ListCommittedTerms stops at the applied index, so that no peer expires history that this replica retains.
func (v *View) ListCommittedTerms() CommittedTerms {
	appliedIndex, terms := v.Applied.GetIndex(), listTermEnds(v.Applied)
	for index := appliedIndex; index > 0; index-- {
		term, err := v.Log.Term(index)
		if err != nil || index == appliedIndex && term != v.Applied.GetTerm() {
			break
		}
		terms[term] = max(terms[term], index)
	}
	// The witness's entry of a voter that has been down may precede this log.
	if v.Record.Generation == membership.GetGeneration(v.Applied.GetMembership()) {
		for _, synced := range v.Record.Synced {
			if synced.Index <= appliedIndex && !v.contradictsApplied(synced.Index, synced.Term) {
				terms[synced.Term] = max(terms[synced.Term], synced.Index)
			}
		}
	}
	return terms
}

// EntryIDSize is the size of what AppendEntryID appends.
const EntryIDSize = 32

type entryID struct{ GenerationNumber, GroupID, Term, Index uint64 }

// AppendEntryID appends the wire form of an entry's generation and position.
func AppendEntryID(data []byte, generation membership.Generation, position raftlog.Position) []byte {
	// Append fails only for a type without a fixed size.
	data, _ = binary.Append(data, binary.BigEndian, entryID{generation.Number, generation.GroupID, position.Term, position.Index})
	return data
}

// ParseEntryID reads the result of AppendEntryID at the start of data.
func ParseEntryID(data []byte) (entry Checkpoint, isValid bool) {
	var id entryID
	_, err := binary.Decode(data, binary.BigEndian, &id)
	entry.Generation = membership.Generation{Number: id.GenerationNumber, GroupID: id.GroupID}
	entry.Committed = raftlog.Position{Term: id.Term, Index: id.Index}
	return entry, err == nil
}
