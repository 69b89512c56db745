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
	// fetchedSpans maps a follower's Raft ID to the entries for which it was sent references without a proposer.
	fetchedSpans map[uint64]indexSpan
}

// indexSpan is inclusive.
type indexSpan struct{ first, last uint64 }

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
		*c = Compactor{term: term, sentIndexes: map[uint64]uint64{}, fetchedSpans: map[uint64]indexSpan{}}
	}
	replacement := &raftpb.Entry{Term: &term, Index: &index, Type: entryReference.Enum(), Data: reference.encode()}
	c.entries = append(c.entries, relayedEntry{replacement: replacement, addedAt: now})
}

// Compact returns an append with references in place of the commands that its
// receiver should have, or nil if there are none. It does not modify message.
func (c *Compactor) Compact(now time.Time, message *raftpb.Message) *raftpb.Message {
	return c.CompactForFetching(now, message, 0)
}

// CompactForFetching is Compact for a receiver that can fetch the entries through lastFetchedIndex from other replicas.
// It is told to only while commands are being relayed, because otherwise the leader's link carries the whole load anyway.
func (c *Compactor) CompactForFetching(now time.Time, message *raftpb.Message, lastFetchedIndex uint64) *raftpb.Message {
	for len(c.entries) > 0 && now.Sub(c.entries[0].addedAt) > referenceLifetime {
		c.entries = c.entries[1:]
	}
	var entries []*raftpb.Entry
	for offset, entry := range message.GetEntries() {
		replacement := c.selectReference(message.GetTo(), entry, entry.GetIndex() <= lastFetchedIndex)
		if replacement == nil {
			continue
		}
		if entries == nil {
			entries = slices.Clone(message.GetEntries()) // The original is part of Raft's log.
		}
		entries[offset] = replacement
	}
	if entries == nil {
		return nil
	}
	return &raftpb.Message{
		Type: message.Type, To: message.To, From: message.From, Term: message.Term,
		LogTerm: message.LogTerm, Index: message.Index, Commit: message.Commit, Entries: entries,
	}
}

// selectReference returns what replaces entry for the follower with raftID, or nil, and records it as sent.
func (c *Compactor) selectReference(raftID uint64, entry *raftpb.Entry, mayFetch bool) *raftpb.Entry {
	index, span := entry.GetIndex(), c.fetchedSpans[raftID]
	position, isRelayed := slices.BinarySearchFunc(c.entries, index, compareIndex)
	if mayFetch && len(c.entries) > 0 && (index < span.first || index > span.last) &&
		entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 2*referenceSize {
		// The span starts again at a lower index, because the follower has then rejected it for a gap before it.
		if index < span.first || span.first == 0 {
			span.first = index
		}
		c.fetchedSpans[raftID], c.sentIndexes[raftID] = indexSpan{span.first, index}, max(index, c.sentIndexes[raftID])
		if isRelayed {
			// The follower may have used an earlier copy for an append that it then rejected.
			c.entries[position].requesters = nil
		}
		reference := NewReference(network.Identity{}, entry.GetData())
		return &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entryReference.Enum(), Data: reference.encode()}
	}
	if !isRelayed || entry.GetTerm() != c.term || index <= c.sentIndexes[raftID] {
		return nil
	}
	c.sentIndexes[raftID] = index
	return c.entries[position].replacement
}

// RecordRequest reports whether follower should be sent the command at index, which it has requested.
// The first copy may still be on a slow link.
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
