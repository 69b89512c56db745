package replicaadmin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// claimTimeout is how long a paused keyper can delay a founding, and the interval between attempts.
const claimTimeout = 2 * time.Second

// foundingGuard is a replica's side of package founding.
type foundingGuard struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	group    *replication.Group
	wake     chan struct{}
	// requestedID is the Raft ID that is ready to found the group, and grantedID the one that may.
	requestedID, grantedID atomic.Uint64
	// wasFounded is set once too many keypers name a founder for any claim to succeed.
	wasFounded atomic.Bool
	// informed holds the keypers that have recorded the group since they last connected.
	informed sync.Map
}

func newFoundingGuard(runtime *node.Runtime, follower *registrysync.Follower, group *replication.Group) *foundingGuard {
	guard := &foundingGuard{runtime: runtime, follower: follower, group: group, wake: make(chan struct{}, 1)}
	group.SetFoundingGuard(guard.mayFound)
	runtime.Mesh.HandleConnect(func(peer network.Identity) {
		guard.informed.Delete(peer)
		wakeup.Signal(guard.wake)
	})
	runtime.Go("founding guard", guard.run)
	return guard
}

func (g *foundingGuard) mayFound(raftID uint64) bool {
	if g.requestedID.Swap(raftID) != raftID {
		wakeup.Signal(g.wake)
	}
	return g.grantedID.Load() == raftID
}

func (g *foundingGuard) run(ctx context.Context) error {
	for wakeup.Wait(ctx, g.wake, claimTimeout) {
		callContext, cancel := context.WithTimeout(ctx, claimTimeout)
		if g.group.GetStatus().AppliedIndex > 0 {
			g.announceGroup(callContext)
		} else {
			g.sendClaim(callContext)
		}
		cancel()
	}
	return nil
}

func (g *foundingGuard) listConnectedKeypers(roster *network.Roster) (keypers []network.Identity) {
	for _, member := range roster.Keypers {
		if g.runtime.Mesh.IsConnected(member.Identity) {
			keypers = append(keypers, member.Identity)
		}
	}
	return keypers
}

func (g *foundingGuard) sendClaim(ctx context.Context) {
	roster := g.follower.GetChain().GetLatestRoster()
	keypers, claim := g.listConnectedKeypers(roster), founding.Claim(g.requestedID.Load())
	if len(keypers) < roster.Threshold {
		// A claim that cannot succeed would only bar another founder.
		claim = founding.NoClaim
	}
	equalCount, otherCount := founding.SendClaim(ctx, g.runtime.Mesh, g.runtime.Role, keypers, claim)
	if equalCount >= roster.Threshold {
		g.grantedID.Store(uint64(claim))
	}
	if otherCount > len(roster.Keypers)-roster.Threshold {
		g.wasFounded.Store(true)
	}
}

func (g *foundingGuard) announceGroup(ctx context.Context) {
	var keypers []network.Identity
	for _, keyper := range g.listConnectedKeypers(g.follower.GetChain().GetLatestRoster()) {
		// The mark precedes the call, so that a reconnection during the call removes it.
		if _, isInformed := g.informed.LoadOrStore(keyper, true); !isInformed {
			keypers = append(keypers, keyper)
		}
	}
	if !founding.AnnounceGroup(ctx, g.runtime.Mesh, g.runtime.Role, keypers) {
		for _, keyper := range keypers {
			g.informed.Delete(keyper)
		}
	}
}
