package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const normalFsyncDelay = 2 * time.Millisecond

// node is one process of any role, with its disk.
type node struct {
	*simulation
	networktest.Node
	role  network.Role
	index int
	// market is empty except for the gateways of the named market.
	market string
	// isSpare is set until a roster change brings the node in.
	isSpare bool
	// addedVersion is the roster version that brought a spare registry node in.
	addedVersion uint64
	// The healing sets isHealed, which ends the node's faults, or staysDown, or neither.
	isHealed, staysDown bool
	// byzantine is nil for an honest node.
	byzantine *byzantineFaults
	// mayHaveWrongClock is set for a minority of the registry nodes. No other role's protocol code takes a wall time.
	mayHaveWrongClock bool
	clockOffset       time.Duration
	// countersignsAnything is set for the same minority, and outlasts the healing.
	countersignsAnything bool

	disk, backup disk
	fsyncDelay   time.Duration
	// dkgStepDelay is the time that a slow keyper needs for a dealing or a review. It is not a fault.
	dkgStepDelay time.Duration

	isUp bool
	// generation counts the stops. An event of an earlier generation is dropped.
	generation             int
	startedAt, pausedUntil time.Time
	view                   *view
	tracker                *trigger.Tracker
	// undated holds the releases that wait to be served before they are dated and saved.
	undated roundset.Set
	// releaser is nil in registry nodes, registry in the others, and keys in all but keypers.
	releaser *releasetest.Node
	registry *registryNode
	keys     *epochKeys
}

// disk is what has been synced to a data directory.
type disk struct {
	view     *view
	releases roundset.Set
	// keyShares is also the releaser's Model.SavedKeyShares.
	keyShares    map[network.Round]bool
	secretShares map[network.Epoch]storedShare
	// replica is a registry node's state after appliedCount commands of the log.
	replica      memoryStore
	appliedCount int
	// settledVersion is a registry node's trigger.Ticker.GetSettledVersion.
	settledVersion uint64
}

func (d disk) clone() disk {
	clone := d
	clone.keyShares, clone.secretShares, clone.replica = map[network.Round]bool{}, map[network.Epoch]storedShare{}, memoryStore{}
	maps.Copy(clone.keyShares, d.keyShares)
	maps.Copy(clone.secretShares, d.secretShares)
	maps.Copy(clone.replica, d.replica)
	return clone
}

// restoreDisk replaces the data directory of a stopped node. The zero disk wipes it.
func (n *node) restoreDisk(source disk) {
	n.disk = source.clone()
	if n.releaser != nil {
		n.releaser.Disk, n.releaser.LoggedShares, n.releaser.Model.SavedKeyShares = n.disk.releases, nil, n.disk.keyShares
	}
}

// runAfter calls run after delay and any pause, unless the node has stopped by then.
func (n *node) runAfter(delay time.Duration, run func()) {
	if !n.isUp {
		return
	}
	generation := n.generation
	n.cluster.Schedule(delay, func() {
		if pause := n.pausedUntil.Sub(n.getNow()); n.generation == generation && pause > 0 {
			n.runAfter(pause, run)
		} else if n.generation == generation {
			run()
		}
	})
}

// runEvery calls run at each interval, from a random offset, until the node stops.
func (n *node) runEvery(interval time.Duration, run func()) {
	var repeat func()
	repeat = func() {
		run()
		n.runAfter(interval, repeat)
	}
	n.runAfter(n.sampleDuration(0, interval), repeat)
}

func (n *node) setPause(duration time.Duration) {
	n.pausedUntil = n.getNow().Add(duration)
	if n.releaser != nil {
		n.releaser.PausedUntil = n.pausedUntil
	}
}

func (n *node) isPaused() bool { return n.pausedUntil.After(n.getNow()) }

func (n *node) attachReleaser(releaser *releasetest.Node) {
	n.releaser = releaser
	releaser.Model.HasSecret = func(epoch network.Epoch) bool { return n.keys.hasSecretShare(epoch) }
	releaser.OnOutput = func(output *release.Output) {
		n.checker.checkOutput(n, output)
		n.saveRecords(output.Records)
	}
}

func (n *node) markSynced(rounds roundset.Set) {
	n.disk.releases = n.disk.releases.Union(rounds)
	n.checker.recordSyncedReleases(n)
}

// start starts a stopped node from its disk. The caller then calls updateConnections.
func (n *node) start() {
	n.resetConnections(n)
	n.isUp, n.isSpare, n.startedAt, n.view = true, false, n.getNow(), n.disk.view
	if n.view == nil {
		n.view = n.log.genesisView
	}
	n.setPause(0)
	n.tracker = trigger.NewTracker(n.view.chain)
	switch n.role {
	case network.RoleRegistry:
		n.registry = startRegistryNode(n)
		return
	case network.RoleKeyper:
		n.keys = startEpochKeys(n)
	case network.RoleGateway:
		n.startProbes()
		n.startOffers()
	}
	var backend release.Backend = &n.releaser.Model
	if n.plan.Cryptography == RealSignatures {
		backend = release.NewCurveBackend(threshold.NewRoundDomain(n.view.chain), n.keys)
	}
	first, last := n.view.getRange()
	n.releaser.StartMachine(backend, func(round network.Round) *network.ScheduleEntry { return n.view.getEntry(round) }, first, last)
	n.updateReleaser()
	if n.byzantine != nil {
		n.runEvery(300*time.Millisecond, n.sendForgeries)
	}
}

// losePower stops the node and keeps a random part of its unsynced writes.
func (n *node) losePower() {
	n.isUp, n.generation, n.undated = false, n.generation+1, nil
	if n.releaser == nil {
		return
	}
	n.releaser.Stop(false)
	for _, unsynced := range n.releaser.Disk.Subtract(n.disk.releases) {
		for round := unsynced.First; round <= unsynced.Last; round++ {
			if n.sampleBernoulli(0.3) {
				n.markSynced(roundset.New(round, round))
			} else {
				n.countEvent("unsynced release lost")
			}
		}
	}
	logged := n.releaser.LoggedShares
	n.releaser.Disk, n.releaser.LoggedShares = n.disk.releases, slices.Clip(logged[:len(logged)-n.random.IntN(len(logged)/4+1)])
}

func (n *node) handleConnection(peer *node, isConnected bool) {
	switch {
	case n.registry != nil && isConnected:
		n.runAfter(0, func() { n.registry.sendStateToPeer(peer) })
	case n.releaser == nil || peer.releaser == nil:
	case isConnected:
		n.releaser.After(0, func() { n.releaser.Machine.HandleConnect(peer.Member.Identity) })
	default:
		n.releaser.After(0, func() { n.releaser.Machine.HandleDisconnect(peer.Member.Identity) })
	}
}
