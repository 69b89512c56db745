package registry

import (
	"context"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// copyTimeout is how long after the start of its replication a client's call waits for a countersignature. The SDKs give up after 1 s.
	copyTimeout       = 750 * time.Millisecond
	copyRetryInterval = 100 * time.Millisecond
	// maxReplicationDuration ends the retries of a countersignature. A client's call starts them again.
	maxReplicationDuration = time.Minute
	// maxCopyRetryCount bounds the messages of one retry to one node, because they share a lane with the ticks.
	maxCopyRetryCount = 128
)

// pendingCopy is a countersignature that no majority of roster has acknowledged.
type pendingCopy struct {
	marketID  network.Hash
	roster    *network.Roster
	startedAt time.Time
	holders   map[network.Identity]bool
}

// copyReplicator sends the node's countersignatures to the other registry nodes until a majority has synced them.
type copyReplicator struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	// handleSaved is called once this node or a majority has synced a countersignature, whichever is first. It must not block.
	handleSaved func(marketID network.Hash, signed anchor.Countersignature)
	changes     wakeup.Broadcast

	mutex   sync.Mutex
	pending map[anchor.Countersignature]pendingCopy
	// replicated holds each market's recent rounds whose countersignature a majority has acknowledged to this process.
	replicated map[network.Hash]roundset.Set
}

func newCopyReplicator(runtime *node.Runtime, follower *registrysync.Follower, handleSaved func(network.Hash, anchor.Countersignature)) *copyReplicator {
	r := &copyReplicator{runtime: runtime, follower: follower, handleSaved: handleSaved}
	r.pending, r.replicated = map[anchor.Countersignature]pendingCopy{}, map[network.Hash]roundset.Set{}
	runtime.Mesh.Handle(transport.KindCountersignatureSynced, func(from network.Identity, payload []byte) {
		if signed, err := anchor.ParseMessage[anchor.Countersignature](payload); err == nil {
			r.recordHolder(from, signed)
		}
	})
	runtime.Go("countersignature copy retries", r.runRetries)
	return r
}

// needsReplication reports whether signed is neither replicated nor on its way.
func (r *copyReplicator) needsReplication(marketID network.Hash, signed anchor.Countersignature) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, isPending := r.pending[signed]
	return !isPending && !r.replicated[marketID].Contains(signed.Offer.Round)
}

func (r *copyReplicator) startReplication(marketID network.Hash, roster *network.Roster, signed anchor.Countersignature) {
	r.mutex.Lock()
	r.pending[signed] = pendingCopy{marketID, roster, time.Now(), map[network.Identity]bool{}}
	r.mutex.Unlock()
	r.sendCopies(signed)
}

func (r *copyReplicator) sendCopies(signed anchor.Countersignature) {
	encoded := anchor.EncodeMessage(signed)
	for _, peer := range r.follower.ListPeers(network.RoleRegistry) {
		r.runtime.Mesh.Send(peer, transport.KindCountersignatureCopy, encoded)
	}
}

func (r *copyReplicator) recordHolder(holder network.Identity, signed anchor.Countersignature) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending, isPending := r.pending[signed]
	if !isPending {
		return
	}
	wasSaved, round := pending.holders[r.runtime.Self], signed.Offer.Round
	if _, isMember := pending.roster.FindMember(network.RoleRegistry, holder); isMember {
		pending.holders[holder] = true
	}
	isReplicated := len(pending.holders) >= pending.roster.GetRegistryMajority()
	if !wasSaved && (isReplicated || pending.holders[r.runtime.Self]) {
		r.handleSaved(pending.marketID, signed)
	}
	if isReplicated {
		expired := roundset.New(1, anchor.GetFirstRoundWithin(r.runtime.Chain.Genesis, anchor.RecentDuration, setkey.GetRound(round))-1)
		expired = setkey.AddAuctions(expired)
		r.replicated[pending.marketID] = r.replicated[pending.marketID].Subtract(expired).Union(roundset.New(round, round))
		delete(r.pending, signed)
		r.changes.Notify()
	}
}

func (r *copyReplicator) runRetries(ctx context.Context) error {
	for wakeup.Sleep(ctx, copyRetryInterval) {
		for _, signed := range r.listRetries() {
			r.sendCopies(signed)
		}
	}
	return nil
}

func (r *copyReplicator) listRetries() (due []anchor.Countersignature) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The random order of a map gives each countersignature its turn.
	for signed, pending := range r.pending {
		if age := time.Since(pending.startedAt); age > maxReplicationDuration {
			delete(r.pending, signed)
		} else if age >= copyRetryInterval && len(due) < maxCopyRetryCount {
			due = append(due, signed)
		}
	}
	return due
}

// waitUntilReplicated reports whether a client may see signed.
func (r *copyReplicator) waitUntilReplicated(ctx context.Context, marketID network.Hash, signed anchor.Countersignature) bool {
	for {
		changed := r.changes.GetChannel()
		r.mutex.Lock()
		isReplicated, startedAt := r.replicated[marketID].Contains(signed.Offer.Round), r.pending[signed].startedAt
		r.mutex.Unlock()
		if timeout := time.Until(startedAt.Add(copyTimeout)); isReplicated || timeout <= 0 || !wakeup.Wait(ctx, changed, timeout) {
			return isReplicated
		}
	}
}
