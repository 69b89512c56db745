package gateway

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/peerlookup"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// connectPeerLookups serves the other gateways' ID lookups, and sends them this one's while its index is incomplete.
func (g *gateway) connectPeerLookups() {
	mesh := g.runtime.Mesh
	mesh.HandleCall(transport.KindFindBids, func(ctx context.Context, _ network.Identity, request []byte) ([]byte, error) {
		return peerlookup.Answer(ctx, g.log, request)
	})
	client := &peerlookup.Client{
		ListPeers: func() (peers []network.Identity) {
			for _, member := range g.group.GetMemberReports() {
				if member.Identity != g.runtime.Self && mesh.IsConnected(member.Identity) {
					peers = append(peers, member.Identity)
				}
			}
			return peers
		},
		Call: func(ctx context.Context, peer network.Identity, request []byte) ([]byte, error) {
			return mesh.Call(ctx, peer, transport.KindFindBids, request)
		},
	}
	g.log.SetPeerLookup(client.FindBids)
}
