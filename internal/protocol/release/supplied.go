package release

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// HandleVerifiedReleases records releases that the driver has obtained outside the protocol, and has verified.
func (m *Machine) HandleVerifiedReleases(releases []network.Release) {
	for _, release := range releases {
		if release.Round <= m.trigger {
			m.finishRound(release, time.Time{})
			m.hasUrgentEvent = true
		}
	}
}

// GetUnfinished returns the triggered rounds that the node lacks and that later rounds wait for.
func (m *Machine) GetUnfinished() roundset.Set {
	return m.getMissing(m.trigger).Subtract(roundset.New(1, max(m.releasedThrough, m.erasedThrough)))
}

// FindUnadvertisedHoles returns the other rounds that the node lacks, if range sync has no source for them.
func (m *Machine) FindUnadvertisedHoles() roundset.Set {
	return m.subtractAdvertised(m.getMissing(min(max(m.releasedThrough, m.erasedThrough), m.trigger)))
}

func (m *Machine) subtractAdvertised(holes roundset.Set) roundset.Set {
	for _, source := range m.peers {
		holes = holes.Subtract(source.advertised)
	}
	return holes
}

// FindUnavailable returns the triggered candidates that the node lacks and no peer advertises. It returns
// none unless the node hears from a threshold of roster's keypers, since it may be the one that is cut off.
// A keyper counts only with a message after heardAfter: it stays live for livenessTimeout, with an advertisement that may precede the release.
func (m *Machine) FindUnavailable(candidates roundset.Set, roster *network.Roster, heardAfter time.Time) roundset.Set {
	liveCount := 0
	for _, member := range roster.Keypers {
		if keyper := m.peersByIdentity[member.Identity]; member.Identity == m.config.Self || keyper != nil && keyper.live && keyper.heardAt.After(heardAfter) {
			liveCount++
		}
	}
	if liveCount < roster.Threshold {
		return nil
	}
	return m.subtractAdvertised(m.getMissing(m.trigger).Intersect(candidates))
}
