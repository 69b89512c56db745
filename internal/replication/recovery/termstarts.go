package recovery

import (
	"slices"
	"sort"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// TermStart is the first committed entry of a term. No entry of an earlier term is committed at its index or after it,
// so a rebuild from a deposed leader can tell which of its entries the group has replaced.
type TermStart struct {
	Generation membership.Generation
	raftlog.Position
}

// MaxTermStartCount bounds the starts that a replica and its witness keep. That many fit into one register of the keypers.
const MaxTermStartCount = 5000

// TermStarts holds the starts that a node has applied, and those that its witness knows. It is safe for concurrent use.
type TermStarts struct {
	applied   atomic.Pointer[[]TermStart]
	witnessed atomic.Pointer[[]TermStart]
}

// RecordApplied takes entries that follow one of previousTerm, and the generation after them.
func (s *TermStarts) RecordApplied(generation membership.Generation, previousTerm uint64, entries []*raftpb.Entry) {
	if entries[len(entries)-1].GetTerm() == previousTerm {
		return
	}
	starts := slices.Clone(s.ListApplied())
	for _, entry := range entries {
		if entry.GetTerm() <= previousTerm {
			continue
		}
		if previousTerm = entry.GetTerm(); isGenerationStart(entry) {
			starts = nil
		}
		starts = append(starts, TermStart{generation, raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}})
	}
	s.applied.Store(new(starts[max(0, len(starts)-MaxTermStartCount):]))
}

// LoadApplied finds the starts that an earlier replica has applied, because it may have stopped before the witness had them.
func (s *TermStarts) LoadApplied(log EntryLog, applied *peerpb.ReplicationAppliedState) {
	var starts []TermStart
	defer func() { s.applied.Store(&starts) }()
	base, _ := log.GetBounds()
	if !log.HasEntry(applied.GetIndex(), applied.GetTerm()) {
		return
	}
	for lastIndex := applied.GetIndex(); lastIndex > base.Index && len(starts) < MaxTermStartCount; {
		// Term fails only for an index outside the log's bounds.
		term, _ := log.Term(lastIndex)
		if term <= base.Term {
			return // The start is compacted.
		}
		firstIndex := base.Index + 1 + uint64(sort.Search(int(lastIndex-base.Index), func(offset int) bool {
			actual, _ := log.Term(base.Index + 1 + uint64(offset))
			return actual >= term
		}))
		starts = slices.Insert(starts, 0, TermStart{membership.GetGeneration(applied.GetMembership()), raftlog.Position{Term: term, Index: firstIndex}})
		// The earlier starts may be of another generation. An unreadable entry must not stop a replica that has applied it.
		if entries, err := log.Entries(firstIndex, firstIndex+1, 0); err != nil || isGenerationStart(entries[0]) {
			return
		}
		lastIndex = firstIndex - 1
	}
}

// isGenerationStart takes the first entry of a term. That of an elected leader is empty, and that of a rebuild changes the membership.
func isGenerationStart(first *raftpb.Entry) bool { return first.GetType() == raftpb.EntryConfChange }

// ListApplied returns the last applied starts, oldest first. The caller must not modify them.
func (s *TermStarts) ListApplied() []TermStart {
	if starts := s.applied.Load(); starts != nil {
		return *starts
	}
	return nil
}

// FindLastUnreplacedIndex returns the index after which a log of generation that ends at last has only replaced entries.
func (s *TermStarts) FindLastUnreplacedIndex(generation membership.Generation, last raftlog.Position) uint64 {
	if starts := s.witnessed.Load(); starts != nil {
		for _, start := range *starts {
			if start.Generation == generation && start.Term > last.Term && start.Index > 0 {
				last.Index = min(last.Index, start.Index-1)
			}
		}
	}
	return last.Index
}

// SetWitnessed sets the starts that FindLastUnreplacedIndex uses.
func (s *TermStarts) SetWitnessed(starts []TermStart) { s.witnessed.Store(&starts) }

// EntryLog is a Log whose entries can be read, as through raft.Storage.
type EntryLog interface {
	Log
	Entries(firstIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error)
}
