package membership

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Tracker follows the memberships that one replica knows of. Each may be nil, and none is modified.
// The zero value is that of an empty replica. It is not safe for concurrent use.
type Tracker struct {
	current *peerpb.ReplicationMembership
	// pending is carried by the entry at pendingIndex.
	pending      *peerpb.ReplicationMembership
	pendingIndex uint64
	// reported is the newest that any peer has applied.
	reported *peerpb.ReplicationMembership
}

// GetCurrent returns the membership with which the replica's Raft node counts votes.
func (t *Tracker) GetCurrent() *peerpb.ReplicationMembership { return t.current }

// GetPending returns the result of the last unapplied change in the log. It may be committed already.
func (t *Tracker) GetPending() *peerpb.ReplicationMembership { return t.pending }

// GetNewest returns the newest membership that this replica or a peer has applied.
func (t *Tracker) GetNewest() *peerpb.ReplicationMembership {
	if IsNewer(t.reported, t.current) {
		return t.reported
	}
	return t.current
}

// GetGeneration returns the generation of the current membership.
func (t *Tracker) GetGeneration() Generation { return GetGeneration(t.current) }

// IsVoter reports whether raftID votes in the current membership.
func (t *Tracker) IsVoter(raftID uint64) bool { return IsVoter(t.current, raftID) }

// ListVoters returns the voters of the current membership, in a new slice.
func (t *Tracker) ListVoters() []*peerpb.ReplicationMember { return ListVoters(t.current) }

// GetRequiredFormat returns the format of the log, which includes an activation that is not applied yet.
func (t *Tracker) GetRequiredFormat() uint32 { return max(GetFormat(t.current), GetFormat(t.pending)) }

// Restore takes the membership of a stored state or of a snapshot, which replaces the log.
func (t *Tracker) Restore(membership *peerpb.ReplicationMembership) {
	t.current, t.pending = membership, nil
}

// RecordPeerMembership takes the membership that a peer has applied.
func (t *Tracker) RecordPeerMembership(membership *peerpb.ReplicationMembership) {
	if IsNewer(membership, t.reported) {
		t.reported = membership
	}
}

// RecordAppend scans entries, which replace the log from their first index on.
func (t *Tracker) RecordAppend(entries []*raftpb.Entry) {
	if entries[0].GetIndex() <= t.pendingIndex {
		t.pending = nil
	}
	for _, entry := range entries {
		if _, next := ParseChange(entry); next != nil {
			t.pending, t.pendingIndex = next, entry.GetIndex()
		}
	}
}

// ApplyEntry returns the change that Raft must learn of. It returns nil for a command, and for a change that a snapshot has overtaken.
func (t *Tracker) ApplyEntry(entry *raftpb.Entry) *raftpb.ConfChange {
	if entry.GetIndex() == t.pendingIndex {
		t.pending = nil
	}
	change, next := ParseChange(entry)
	if !IsSuccessor(t.current, next) {
		return nil
	}
	t.current = next
	return change
}
