package anchoring

import (
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// collectionWindow is how far a round may be from the latest trigger for the registry's messages about it to count.
// It bounds the memory that a liar can use.
const collectionWindow = time.Minute

// roundCollector also counts the registry nodes that hold the anchor.
type roundCollector struct {
	*anchor.Collector
	roster *network.Roster
	// syncedSets holds the bid set whose anchor each node of roster has synced.
	syncedSets map[network.Identity]proof.BidSet
}

func newRoundCollector(signingID network.Hash, roster *network.Roster) *roundCollector {
	return &roundCollector{anchor.NewCollector(signingID, roster), roster, map[network.Identity]proof.BidSet{}}
}

func (c *roundCollector) addHolder(holder network.Identity, set proof.BidSet) {
	if _, isMember := c.roster.FindMember(network.RoleRegistry, holder); isMember {
		c.syncedSets[holder] = set
	}
}

// isDurable reports whether the round has a decision that a client may see.
func (c *roundCollector) isDurable() bool {
	decision, holderCount := c.GetDecision(), 0
	if decision.Anchor == nil {
		return decision.IsFinal()
	}
	for _, set := range c.syncedSets {
		if set == decision.Anchor.BidSet {
			holderCount++
		}
	}
	return holderCount >= c.roster.GetRegistryMajority()
}

type liveCollector struct {
	*roundCollector
	// completedAt is when the last signature of the anchor arrived, or zero.
	completedAt time.Time
}

// collectorTable turns the messages that the registry sends unasked into decisions. It is safe for concurrent use.
type collectorTable struct {
	replica
	decisions   *decisionCache
	anchorCount prometheus.Counter
	// A node sends a countersignature even while its disk hangs, but reports an anchor or a denial only after a sync.
	signers, holders nodeActivity

	mutex      sync.Mutex
	collectors map[network.Round]*liveCollector
}

func registerCollectors(gateway replica, decisions *decisionCache) *collectorTable {
	t := &collectorTable{replica: gateway, decisions: decisions, collectors: map[network.Round]*liveCollector{}}
	t.signers.lastCounts, t.holders.lastCounts = map[network.Identity]int{}, map[network.Identity]int{}
	t.anchorCount = promauto.With(t.runtime.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_gateway_anchors_total", Help: "Anchors that this gateway has assembled.",
	})
	handleMessages(t, transport.KindCountersignature, func(from network.Identity, signed anchor.Countersignature) error {
		t.recordActivity(&t.signers, from, signed.Offer.Round)
		return t.updateCollector(signed.Offer.Round, func(collector *roundCollector) error { return collector.AddCountersignature(from, signed) })
	})
	handleMessages(t, transport.KindAnchorSynced, func(from network.Identity, set proof.BidSet) error {
		t.recordActivity(&t.holders, from, set.Round)
		return t.updateCollector(set.Round, func(collector *roundCollector) error {
			collector.addHolder(from, set)
			return nil
		})
	})
	handleMessages(t, transport.KindDenial, func(from network.Identity, denial anchor.Denial) error {
		t.recordActivity(&t.holders, from, denial.Round)
		return t.updateCollector(denial.Round, func(collector *roundCollector) error { return collector.AddDenial(from, denial) })
	})
	return t
}

func (t *collectorTable) recordActivity(activity *nodeActivity, sender network.Identity, key network.Round) {
	activity.recordMessage(sender, min(setkey.GetRound(key), t.getTriggeredRound()+1))
}

func handleMessages[T anchor.Message](t *collectorTable, kind transport.Kind, handle func(from network.Identity, message T) error) {
	t.runtime.Mesh.Handle(kind, func(from network.Identity, payload []byte) {
		message, err := anchor.ParseMessage[T](payload)
		if err == nil {
			err = handle(from, message)
		}
		if err != nil {
			t.runtime.Log.Debug("message about an anchor refused", "peer", from, "kind", kind, "error", err)
		}
	})
}

// updateCollector calls update with the mutex held, unless the set is outside collectionWindow or has a durable anchor.
func (t *collectorTable) updateCollector(key network.Round, update func(*roundCollector) error) error {
	round := setkey.GetRound(key)
	isTooFarAhead := anchor.GetFirstRoundWithin(t.runtime.Chain.Genesis, collectionWindow, round) > t.getTriggeredRound()+1
	if isTooFarAhead || round < t.getFirstRoundWithin(collectionWindow) {
		return nil
	}
	signingID, signingErr := t.auctions.FindSigningID(key)
	entry, err := t.follower.GetEntry(round)
	if err := errors.Join(signingErr, err); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	collector := t.collectors[key]
	if collector == nil {
		collector = &liveCollector{roundCollector: newRoundCollector(signingID, entry.Epoch.Roster)}
		t.collectors[key] = collector
	} else if collector.GetAnchor() != nil && collector.isDurable() {
		return nil
	}
	err = update(collector.roundCollector)
	if collector.completedAt.IsZero() && collector.GetAnchor() != nil {
		collector.completedAt = time.Now()
		t.anchorCount.Inc()
	}
	if collector.isDurable() {
		t.decisions.add(key, collector.GetDecision(), true)
	}
	return err
}

// getCompletionTime returns when this gateway had all signatures of the round's anchor, or zero.
func (t *collectorTable) getCompletionTime(round network.Round) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if collector := t.collectors[round]; collector != nil {
		return collector.completedAt
	}
	return time.Time{}
}

// sweepRounds removes the collectors outside collectionWindow. It returns the rounds
// whose anchor no registry majority has acknowledged within maxTransitTime.
func (t *collectorTable) sweepRounds() roundset.Set {
	first := t.getFirstRoundWithin(collectionWindow)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var unacknowledged []network.Round
	for round, collector := range t.collectors {
		if setkey.GetRound(round) < first {
			delete(t.collectors, round)
		} else if collector.GetAnchor() != nil && time.Since(collector.completedAt) > maxTransitTime && !collector.isDurable() {
			unacknowledged = append(unacknowledged, round)
		}
	}
	return roundset.CollectRounds(unacknowledged)
}
