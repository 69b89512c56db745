package auction

import (
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// NeededSharing is a sharing from which a key share may still be computed.
type NeededSharing struct {
	*network.VerifiedEpoch
	// Previous is the sharing that was reshared to make this one, or nil if a DKG made it.
	Previous *network.VerifiedEpoch
	// LastLock is the last unreleased lock that names the sharing, or 0.
	LastLock LockNumber
	// isErased is set only for a live key's sharing that substitute votes have erased.
	isErased bool
}

// Sharings is an immutable summary of the long-term keys in a State. The zero value is that of the empty log.
type Sharings struct {
	// HeadIndex and HeadHash are as State.GetHead.
	HeadIndex uint64
	HeadHash  network.Hash
	// LastEpoch is the highest epoch in the log. The log never takes a lower one.
	LastEpoch network.Epoch
	// Newest is the key for new auctions. Its sharing is nil if there is none.
	Newest Key
	// Committee is as State.GetCommittee, and Successor and Unshared are as State.GetHandover.
	Committee, Successor *network.Roster
	Unshared             []Key
	// IsHandoverVoid is set if substitute votes have erased the sharings of Unshared. A takeover follows, and no keyper may deal them.
	IsHandoverVoid bool
	// LastEarlierLock is the last lock that names a sharing of other keypers than Successor's, or 0.
	LastEarlierLock LockNumber
	// Needed is in ascending order.
	Needed []NeededSharing
}

// GetSharings returns the summary for a reader that counts the locks through released as released.
func (s *State) GetSharings(released LockNumber) *Sharings {
	summary := &Sharings{HeadIndex: s.head.Index, HeadHash: s.hash, LastEpoch: s.keyring.lastEpoch}
	if len(s.sharings) == 0 {
		return summary
	}
	live := s.ListLiveKeys()
	if len(live) > 0 {
		summary.Newest = live[len(live)-1]
	}
	summary.Committee = s.GetCommittee()
	summary.Successor, summary.Unshared = s.GetHandover()
	summary.IsHandoverVoid = slices.ContainsFunc(summary.Unshared, func(key Key) bool { return s.IsErased(key.Sharing.Record.Epoch) })
	summary.LastEarlierLock = s.FindLastLock(func(roster *network.Roster) bool { return !HasSameKeypers(roster, summary.Successor) })
	lastLocks := map[network.Epoch]LockNumber{}
	for _, key := range live {
		lastLocks[key.Sharing.Record.Epoch] = 0
	}
	for epoch, lock := range s.lastLocks {
		if lock > released && !s.IsErased(epoch) {
			lastLocks[epoch] = lock
		}
	}
	previous := map[network.G1]*network.VerifiedEpoch{}
	for _, sharing := range s.sharings {
		if lastLock, isNeeded := lastLocks[sharing.Record.Epoch]; isNeeded {
			summary.Needed = append(summary.Needed, NeededSharing{sharing, previous[sharing.Record.PublicKey], lastLock, s.IsErased(sharing.Record.Epoch)})
		}
		previous[sharing.Record.PublicKey] = sharing
	}
	return summary
}

// FindLastLock returns the last lock that names a sharing whose roster satisfies isSelected, or 0.
func (s *State) FindLastLock(isSelected func(*network.Roster) bool) (lastLock LockNumber) {
	for _, sharing := range s.sharings {
		if lock := s.lastLocks[sharing.Record.Epoch]; lock > lastLock && isSelected(sharing.Roster) {
			lastLock = lock
		}
	}
	return lastLock
}

// FindNeeded returns nil unless the log has epoch and still needs it.
func (s *Sharings) FindNeeded(epoch network.Epoch) *NeededSharing {
	if index := slices.IndexFunc(s.Needed, func(sharing NeededSharing) bool { return sharing.Record.Epoch == epoch }); index >= 0 {
		return &s.Needed[index]
	}
	return nil
}

// IsObsolete reports whether the shares and the board of epoch may be erased. No later record makes it needed
// again, so the answer is also safe for a copy of the log that is behind.
func (s *Sharings) IsObsolete(epoch network.Epoch) bool {
	return epoch <= s.LastEpoch && s.FindNeeded(epoch) == nil
}

// HasUnfinishedTakeover reports whether substitute votes have already erased all that a Takeover by roster would give up, and that is not nothing.
func (s *Sharings) HasUnfinishedTakeover(roster *network.Roster) bool {
	others := slices.DeleteFunc(slices.Clone(s.Needed), func(sharing NeededSharing) bool { return HasSameKeypers(sharing.Roster, roster) })
	return len(others) > 0 && !slices.ContainsFunc(others, func(sharing NeededSharing) bool { return !sharing.isErased })
}

// ListCommittees returns the rosters whose keypers the log or an unreleased lock needs. It may repeat one.
func (s *Sharings) ListCommittees() (rosters []*network.Roster) {
	if s.Committee == nil {
		return nil
	}
	for _, sharing := range s.Needed {
		rosters = append(rosters, sharing.Roster)
	}
	return append(rosters, s.Committee, s.Successor)
}
