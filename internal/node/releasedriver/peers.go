package releasedriver

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// isNetworkReleasing is true while no round waits for the node's connections.
func (r *Releaser) isNetworkReleasing() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.machine.IsNetworkStalled()
}

// isKeyperOrGateway consults the chain, which lists a new member before the mesh connects to it.
func (r *Releaser) isKeyperOrGateway(peer network.Identity) bool {
	chain := r.follower.GetChain()
	if _, isGateway := chain.FindGatewayMarket(peer); isGateway {
		return true
	}
	for roster, err := chain.GetLatestRoster(), error(nil); err == nil; roster, err = chain.GetRoster(roster.Version - 1) {
		for _, role := range network.Roles {
			if _, found := roster.FindMember(role, peer); found {
				return role != network.RoleRegistry
			}
		}
	}
	return false
}

// isInNamedMarket reports whether peer is a gateway outside the default market.
func (r *Releaser) isInNamedMarket(peer network.Identity) bool {
	chain := r.follower.GetChain()
	marketID, isGateway := chain.FindGatewayMarket(peer)
	return isGateway && marketID != chain.ID
}

// updateConnection reads the connection's state under the mutex, so that the
// machine ends up right in whatever order the callers run.
func (r *Releaser) updateConnection(peer network.Identity) {
	isReleasePeer := r.isKeyperOrGateway(peer)
	r.update(func(time.Time) {
		if isReleasePeer && r.config.Mesh.IsConnected(peer) {
			r.machine.HandleConnect(peer)
		} else {
			r.machine.HandleDisconnect(peer)
		}
	})
}

func (r *Releaser) receiveMessage(from network.Identity, payload []byte) {
	message, err := release.ParseMessage(payload)
	if err != nil {
		r.metrics.malformedMessages.Inc()
		r.config.Log.Debug("malformed release message", "peer", from, "error", err)
		return
	}
	r.update(func(now time.Time) { r.machine.HandleMessage(now, from, message) })
	for _, share := range message.Shares {
		r.series.ReportPeerRound(from, share.Round)
		r.reports.addArrival(share.Round, from, Arrival(1)<<share.Stage)
	}
}
