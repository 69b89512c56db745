package registry

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// copyTimeout is how long after its signing a client's call waits for a countersignature. The SDKs give up after 1 s.
	copyTimeout       = 750 * time.Millisecond
	copyRetryInterval = 100 * time.Millisecond
	// maxCopyRetryCount bounds the messages of one retry to one node, because they share a lane with the ticks.
	maxCopyRetryCount = 128
)

// pendingCopy is a countersignature that no majority has acknowledged.
type pendingCopy struct {
	addedAt time.Time
	holders map[network.Identity]bool
}

// copyReplicator sends the node's countersignatures to each copyStore until a majority has synced them.
type copyReplicator struct {
	runtime    *node.Runtime
	follower   *registrysync.Follower
	store      *copyStore
	replicated wakeup.Broadcast
	// markSaved is called, without the mutex, once a majority has synced a copy. A call may be repeated.
	markSaved func(anchor.Countersignature)

	mutex   sync.Mutex
	pending map[anchor.Countersignature]pendingCopy
	// latest holds the node's last countersignature with each key, because the stores refuse the earlier ones.
	latest map[copyKey]anchor.Countersignature
}

func newCopyReplicator(runtime *node.Runtime, follower *registrysync.Follower, markSaved func(anchor.Countersignature)) *copyReplicator {
	r := &copyReplicator{runtime: runtime, follower: follower, markSaved: markSaved}
	r.pending, r.latest = map[anchor.Countersignature]pendingCopy{}, map[copyKey]anchor.Countersignature{}
	r.store = newCopyStore(runtime, follower, func(copied anchor.Copy) {
		if copied.Signer == runtime.Self {
			r.recordHolder(runtime.Self, copied.Countersignature)
		} else {
			runtime.Mesh.Send(copied.Signer, transport.KindCountersignatureSynced, anchor.EncodeMessage(copied.Countersignature))
		}
	})
	runtime.Mesh.Handle(transport.KindCountersignatureCopy, func(from network.Identity, payload []byte) {
		if signed, err := anchor.ParseMessage[anchor.Countersignature](payload); err == nil {
			r.store.addCopy(anchor.Copy{Signer: from, Countersignature: signed})
		}
	})
	runtime.Mesh.Handle(transport.KindCountersignatureSynced, func(from network.Identity, payload []byte) {
		if signed, err := anchor.ParseMessage[anchor.Countersignature](payload); err == nil {
			r.recordHolder(from, signed)
		}
	})
	runtime.Go("countersignature copy retries", r.runRetries)
	return r
}

// addPending must precede any call that can find signed.
func (r *copyReplicator) addPending(signed anchor.Countersignature) {
	key, isMarketKnown := r.store.findKey(anchor.Copy{Countersignature: signed})
	if !isMarketKnown {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The gateways have offered this round, so they have committed any anchor that they had of the one that it displaces.
	delete(r.pending, r.latest[key])
	r.latest[key], r.pending[signed] = signed, pendingCopy{time.Now(), map[network.Identity]bool{}}
}

func (r *copyReplicator) sendCopies(signed anchor.Countersignature) {
	encoded := anchor.EncodeMessage(signed)
	for _, peer := range r.follower.ListPeers(network.RoleRegistry) {
		r.runtime.Mesh.Send(peer, transport.KindCountersignatureCopy, encoded)
	}
	r.store.addCopy(anchor.Copy{Signer: r.runtime.Self, Countersignature: signed})
}

func (r *copyReplicator) recordHolder(holder network.Identity, signed anchor.Countersignature) {
	if r.addHolder(holder, signed) {
		r.markSaved(signed) // It must precede the return of waitUntilReplicated.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.pending, signed)
		r.replicated.Notify()
	}
}

// addHolder reports whether the holders of signed are a majority.
func (r *copyReplicator) addHolder(holder network.Identity, signed anchor.Countersignature) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending, isPending := r.pending[signed]
	if !isPending {
		return false
	}
	entry, err := r.follower.GetEntry(signed.Offer.Round)
	if err != nil {
		return false // The retry is acknowledged again.
	}
	if _, isMember := entry.Epoch.Roster.FindMember(network.RoleRegistry, holder); isMember {
		pending.holders[holder] = true
	}
	return len(pending.holders) >= entry.Epoch.Roster.GetRegistryMajority()
}

func (r *copyReplicator) runRetries(ctx context.Context) error {
	for wakeup.Sleep(ctx, copyRetryInterval) {
		r.mutex.Lock()
		// The random order of a map gives each countersignature its turn.
		due := slices.DeleteFunc(slices.Collect(maps.Keys(r.pending)), func(signed anchor.Countersignature) bool {
			return time.Since(r.pending[signed].addedAt) < copyRetryInterval
		})
		r.mutex.Unlock()
		for _, signed := range due[:min(len(due), maxCopyRetryCount)] {
			r.sendCopies(signed)
		}
	}
	return nil
}

// waitUntilReplicated reports whether a client may see signed.
func (r *copyReplicator) waitUntilReplicated(ctx context.Context, signed anchor.Countersignature) bool {
	for {
		replicated := r.replicated.GetChannel()
		r.mutex.Lock()
		pending, isPending := r.pending[signed]
		r.mutex.Unlock()
		if !isPending {
			return true
		}
		if timeout := copyTimeout - time.Since(pending.addedAt); timeout <= 0 || !wakeup.Wait(ctx, replicated, timeout) {
			return false
		}
	}
}
