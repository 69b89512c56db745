package transport

import (
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// A wire level is a set of kinds and lanes. Two nodes agree on the lower of their levels in the
// TLS handshake, so a network can be upgraded one node at a time.
const (
	// WireLevel is the level of this version.
	WireLevel = 6
	// minWireLevel is the lowest level that may connect. An older node completes the handshake, which
	// identifies it for the diagnosis, and is then refused.
	minWireLevel = 5
)

// ErrUnsupportedKind means that the peer runs a version that does not know the kind. The request was not sent.
var ErrUnsupportedKind = errors.New("peer runs a version without this kind of message")

// IsKnownAt reports whether a peer of wire level accepts the kind.
func (k Kind) IsKnownAt(level int) bool { return level >= kindSpecs[k].level }

// formatProtocol returns an ALPN name. It makes the handshake fail between different networks.
func (m *Mesh) formatProtocol(lane Lane, level int) string {
	return fmt.Sprintf("tuvalo/%d/%s/%d", level, m.config.NetworkID, lane)
}

// listProtocols returns the ALPN names of a lane, the highest wire level first.
func (m *Mesh) listProtocols(lane Lane) (names []string) {
	for level := WireLevel; level > 0; level-- {
		names = append(names, m.formatProtocol(lane, level))
	}
	return names
}

// parseProtocol is the inverse of formatProtocol. The level of an unknown name is 0.
func (m *Mesh) parseProtocol(name string) (lane Lane, level int) {
	for lane := range laneCount {
		for level := 1; level <= WireLevel; level++ {
			if name == m.formatProtocol(lane, level) {
				return lane, level
			}
		}
	}
	return 0, 0
}

// checkWireLevel refuses a peer that has agreed on a level below minWireLevel.
func (p *peer) checkWireLevel(level int) error {
	if level >= minWireLevel {
		p.symptoms.outdated.reset()
		return nil
	}
	err := fmt.Errorf("its version has wire level %d, but this version needs at least %d", level, minWireLevel)
	p.symptoms.outdated.record(err.Error())
	return err
}

// GetWireLevel returns the wire level of a connected peer, and 0 for any other. A peer's calls can
// arrive before this node has connected to it.
func (m *Mesh) GetWireLevel(peer network.Identity) int {
	if current := m.getSession(peer); current != nil {
		return current.level
	}
	return 0
}
