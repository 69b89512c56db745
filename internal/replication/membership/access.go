package membership

import (
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Access is a replica's conclusion about which nodes outside the roster the group needs.
type Access struct {
	// These are the Tracker's.
	Current, Pending, Newest *peerpb.ReplicationMembership
	// IsSeekingData is true while the replica is empty and sees no leader. It then accepts every
	// sender, because the only holder of the group's data may be a node that the roster has replaced.
	IsSeekingData bool
	// UnlistedVoters take part in Raft, because they may be voters of a membership that this replica has forgotten.
	UnlistedVoters []network.Identity
	// Candidates may have the newest log, so their statuses count for a recovery even if they take no part in Raft.
	Candidates []network.Identity
	// MayCandidatesRead is true after a loss. A rebuild at a candidate collects history and log entries from the other survivors.
	MayCandidatesRead bool
	// RecoverySources holds the removed members while the replica has no leader.
	RecoverySources []network.Identity
}

// AccessList decides whose messages a group accepts. The mesh keeps a removed node connected at least until its
// roster's epochs are erased, and Raft trusts every sender, so the group itself must refuse that node.
// It is safe for concurrent use, and its zero value is ready for use.
type AccessList struct {
	mutex  sync.Mutex
	roster Roster
	access Access
	// excluded holds the removed members that the operator has declared lost.
	excluded []network.Identity
}

// SetRoster replaces the roster, which ends the exclusion of its members.
func (l *AccessList) SetRoster(roster Roster) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.roster, l.excluded = roster, slices.DeleteFunc(l.excluded, roster.HasMember)
}

// GetRoster returns the last argument of SetRoster.
func (l *AccessList) GetRoster() Roster {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.roster
}

// SetAccess replaces the replica's conclusion.
func (l *AccessList) SetAccess(access Access) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.access = access
}

// GetAccess returns the last argument of SetAccess. The caller must not modify its slices.
func (l *AccessList) GetAccess() Access {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.access
}

// Exclude refuses a node from now on, so that it can be declared lost while it runs. It does nothing to a member of the roster.
func (l *AccessList) Exclude(identity network.Identity) (isExcluded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.roster.HasMember(identity) && !l.isExcluded(identity) {
		l.excluded = append(l.excluded, identity)
	}
	return l.isExcluded(identity)
}

func (l *AccessList) isExcluded(identity network.Identity) bool {
	return slices.Contains(l.excluded, identity)
}

// OmitExcluded returns a copy of identities without the excluded ones.
func (l *AccessList) OmitExcluded(identities []network.Identity) []network.Identity {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(identities), l.isExcluded)
}

// MayParticipate reports whether sender may take part in Raft.
func (l *AccessList) MayParticipate(sender network.Identity) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.roster.HasMember(sender) {
		return true
	}
	a := &l.access
	isListed := HasIdentity(a.Current, sender) || HasIdentity(a.Pending, sender) || HasIdentity(a.Newest, sender)
	acceptsAll := a.IsSeekingData || a.Newest == nil && a.Pending == nil
	return !l.isExcluded(sender) && (isListed || acceptsAll || slices.Contains(a.UnlistedVoters, sender))
}

// MaySendStatus reports whether sender may take part in Raft or is one of the candidates.
func (l *AccessList) MaySendStatus(sender network.Identity) bool {
	return l.MayParticipate(sender) || slices.Contains(l.OmitExcluded(l.GetAccess().Candidates), sender)
}

// MayRead reports whether sender may read the group's data.
func (l *AccessList) MayRead(sender network.Identity) bool {
	return l.MayParticipate(sender) || l.GetAccess().MayCandidatesRead && l.MaySendStatus(sender)
}
