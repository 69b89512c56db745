package auctionlog

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// strictWireLevel is the first whose leaders draft no resumption against the terms.
	strictWireLevel = 6
	// upgradeSlack covers the lead of a record's round, and the error of the local clock.
	upgradeSlack = 10 * time.Second
)

// upgradeWatcher finds a keyper's auction.Voter.LastLenientRound. It is safe for concurrent use.
//
// The result never rises again, so a registry node cannot lift the rule by claiming an earlier wire level later.
type upgradeWatcher struct {
	log *Log
	// lastLenientRound is the maximum until every registry node has been connected with strictWireLevel at once.
	lastLenientRound atomic.Uint64
}

func newUpgradeWatcher(log *Log) *upgradeWatcher {
	w := &upgradeWatcher{log: log}
	w.lastLenientRound.Store(math.MaxUint64)
	log.host.Mesh.HandleConnect(func(network.Identity) { w.getLastLenientRound() })
	return w
}

func (w *upgradeWatcher) getLastLenientRound() network.Round {
	_, registries := w.log.listRegistries()
	if !slices.ContainsFunc(registries, func(registry network.Identity) bool { return w.log.host.Mesh.GetWireLevel(registry) < strictWireLevel }) {
		round := w.log.follower.GetChain().Genesis.GetDueRound(time.Now().Add(upgradeSlack))
		w.lastLenientRound.CompareAndSwap(math.MaxUint64, uint64(round))
	}
	return network.Round(w.lastLenientRound.Load())
}
