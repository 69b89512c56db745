package trigger

import (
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
// A later change of the registry nodes stands for the first condition: that majority has committed entries
// since, and the operator has let every live node learn the version. By then most of it may be dead, so
// a node that has lost the record of its join could not establish the condition again.

// joinState tracks the two conditions.
type joinState struct {
	// settledVersion is a roster version up to which no added node has to wait.
	settledVersion uint64
	// knownAt is when a majority of the old roster was seen to know knownVersion.
	knownVersion uint64
	knownAt      time.Duration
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
	version, knowingCount, mayStillTick := old.Version+1, 0, false
	for _, member := range old.Registries {
		if t.samples[member.Identity].RosterVersion >= version {
			knowingCount++
		} else if !isRegistry(latest, member.Identity) {
			mayStillTick = true
		}
	}
	if knowingCount < old.GetRegistryMajority() && !t.hasRegistryChangedSince(version) {
		return false
	}
	if t.join.knownVersion != version {
		t.join.knownVersion, t.join.knownAt = version, uptime
	}
	if mayStillTick && uptime-t.join.knownAt <= SampleLifetime {
		return false
	}
	t.join.settledVersion, t.join.joinedAt = version, uptime
	return true
}

// hasRegistryChangedSince reports whether the latest roster has a registry node that the one of version lacks.
func (t *Ticker) hasRegistryChangedSince(version uint64) bool {
	roster, err := t.chain.GetRoster(version)
	return err == nil && slices.ContainsFunc(t.chain.GetLatestRoster().Registries, func(member network.Member) bool {
		return !isRegistry(roster, member.Identity)
	})
}

// MaySample reports whether this node lets peer read its clock.
func (t *Ticker) MaySample(peer network.Identity) bool {
	return isRegistry(t.chain.GetLatestRoster(), peer)
}
