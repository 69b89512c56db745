// Package anchoring gets the bid set of each closed round anchored. It offers the set to the
// registry, assembles the anchor from the countersignatures and stores it in the bid log.
//
// Invariants:
//   - Only a committed close is offered.
//   - An anchor is returned or stored only if it is verified and is for this gateway's own bid set.
//   - An anchor that the log lacks is assembled again while the registry has its signatures (restore.go).
//   - An anchor is returned only once a registry majority has synced it, or it is committed (durable.go).
//   - The opening of a round waits for this package only while an anchor is being synced or read.
package anchoring

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// keptRoundCount rounds have a collector. The anchors of older ones are in the log.
	keptRoundCount = 512
	// maxTransitTime is how long after a round's trigger time its countersignatures may still be on their way.
	maxTransitTime = 250 * time.Millisecond
	// liveDuration is how long after its trigger the latest round is served as unanchored if the archive is unreadable.
	liveDuration = time.Second
	// liveRepairTimeout bounds how long such a round waits for the archive's repair.
	liveRepairTimeout = 10 * time.Millisecond
)

// Service is safe for concurrent use.
type Service struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	log      *bidlog.Log
	trees    *bidtree.Cache
	group    *replication.Group
	witness  *witness.Client

	anchorCount, conflictCount prometheus.Counter
	completed                  wakeup.Broadcast
	pending                    pendingOffers

	// loaded holds the anchors that were saved before the start. It never changes.
	loaded  map[network.Round]*proof.Anchor
	saveDue chan struct{}
	saved   wakeup.Broadcast
	write   node.StallTimer

	mutex      sync.Mutex
	collectors map[network.Round]*roundCollector
	// unstored holds the anchors that are not known to be in the log, in the order of their completion.
	unstored []completedAnchor
	// unsaved holds the anchors whose write has not ended, and unstoredLoaded those of loaded that are not known to be in the log.
	unsaved, unstoredLoaded []completedAnchor
	// conflictingRounds have been counted in conflictCount.
	conflictingRounds roundset.Set
}

// New registers the service's handler, tasks and metrics.
func New(
	runtime *node.Runtime, follower *registrysync.Follower, log *bidlog.Log, trees *bidtree.Cache, group *replication.Group, witness *witness.Client,
) *Service {
	s := &Service{runtime: runtime, follower: follower, log: log, trees: trees, group: group, witness: witness}
	s.collectors = map[network.Round]*roundCollector{}
	factory := promauto.With(runtime.Metrics)
	s.anchorCount = factory.NewCounter(prometheus.CounterOpts{Name: "tuvalo_gateway_anchors_total", Help: "Anchors that this gateway has assembled."})
	s.conflictCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_gateway_conflicting_anchors_total", Help: "Anchors of a bid set that differs from this gateway's.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_gateway_cutoff_margin_seconds", Help: "The exchange's cutoff margin."},
		func() float64 { return log.GetProgress().Cutoff.Margin.Seconds() })
	registerSaver(s)
	runtime.Mesh.Handle(transport.KindCountersignature, s.handleCountersignature)
	runtime.Mesh.Handle(transport.KindAnchorSynced, s.handleAnchorSynced)
	runtime.Go("bid set offers", s.runOffers)
	runtime.Go("anchor commits", s.runCommitter)
	registerRestorer(s)
	registerCoverageMonitor(s)
	return s
}

func (s *Service) getTriggeredRound() network.Round {
	latest, _ := s.follower.GetTrigger()
	return latest.GetRound()
}

func (s *Service) handleCountersignature(from network.Identity, payload []byte) {
	signed, err := anchor.ParseMessage[anchor.Countersignature](payload)
	if err == nil {
		err = s.updateCollector(signed.Offer.Round, func(collector *roundCollector) error { return s.addCountersignature(collector, from, signed) })
	}
	if err != nil {
		s.runtime.Log.Debug("countersignature refused", "peer", from, "error", err)
	}
}

