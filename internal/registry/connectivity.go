package registry

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A keyper takes part in a DKG through any registry node. A leader that reaches fewer than a
// threshold of them therefore asks the other nodes for theirs, or the key would never change.

// connectivityInterval is the time between two such requests, and their timeout.
const connectivityInterval = 500 * time.Millisecond

// keyperRoutes maps a keyper to the other registry nodes that are connected to it.
type keyperRoutes = map[network.Identity][]network.Identity

// isKeyperConnected reports whether keyper is connected to this node, or to another one that it has asked.
func (s *server) isKeyperConnected(keyper network.Identity) bool {
	remote := s.remoteKeypers.Load()
	return s.runtime.Mesh.IsConnected(keyper) || remote != nil && len((*remote)[keyper]) > 0
}

func (s *server) listConnectedKeypers(roster *network.Roster) (keypers []network.Identity) {
	for _, member := range roster.Keypers {
		if s.runtime.Mesh.IsConnected(member.Identity) {
			keypers = append(keypers, member.Identity)
		}
	}
	return keypers
}

// serveConnectedKeypers returns the concatenated identities, also those of earlier committees.
func (s *server) serveConnectedKeypers(context.Context, network.Identity, []byte) (response []byte, _ error) {
	for _, keyper := range s.follower.ListPeers(network.RoleKeyper) {
		if s.runtime.Mesh.IsConnected(keyper) {
			response = append(response, keyper[:]...)
		}
	}
	return response, nil
}

func (s *server) runConnectivitySurvey(ctx context.Context) error {
	for wakeup.Sleep(ctx, connectivityInterval) {
		var remote keyperRoutes
		if roster := s.follower.GetChain().GetLatestRoster(); s.group.IsLeader() && len(s.listConnectedKeypers(roster)) < roster.Threshold {
			remote = s.fetchRemoteKeypers(ctx)
		}
		s.remoteKeypers.Store(&remote)
	}
	return nil
}

// fetchRemoteKeypers returns the keypers that are connected to the registry nodes that answer.
func (s *server) fetchRemoteKeypers(ctx context.Context) keyperRoutes {
	ctx, cancel := context.WithTimeout(ctx, connectivityInterval)
	defer cancel()
	const identitySize = len(network.Identity{})
	peers := s.follower.ListPeers(network.RoleRegistry)
	responses := make([][]byte, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		calls.Go(func() {
			if response, err := s.runtime.Mesh.Call(ctx, peer, transport.KindConnectedKeypers, nil); err == nil && len(response)%identitySize == 0 {
				responses[index] = response
			}
		})
	}
	calls.Wait()
	routes := keyperRoutes{}
	for index, response := range responses {
		for identity := range slices.Chunk(response, identitySize) {
			routes[network.Identity(identity)] = append(routes[network.Identity(identity)], peers[index])
		}
	}
	return routes
}
