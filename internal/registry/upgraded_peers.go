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

// areUpgraded reports whether each of members, other than self, had erasureWireLevel in its last connection.
func (p *peerLevels) areUpgraded(members []network.Member, self network.Identity) bool {
	return !slices.ContainsFunc(members, func(member network.Member) bool {
		return member.Identity != self && p.getLevel(member.Identity) < erasureWireLevel
	})
}

// canFollowErasure reports whether every committee that the log or a lock after released needs can follow an erasure.
// A replaced committee votes until its handover ends, and no other record can take the index of one that it cannot parse.
func (p *peerLevels) canFollowErasure(state *auction.State, released auction.LockNumber) bool {
	return state.HasErasure() || !slices.ContainsFunc(state.GetSharings(released).ListCommittees(), func(committee *network.Roster) bool {
		return !p.areUpgraded(committee.Keypers, network.Identity{})
	})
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
		if !s.peerLevels.areUpgraded(latest.ListAllMembers(role), s.runtime.Self) {
			return false
		}
	}
	return s.checkPeersUpgraded(network.Roles...) == nil
}

// canDraftErasure reports whether the next record may be an erasure. Boards are kept from recordsErasures on, so also while this waits for a handover.
func (s *server) canDraftErasure() (canFollow bool) {
	s.auctions.View(func(state *auction.State) {
		canFollow = s.peerLevels.canFollowErasure(state, auction.LockNumber(s.releasedLock.Load()))
	})
	return canFollow && s.recordsErasures()
}