// updateCollector calls update with the mutex held, unless round is too far ahead.
func (s *Service) updateCollector(round network.Round, update func(*roundCollector) error) error {
	// Without this limit, a liar's far rounds would displace the collectors of the near ones.
	if round > s.getTriggeredRound()+keptRoundCount/2 {
		return nil
	}
	entry, err := s.follower.GetEntry(round)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	collector := s.collectors[round]
	if collector == nil {
		collector = &roundCollector{
			Collector: anchor.NewCollector(s.runtime.MarketID, entry.Epoch.Roster),
			roster:    entry.Epoch.Roster, syncedSets: map[network.Identity]proof.BidSet{},
		}
		if s.collectors[round] = collector; len(s.collectors) > keptRoundCount {
			delete(s.collectors, slices.Min(slices.Collect(maps.Keys(s.collectors))))
		}
	}
	return update(collector)
}

// addCountersignature requires the mutex.
func (s *Service) addCountersignature(collector *roundCollector, from network.Identity, signed anchor.Countersignature) error {
	if collector.GetAnchor() != nil {
		return nil
	}
	if err := collector.AddCountersignature(from, signed); err != nil || collector.GetAnchor() == nil {
		return err
	}
	s.anchorCount.Inc()
	collector.completedAt = time.Now()
	item := completedAnchor{collector.GetAnchor(), collector.completedAt}
	s.unstored = append(s.unstored[max(len(s.unstored)-keptRoundCount, 0):], item)
	s.unsaved = append(s.unsaved[max(len(s.unsaved)-keptRoundCount, 0):], item)
	wakeup.Signal(s.saveDue)
	s.completed.Notify()
	return nil
}

// findCollected returns the anchor in memory, which may be for another bid set than this gateway's.
func (s *Service) findCollected(round network.Round) *proof.Anchor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if collector := s.collectors[round]; collector != nil && collector.GetAnchor() != nil {
		return collector.GetAnchor()
	}
	return s.loaded[round]
}

// FindAnchor returns the anchor of this gateway's bid set, or nil if its round is unanchored. It waits for no
// countersignature: each was sent before the trigger time, so it normally arrives before the round key.
func (s *Service) FindAnchor(set proof.BidSet) (*proof.Anchor, error) {
	if collected, err := s.waitUntilDurable(set.Round, time.Now()); collected != nil && collected.BidSet == set {
		if err != nil {
			return nil, err
		}
		return collected, nil
	}
	if latest, receivedAt := s.follower.GetTrigger(); set.Round == latest.GetRound() && time.Since(receivedAt) < liveDuration {
		// A gateway that has missed a countersignature has the anchor only in the log.
		return s.readLiveAnchor(set.Round), nil
	}
	stored, err := s.log.ReadAnchors(set.Round, 1)
	if err != nil {
		return nil, err
	}
	return stored[0], nil
}

// ListAnchors returns the anchors of count closed rounds from first, with nil for an unanchored one.
func (s *Service) ListAnchors(ctx context.Context, first network.Round, count int) ([]*proof.Anchor, error) {
	anchors, err := s.log.ReadAnchors(first, count)
	for offset, startedAt := 0, time.Now(); offset < count && err == nil; offset++ {
		if anchors[offset] != nil {
			continue
		}
		if collected, waitErr := s.waitUntilDurable(first+network.Round(offset), startedAt); collected != nil {
			var set proof.BidSet
			if set, err = s.trees.WaitBidSet(ctx, collected.Round); set == collected.BidSet {
				if waitErr != nil {
					return nil, waitErr
				}
				anchors[offset] = collected
			}
		}
	}
	return anchors, err
}

// WaitAnchor returns the anchor of a closed round, or nil. It waits while the round can still get one.
func (s *Service) WaitAnchor(ctx context.Context, round network.Round) (*proof.Anchor, error) {
	if progress := s.log.GetProgress(); progress.Cutoff.Margin > 0 && round > progress.OpenedThrough {
		deadline := time.Now().Add(progress.Cutoff.Margin + maxTransitTime)
		for {
			// A long margin may be nearly over when the call arrives.
			if latest, receivedAt := s.follower.GetTrigger(); latest.GetRound() >= round && deadline.Sub(receivedAt) > maxTransitTime {
				deadline = receivedAt.Add(maxTransitTime)
			}
			completed, timeout := s.completed.GetChannel(), min(time.Until(deadline), maxTransitTime)
			if s.findCollected(round) != nil || timeout <= 0 || !wakeup.Wait(ctx, completed, timeout) {
				break
			}
		}
	}
	anchors, err := s.ListAnchors(ctx, round, 1)
	if err != nil {
		return nil, err
	}
	return anchors[0], ctx.Err()
}
