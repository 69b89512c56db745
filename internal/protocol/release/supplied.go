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
	holes := m.getMissing(min(max(m.releasedThrough, m.erasedThrough), m.trigger))
	for _, source := range m.peers {
		holes = holes.Subtract(source.advertised)
	}
	return holes
}
