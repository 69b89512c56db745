package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// relayHedgeDelay is how long one relay has before the next is tried too. It exceeds two round trips between any two regions.
const relayHedgeDelay = 600 * time.Millisecond

// relayedKinds are the auction log's calls to a keyper. Each may be repeated, and the keyper takes it from any registry node.
var relayedKinds = []transport.Kind{
	transport.KindAuctionSignerStatus, transport.KindAuctionSign, transport.KindRegister, transport.KindErasureApproval, transport.KindTakeoverApproval,
}

// keyperRelay is a transport.Caller that reaches every keyper to which some registry node is connected. It is safe for concurrent use.
//
// A relayed request is the keyper's identity, the kind (1 byte) and the call's own request.
type keyperRelay struct {
	server *server
	// routeQueries lets the calls to all disconnected keypers share one query.
	routeQueries singleflight.Group
}

func newKeyperRelay(s *server) *keyperRelay {
	r := &keyperRelay{server: s}
	s.runtime.Mesh.HandleCall(transport.KindKeyperRelay, r.serveCall)
	return r
}

// isRelayable excludes registry nodes, which would take the relay for the caller, and sign only for their leader.
func (r *keyperRelay) isRelayable(peer network.Identity, kind transport.Kind) bool {
	return slices.Contains(relayedKinds, kind) && slices.Contains(r.server.follower.ListPeers(network.RoleKeyper), peer)
}

// Call implements transport.Caller.
func (r *keyperRelay) Call(ctx context.Context, peer network.Identity, kind transport.Kind, request []byte) ([]byte, error) {
	mesh := r.server.runtime.Mesh
	response, err := mesh.Call(ctx, peer, kind, request)
	if !errors.Is(err, transport.ErrNotConnected) || !r.isRelayable(peer, kind) {
		return response, err
	}
	relays := r.fetchRoutes(ctx)[peer]
	if len(relays) == 0 {
		return nil, err
	}
	relayed := slices.Concat(peer[:], []byte{byte(kind)}, request)
	var cause error
	for result := range transport.CallHedged(ctx, relays, relayHedgeDelay, func(ctx context.Context, relay network.Identity) ([]byte, error) {
		return mesh.Call(ctx, relay, transport.KindKeyperRelay, relayed)
	}) {
		if cause = result.Err; cause == nil {
			return result.Value, nil
		}
	}
	// Wrapping cause would let a relay's ErrUnsupportedKind pass for the keyper's.
	return nil, fmt.Errorf("%w, and a relay failed with %.200q", err, cause.Error())
}

// fetchRoutes returns nil if ctx ends first.
func (r *keyperRelay) fetchRoutes(ctx context.Context) keyperRoutes {
	// The query has its own timeout, and the caller that starts it may leave before the others.
	query := r.routeQueries.DoChan("", func() (any, error) { return r.server.fetchRemoteKeypers(context.WithoutCancel(ctx)), nil })
	select {
	case result := <-query:
		return result.Val.(keyperRoutes)
	case <-ctx.Done():
		return nil
	}
}

func (r *keyperRelay) serveCall(ctx context.Context, _ network.Identity, relayed []byte) ([]byte, error) {
	const identitySize = len(network.Identity{})
	if len(relayed) <= identitySize {
		return nil, fmt.Errorf("relayed call has %d bytes, expected more than %d", len(relayed), identitySize)
	}
	keyper, kind := network.Identity(relayed[:identitySize]), transport.Kind(relayed[identitySize])
	if !r.isRelayable(keyper, kind) {
		return nil, fmt.Errorf("relayed call is %s to %.8s, expected a call of the auction log to a keyper", kind, keyper)
	}
	return r.server.runtime.Mesh.Call(ctx, keyper, kind, relayed[identitySize+1:])
}
