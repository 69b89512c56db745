package relay

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Compactor is the leader's side. Its zero value is empty. It is not safe for concurrent use.
type Compactor struct {
	// term is that of all entries. A term and an index identify an entry for good.
	term    uint64
	entries []relayedEntry
	// sentIndexes maps a follower's Raft ID to the highest index that it was sent.
	sentIndexes map[uint64]uint64
}

type relayedEntry struct {
	// replacement is the entry with a reference as its data.
	replacement *raftpb.Entry
	addedAt     time.Time
	// requesters have been sent a copy of the command.
	requesters []network.Identity
}

// Add records the reference of a new log entry. Indexes increase within a term.
func (c *Compactor) Add(now time.Time, term, index uint64, reference Reference) {
	if term != c.term {
		*c = Compactor{term: term, sentIndexes: map[uint64]uint64{}}
	}
	replacement := &raftpb.Entry{Term: &term, Index: &index, Type: entryReference.Enum(), Data: reference.encode()}
	c.entries = append(c.entries, relayedEntry{replacement: replacement, addedAt: now})
}

// Compact returns an append with references in place of the commands that its
// receiver should have, or nil if there are none. It does not modify message.
func (c *Compactor) Compact(now time.Time, message *raftpb.Message) *raftpb.Message {
	for len(c.entries) > 0 && now.Sub(c.entries[0].addedAt) > referenceLifetime {
		c.entries = c.entries[1:]
	}
	var entries []*raftpb.Entry
	for offset, entry := range message.GetEntries() {
		position, isRelayed := slices.BinarySearchFunc(c.entries, entry.GetIndex(), compareIndex)
		if !isRelayed || entry.GetTerm() != c.term || entry.GetIndex() <= c.sentIndexes[message.GetTo()] {
			continue
		}
		if entries == nil {
			entries = slices.Clone(message.GetEntries()) // The original is part of Raft's log.
		}
		entries[offset], c.sentIndexes[message.GetTo()] = c.entries[position].replacement, entry.GetIndex()
	}
	if entries == nil {
		return nil
	}
	return &raftpb.Message{
		Type: message.Type, To: message.To, From: message.From, Term: message.Term,
		LogTerm: message.LogTerm, Index: message.Index, Commit: message.Commit, Entries: entries,
	}
}

// RecordRequest reports whether follower should be sent the command at index, which it has requested.
// A follower of wire level 2 repeats its request while the first copy is still on a slow link.
func (c *Compactor) RecordRequest(follower network.Identity, index uint64) bool {
	position, isRelayed := slices.BinarySearchFunc(c.entries, index, compareIndex)
	if !isRelayed {
		return true
	}
	entry := &c.entries[position]
	if slices.Contains(entry.requesters, follower) {
		return false
	}
	entry.requesters = append(entry.requesters, follower)
	return true
}

func compareIndex(entry relayedEntry, index uint64) int {
	return cmp.Compare(entry.replacement.GetIndex(), index)
}
