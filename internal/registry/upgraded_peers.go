package registry

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// erasureWireLevel is the first that knows erasures and takeovers in the auction log, and over schedule.MaxBoardCount long-term boards.
// An earlier node cannot follow the log beyond such a record.
const erasureWireLevel = 6

// peerLevels remembers the wire level of each peer's last connection to this process. It is safe for concurrent use.
type peerLevels struct{ levels sync.Map }

func newPeerLevels(mesh *transport.Mesh) *peerLevels {
	p := &peerLevels{}
	mesh.HandleConnect(func(peer network.Identity) {
		if level := mesh.GetWireLevel(peer); level > 0 {
			p.levels.Store(peer, level)
		}
	})
	return p
}

// getLevel returns 0 for a peer that has not connected.
func (p *peerLevels) getLevel(peer network.Identity) int {
	value, _ := p.levels.Load(peer)
	level, _ := value.(int)
	return level
}

// checkPeersUpgraded fails if a connected peer with one of roles is below erasureWireLevel.
func (s *server) checkPeersUpgraded(roles ...network.Role) error {
	for _, peer := range s.follower.ListPeers(roles...) {
		if level := s.runtime.Mesh.GetWireLevel(peer); level > 0 && level < erasureWireLevel {
			return fmt.Errorf("node %.8s has wire level %d, expected at least %d; upgrade it", peer, level, erasureWireLevel)
		}
	}
	return nil
}

// recordsErasures reports whether the auction log may get an erasure: it has one, or every node is known to be upgraded.
// A removed node counts only if it is known not to be.
func (s *server) recordsErasures() (hasErasure bool) {
	if s.auctions.View(func(state *auction.State) { hasErasure = state.HasErasure() }); hasErasure {
		return true
	}
	latest := s.follower.GetChain().GetLatestRoster()
	for _, role := range network.Roles {
		if slices.ContainsFunc(latest.ListAllMembers(role), func(member network.Member) bool {
			return member.Identity != s.runtime.Self && s.peerLevels.getLevel(member.Identity) < erasureWireLevel
		}) {
			return false
		}
	}
	return s.checkPeersUpgraded(network.Roles...) == nil
}
