package trigger

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// When one registry node replaces another, a majority of the old roster and a
// majority of the new one can be disjoint: one with the removed node, the other
// with the added one. So an added node neither ticks nor answers probes until
//
//   - a majority of the old roster knows the new version. A probe under the old
//     roster can then no longer complete, because Prober ignores their answers.
//   - the removed node can no longer tick. It has said that it knows the new
//     version, or its samples have expired: that majority gives it no new ones.
//
// The registry accepts a further change of its nodes only once both conditions hold for the last one (CheckLastChange).
// Otherwise two changes, even two removals, could leave disjoint majorities. A later change therefore stands for
// the first condition. By then most of that majority may be dead, so a node that has lost the record of its
// join could not establish the condition again.

// joinState tracks the two conditions.
type joinState struct {
	// settledVersion is a roster version up to which no added node has to wait.
	settledVersion uint64
	// knownAt maps a version to when a majority of the roster before it was first seen to know it.
	knownAt map[uint64]time.Duration
	// joinedAt is the uptime at which the wait ended, or 0.
	joinedAt time.Duration
}

// GetSettledVersion returns the version to pass to SetSettledVersion after a restart.
func (t *Ticker) GetSettledVersion() uint64 { return t.join.settledVersion }

// SetSettledVersion declares that the node need not wait for the changes up to
// version: an earlier process has waited, or the rosters before it are retired.
func (t *Ticker) SetSettledVersion(version uint64) {
	t.join.settledVersion = max(t.join.settledVersion, version)
}

// findPredecessor returns the last roster without this node, or nil if that one's successor is settled.
func (t *Ticker) findPredecessor() *network.Roster {
	for version := t.chain.GetLatestRoster().Version; version > t.join.settledVersion; version-- {
		if roster, err := t.chain.GetRoster(version - 1); err == nil && !isRegistry(roster, t.self) {
			return roster
		}
	}
	return nil
}

func isRegistry(roster *network.Roster, node network.Identity) bool {
	_, found := roster.FindMember(network.RoleRegistry, node)
	return found
}

// hasJoined reports whether the node may tick and answer probes.
func (t *Ticker) hasJoined(uptime time.Duration) bool {
	latest := t.chain.GetLatestRoster()
	if !isRegistry(latest, t.self) {
		return false
	}
	old := t.findPredecessor()
	if old == nil {
		return true
	}
	version := old.Version + 1
	hasLaterChange := t.findLastChange() > version
	if !t.isSuperseded(old, uptime, func(network.Identity) bool { return hasLaterChange }) {
		return false
	}
	t.join.settledVersion, t.join.joinedAt = version, uptime
	return true
}

// isSuperseded reports whether both conditions hold for the successor of old. isExcused members count as knowing it.
func (t *Ticker) isSuperseded(old *network.Roster, uptime time.Duration, isExcused func(network.Identity) bool) bool {
	version, knowingCount, mayStillTick := old.Version+1, 0, false
	for _, member := range old.Registries {
		isKnowing := member.Identity == t.self || t.samples[member.Identity].RosterVersion >= version
		if isKnowing || isExcused(member.Identity) {
			knowingCount++
		}
		mayStillTick = mayStillTick || !isKnowing && !isRegistry(t.chain.GetLatestRoster(), member.Identity)
	}
	if knowingCount < old.GetRegistryMajority() {
		return false
	}
	if t.join.knownAt == nil {
		t.join.knownAt = map[uint64]time.Duration{}
	}
	if _, found := t.join.knownAt[version]; !found {
		t.join.knownAt[version] = uptime
	}
	return !mayStillTick || uptime-t.join.knownAt[version] > SampleLifetime
}

// HaveSameRegistries reports whether two rosters list the same identities as registry nodes.
func HaveSameRegistries(a, b *network.Roster) bool {
	return len(a.Registries) == len(b.Registries) &&
		!slices.ContainsFunc(a.Registries, func(member network.Member) bool { return !isRegistry(b, member.Identity) })
}

// findLastChange returns the highest version that is not settled and has changed the registry nodes, or 0.
func (t *Ticker) findLastChange() uint64 {
	latest := t.chain.GetLatestRoster()
	for version := latest.Version; version > t.join.settledVersion; version-- {
		if previous, err := t.chain.GetRoster(version - 1); err == nil && !HaveSameRegistries(previous, latest) {
			return version
		}
	}
	return 0
}

// CheckLastChange fails while the registry nodes may not change again. isLost is true
// of a node that an operator has declared lost, and that therefore answers no probe.
func (t *Ticker) CheckLastChange(uptime time.Duration, isLost func(network.Identity) bool) error {
	version := t.findLastChange()
	if version == 0 {
		return nil
	}
	old, err := t.chain.GetRoster(version - 1)
	if err == nil && !t.isSuperseded(old, uptime, isLost) {
		err = fmt.Errorf("the registry nodes can change again only once a majority of those of roster version %d has known "+
			"version %d for %s; start them, or declare them lost", old.Version, version, SampleLifetime)
	}
	return err
}

// MaySample reports whether this node lets peer read its clock.
func (t *Ticker) MaySample(peer network.Identity) bool {
	return isRegistry(t.chain.GetLatestRoster(), peer)
}
