package client

import (
	"context"
	"errors"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A prepared round has paid most of the fixed cost of a shared check, so a worker is cheaper above maxPreparedLocalKeys.
const maxPreparedLocalKeys = bid.BatchSize

// errSuspended ends an opening that has left a preparedRound in its throttle.
var errSuspended = errors.New("the opening is suspended until its turn")

// preparedRound is what OpenRounds keeps of a closed round during an outage, in place of its opening.
//
// It is only a cache. The next opening watches the round and compares the hashes of its bids with the signed set like any other.
// It takes bids only if that set is still the same, and keys only for the same encapsulations.
type preparedRound struct {
	set proof.BidSet
	// bids is nil if they did not fit the memory budget. Whoever owns the round calls freeBids.
	bids *keptBids
	keys *keypool.Preparation
}

// freeBids accepts a nil receiver.
func (r *preparedRound) freeBids() {
	if r != nil && r.bids != nil {
		r.bids.data.Free()
		r.bids = nil
	}
}

// canSuspend reports whether the opening has fetched all bids, and has never been allowed to do more.
func (o *opening) canSuspend() bool {
	return o.throttle.allowance.Load().maySuspend && !o.throttle.isTurnNear() && o.hasAllBids() && o.roundKey.Get() == nil
}

// suspend does the work that needs no round key, and returns errSuspended. All tasks of the opening must have ended.
func (o *opening) suspend(ctx context.Context) error {
	if err := o.compareBidSet(o.table.buildTree()); err != nil {
		return err
	}
	prepare := func(ctx context.Context, priority keypool.Priority, encapsulations []byte) (*keypool.Preparation, error) {
		return o.exchange.keyPool.PrepareVerifier(ctx, priority, encapsulations, o.table.takeCoordinates(len(o.table.keySources)))
	}
	if len(o.table.keySources) <= maxPreparedLocalKeys {
		prepare = o.exchange.keyPool.PrepareLocalRound
	}
	// The present time puts this work behind that of every round which has a key.
	priority := keypool.NewPriority(o.target.Round, false, maxPartKeys, time.Now())
	keys, err := prepare(ctx, priority, o.table.encodeEncapsulations(o.table.keySources))
	if err != nil {
		return err
	}
	o.throttle.prepared = &preparedRound{set: o.bidSet.BidSet, bids: newKeptBids(o.fetcher.ranges), keys: keys}
	return errSuspended
}

// resumeBids takes the kept sealed bids of a prepared round, and reports whether the fetcher may request any others.
func (o *opening) resumeBids() bool {
	if o.prepared == nil || o.prepared.bids == nil {
		return true
	}
	if o.bidSet == nil {
		return false
	}
	if o.prepared.set == o.bidSet.BidSet {
		o.prepared.bids.readRanges(&o.target, func(kept bidRange) { o.fetcher.addRange(len(o.table.bids), kept) })
		o.fetcher.requestedCount = uint64(len(o.table.bids))
	}
	o.prepared.freeBids()
	return true
}

// hasPreparedBids reports whether the table has the bids that the suspended opening has compared with the same set.
// Their order hash shows that at a small part of the cost of the tree.
func (o *opening) hasPreparedBids() bool {
	if o.preparedSet != o.bidSet.BidSet {
		return false
	}
	var order proof.OrderHasher
	order.AddHashes(o.table.hashes...)
	return order.Sum() == o.preparedSet.OrderHash
}

// resumeKeys gives the deriver the work of a prepared round, and reports whether the deriver may continue.
func (o *opening) resumeKeys(ctx context.Context) bool {
	if o.prepared == nil {
		return true
	}
	if !o.hasAllBids() {
		return false
	}
	d, count := o.deriver, len(o.table.keySources)
	d.verifier, d.local = o.exchange.keyPool.Resume(ctx, o.prepared.keys, o.target, o.table.encodeEncapsulations(o.table.keySources))
	if d.verifier != nil {
		d.localLimit, d.addedCount = 0, count
	} else if d.local != nil {
		d.localLimit = count
	}
	o.prepared = nil
	return true
}
