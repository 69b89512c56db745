package witness

import (
	"context"
	"errors"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A round opens while the gateways reach no keyper, because the registry relays its release. The position of its close takes
// the same way back. That write lacks the reservations, so it confirms no receipt.

// relayDelay is how long one route to the keypers has before the next is tried too. It exceeds a round trip between any two regions.
const relayDelay = 300 * time.Millisecond

// olderRegistryDelay is how long the other routes have before a registry node that predates relays counts as a confirmation.
const olderRegistryDelay = 700 * time.Millisecond

// callRelay counts a registry node below wire level 6 as a confirmation, as package quorum counts an older keyper.
// That node may be the only one that relays the releases, whose rounds must open during an upgrade too.
func callRelay(ctx context.Context, mesh transport.Caller, registry network.Identity, signed *peerpb.QuorumEntry) (*response, error) {
	answer, err := transport.NewCall[response](mesh, transport.KindRelayPosition, signed)(ctx, registry)
	if errors.Is(err, transport.ErrUnsupportedKind) && wakeup.Sleep(ctx, olderRegistryDelay) {
		return &response{}, nil
	}
	return answer, err
}

// confirmByAnyRoute returns nil once direct has succeeded, or a registry node has confirmed the record at the keypers.
func (c *Client) confirmByAnyRoute(ctx context.Context, direct *keyperCall) (err error) {
	routes := append([]network.Identity{c.runtime.Self}, listIdentities(c.follower.GetChain().GetLatestRoster().Registries)...)
	for result := range transport.CallHedged(ctx, routes, relayDelay, func(ctx context.Context, route network.Identity) (*response, error) {
		if route == c.runtime.Self {
			return nil, direct.wait(ctx)
		}
		signed, err := c.positions.record.SignEntry(selectPositionFields(c.getRecord()))
		if err != nil {
			return nil, err
		}
		return callRelay(ctx, c.runtime.Mesh, route, signed)
	}) {
		if result.Err == nil {
			c.learnRecord(result.Value.GetRecord())
			return nil
		} else if err == nil || result.Peer == c.runtime.Self {
			err = result.Err
		}
	}
	return errors.Join(err, ctx.Err())
}

// serveRelay answers with any higher generation or fence that the keypers have.
func (s *Server) serveRelay(ctx context.Context, from caller, signed *peerpb.QuorumEntry) (*response, error) {
	register := newRecordRegister(s.keypers, s.runtime.Mesh.GetPeerMarket(from.identity))
	err := register.RelayEntry(ctx, signed)
	return &response{Record: register.Get()}, err
}
