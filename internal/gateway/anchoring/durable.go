package anchoring

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// An anchor is durable once a registry majority has synced all of it, or the gateways have committed it. Before that, a
// crash of every node and the loss of a minority's disks would leave the same state as a round that never had an anchor.

const (
	// durabilityTimeout is how long an anchor that is not durable can delay an answer, which then lacks it.
	durabilityTimeout = time.Second
	// commitPollInterval bounds the delay after a commit, which matters only if the registry is slower.
	commitPollInterval = 20 * time.Millisecond
)

// roundCollector is guarded by the service's mutex.
type roundCollector struct {
	*anchor.Collector
	roster *network.Roster
	// syncedSets holds the bid set whose anchor each node of roster has synced.
	syncedSets  map[network.Identity]proof.BidSet
	completedAt time.Time
}

// isReplicated requires a complete anchor.
func (c *roundCollector) isReplicated() bool {
	holderCount := 0
	for _, set := range c.syncedSets {
		if set == c.GetAnchor().BidSet {
			holderCount++
		}
	}
	return holderCount >= c.roster.GetRegistryMajority()
}

func (s *Service) handleAnchorSynced(from network.Identity, payload []byte) {
	set, err := anchor.ParseMessage[proof.BidSet](payload)
	if err == nil {
		err = s.updateCollector(set.Round, func(collector *roundCollector) error {
			if _, isMember := collector.roster.FindMember(network.RoleRegistry, from); isMember {
				collector.syncedSets[from] = set
				s.saved.Notify()
			}
			return nil
		})
	}
	if err != nil {
		s.runtime.Log.Debug("acknowledgement of an anchor refused", "peer", from, "error", err)
	}
}

// waitUntilDurable is findCollected for an anchor that a client will see. It returns nil
// if that is not durable within durabilityTimeout of its completion or of startedAt. If an earlier process
// may have served it, it is instead returned with an error, so that the caller neither serves nor denies it.
func (s *Service) waitUntilDurable(round network.Round, startedAt time.Time) (*proof.Anchor, error) {
	collected := s.waitCollected(round)
	// This precedes the reads of the log, so that no commit falls between them.
	mayBeServed := collected != nil && s.hasUnstoredLoaded(collected.BidSet)
	for collected != nil {
		saved, isReplicated, elapsed := s.saved.GetChannel(), false, time.Since(startedAt)
		s.mutex.Lock()
		if collector := s.collectors[round]; collector != nil && collector.GetAnchor() == collected {
			isReplicated, elapsed = collector.isReplicated(), max(elapsed, time.Since(collector.completedAt))
		}
		s.mutex.Unlock()
		if isReplicated || s.readLiveAnchor(round) != nil {
			return collected, nil
		} else if elapsed >= durabilityTimeout {
			break
		}
		wakeup.Wait(context.Background(), saved, commitPollInterval)
	}
	if mayBeServed {
		return collected, fmt.Errorf("the saved anchor of round %d is not committed yet", round)
	}
	return nil, nil
}

func (s *Service) hasUnstoredLoaded(set proof.BidSet) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.unstoredLoaded, func(item completedAnchor) bool { return item.BidSet == set })
}

// readLiveAnchor returns the anchor in the log, or nil if it has none or is unreadable.
func (s *Service) readLiveAnchor(round network.Round) *proof.Anchor {
	ctx, cancel := context.WithTimeout(context.Background(), liveRepairTimeout)
	defer cancel()
	if stored, err := s.log.ReadAnchorsContext(ctx, round, 1); err == nil {
		return stored[0]
	}
	return nil
}
