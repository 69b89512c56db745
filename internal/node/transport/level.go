package transport

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// WireLevel is the set of kinds that this release knows. Two nodes agree on the lower of
// their levels in the TLS handshake, so a network can be upgraded one node at a time.
const WireLevel = 2

// ErrUnsupportedKind means that the peer runs a release that does not know the kind. The request was not sent.
var ErrUnsupportedKind = errors.New("peer runs a release without this kind of message")

// firstLevelKinds are the kinds of wire level 1. All others have level 2.
var firstLevelKinds = [256]bool{
	1: true, 2: true, 3: true, 4: true, 5: true,
	32: true, 33: true, 34: true, 35: true, 36: true, 37: true, 38: true, 39: true, 40: true,
	64: true, 65: true, 66: true, 67: true, 68: true,
}

func (k Kind) isKnownAt(level int) bool { return level >= WireLevel || firstLevelKinds[k] }

// listProtocols returns the ALPN names of a lane, the highest wire level first.
// They make the handshake fail between different networks.
func (m *Mesh) listProtocols(lane Lane) (names []string) {
	for level := WireLevel; level > 0; level-- {
		names = append(names, fmt.Sprintf("tuvalo/%d/%s/%d", level, m.config.NetworkID, lane))
	}
	return names
}

func (m *Mesh) findLevel(lane Lane, protocol string) int {
	return WireLevel - slices.Index(m.listProtocols(lane), protocol)
}

// GetWireLevel returns the wire level of a connected peer, and 0 for any other.
func (m *Mesh) GetWireLevel(peer network.Identity) int {
	if current := m.getSession(peer); current != nil {
		return current.level
	}
	return 0
}
