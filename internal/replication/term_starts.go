package replication

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

// TermStart is the first committed entry of a term. No entry of an earlier term is committed at its index or after it,
// so a rebuild from a deposed leader can tell which of its entries the group has replaced.
type TermStart struct {
	Generation Generation
	raftlog.Position
}

type termStarts struct {
	applied   atomic.Pointer[TermStart]
	witnessed atomic.Pointer[[]TermStart]
}

// recordApplied takes entries that follow one of previousTerm, and the generation after them.
// A generation starts with a term, so the last start among entries is one of that generation.
func (s *termStarts) recordApplied(generation Generation, previousTerm uint64, entries []*raftpb.Entry) {
	var last *TermStart
	for _, entry := range entries {
		if entry.GetTerm() > previousTerm {
			last, previousTerm = &TermStart{generation, raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}}, entry.GetTerm()
		}
	}
	if last != nil {
		s.applied.Store(last)
	}
}

// findLastUnreplacedIndex returns the index after which a log of generation that ends at last has only replaced entries.
func (s *termStarts) findLastUnreplacedIndex(generation Generation, last raftlog.Position) uint64 {
	if starts := s.witnessed.Load(); starts != nil {
		for _, start := range *starts {
			if start.Generation == generation && start.Term > last.Term && start.Index > 0 {
				last.Index = min(last.Index, start.Index-1)
			}
		}
	}
	return last.Index
}

// GetTermStart returns the last start that this process has applied, or nil.
func (g *Group) GetTermStart() *TermStart { return g.termStarts.applied.Load() }

// SetWitnessedTermStarts makes Rebuild drop the entries that starts show to be replaced.
func (g *Group) SetWitnessedTermStarts(starts []TermStart) { g.termStarts.witnessed.Store(&starts) }
