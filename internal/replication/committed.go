package replication

import (
	"encoding/binary"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// committedEntry holds the newest entry that this node knows to be committed.
type committedEntry struct {
	mutex      sync.Mutex
	checkpoint Checkpoint
}

// encodedEntry is the wire form of a committedEntry.
type encodedEntry struct{ GenerationNumber, GroupID, Term, Index uint64 }

func (c *committedEntry) get() Checkpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkpoint
}

func (c *committedEntry) raise(generation Generation, position raftlog.Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := Checkpoint{Generation: generation, Committed: position}
	// A founding's first entries precede its group ID, which Compare ignores.
	if order := next.Compare(c.checkpoint); order > 0 || order == 0 && generation.GroupID != 0 {
		c.checkpoint = next
	}
}

// raiseApplied precedes any effect of the entry at position on the state.
func (s *sharedWitnessState) raiseApplied(generation Generation, position raftlog.Position) {
	s.committed.raise(generation, position)
	s.applied.raise(generation, position)
}

func (s *sharedWitnessState) raiseToApplied(applied *peerpb.ReplicationAppliedState) {
	s.raiseApplied(membership.GetGeneration(applied.GetMembership()), raftlog.Position{Term: applied.GetTerm(), Index: applied.GetIndex()})
}

func (c *committedEntry) encode() []byte {
	checkpoint := c.get()
	generation, position := checkpoint.Generation, checkpoint.Committed
	// Append fails only for a type without a fixed size.
	data, _ := binary.Append(nil, binary.BigEndian, encodedEntry{generation.Number, generation.GroupID, position.Term, position.Index})
	return data
}

// raiseToEncoded reads the result of encode at the start of data, and returns the rest.
func (c *committedEntry) raiseToEncoded(data []byte) (rest []byte, err error) {
	var entry encodedEntry
	size, err := binary.Decode(data, binary.BigEndian, &entry)
	if err != nil {
		return nil, err
	}
	c.raise(Generation{Number: entry.GenerationNumber, GroupID: entry.GroupID}, raftlog.Position{Term: entry.Term, Index: entry.Index})
	return data[size:], nil
}

// GetCommitted returns an entry that is not before any whose effect View or Propose has shown to this node.
func (g *Group) GetCommitted() Checkpoint { return g.witnessed.committed.get() }

// GetApplied is GetCommitted for View alone. A leader's response to a proposal may name an entry that contradicts this node's state.
func (g *Group) GetApplied() Checkpoint { return g.witnessed.applied.get() }
