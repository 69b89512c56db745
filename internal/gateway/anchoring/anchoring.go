// Package anchoring gets each closed round decided: anchored by the registry's countersignatures, or unanchored by its denials.
//
// The gateway offers each bid set (offers.go) and collects what the registry sends back (collectors.go). It fetches what
// did not arrive (resolver.go, fetch.go), and keeps each decision in memory (decisions.go) until the bid log has it (committer.go).
//
// The closing rounds of auctions take the same path, under their keys of package setkey (auctions.go).
//
// Invariants:
//   - Only a committed close is offered.
//   - A round is undecided unless verified signatures of the registry decide it. No timeout, and no lack of a record, does.
//   - An anchor is returned or stored only if it is for this gateway's own bid set.
//   - An anchor is returned only once a registry majority has synced it, or it is committed. Before that, a crash of
//     every node and the loss of a minority's disks would leave the same state as a round that never had one.
//   - The opening of a round waits for this package only while a complete anchor is being synced, or the log is read.
package anchoring

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/cutoff"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// maxTransitTime is how long an answer waits for signatures that may be on their way. It then says "undecided".
	maxTransitTime = 250 * time.Millisecond
	// commitPollInterval bounds the delay of such an answer after another gateway's commit.
	commitPollInterval = 20 * time.Millisecond
	// liveDuration is how long after its trigger the latest round is served as undecided if the archive is unreadable.
	liveDuration = time.Second
	// liveRepairTimeout bounds how long such a round, or a background task, waits for the archive's repair.
	liveRepairTimeout = 10 * time.Millisecond
)

// replica is the gateway as the parts of this package use it.
type replica struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	log      *bidlog.Log
	trees    *bidtree.Cache
	group    *replication.Group
	auctions *auctions.Catalog
	clock    *cutoff.Clock
}

func (r replica) getTriggeredRound() network.Round {
	latest, _ := r.follower.GetTrigger()
	return latest.GetRound()
}

// getFirstRoundWithin returns the first round that was triggered at most duration ago.
func (r replica) getFirstRoundWithin(duration time.Duration) network.Round {
	return anchor.GetFirstRoundWithin(r.runtime.Chain.Genesis, duration, r.getTriggeredRound())
}

// readWithoutRepair returns the decisions in the log, or fails soon if its archive is damaged.
func (r replica) readWithoutRepair(first network.Round, count int) ([]anchor.Decision, error) {
	ctx, cancel := context.WithTimeout(context.Background(), liveRepairTimeout)
	defer cancel()
	return r.log.ReadDecisions(ctx, first, count)
}

// Service is safe for concurrent use.
type Service struct {
	replica
	witness    *witness.Client
	pending    pendingOffers
	decisions  *decisionCache
	collectors *collectorTable
	resolver   *resolver
	committer  *committer
}

// New registers the service's handlers, tasks and metrics.
func New(
	runtime *node.Runtime, follower *registrysync.Follower, log *bidlog.Log, trees *bidtree.Cache, group *replication.Group, witness *witness.Client,
	catalog *auctions.Catalog, clock *cutoff.Clock,
) *Service {
	s := &Service{replica: replica{runtime, follower, log, trees, group, catalog, clock}, witness: witness, decisions: newDecisionCache()}
	promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "tuvalo_gateway_cutoff_margin_seconds", Help: "The exchange's cutoff margin."},
		func() float64 { return log.GetProgress().Cutoff.Margin.Seconds() })
	registerSaver(s.replica, s.decisions)
	s.collectors = registerCollectors(s.replica, s.decisions)
	s.resolver = registerResolver(s.replica, s.decisions, s.collectors)
	s.committer = registerCommitter(s.replica, s.decisions)
	runtime.Go("bid set offers", s.runOffers)
	runtime.Go("offers of auctions", s.runAuctionOffers)
	registerCoverageMonitor(s)
	return s
}

// FindDecision returns what is known about this gateway's bid set, for its opening. It waits for no
// countersignature: each was sent before the trigger time, so it normally arrives before the round key.
func (s *Service) FindDecision(ctx context.Context, set proof.BidSet) (anchor.Decision, error) {
	for {
		changed := s.decisions.changes.GetChannel()
		cached := s.decisions.find(set.Round)
		if cached.Anchor != nil && cached.Anchor.BidSet == set {
			return cached, nil
		}
		stored, err := s.readForOpening(ctx, set.Round)
		if err != nil || stored.IsFinal() {
			return stored, err
		} else if cached.Denials != nil {
			return cached, nil
		}
		timeout := time.Until(s.collectors.getCompletionTime(set.Round).Add(maxTransitTime))
		if timeout <= 0 || !wakeup.Wait(ctx, changed, min(timeout, commitPollInterval)) {
			s.resolver.requestRounds(roundset.New(set.Round, set.Round))
			return anchor.Decision{}, ctx.Err()
		}
	}
}

func (s *Service) readForOpening(ctx context.Context, round network.Round) (anchor.Decision, error) {
	if latest, receivedAt := s.follower.GetTrigger(); round == latest.GetRound() && time.Since(receivedAt) < liveDuration {
		if stored, err := s.readWithoutRepair(round, 1); err == nil {
			return stored[0], nil
		}
		return anchor.Decision{}, nil
	}
	stored, err := s.log.ReadDecisions(ctx, round, 1)
	return stored[0], err
}

// WaitDecisions returns what is known about count closed rounds from first on. If any is undecided, it
// asks the registry, and waits until maxTransitTime after the call or after the last round's trigger.
func (s *Service) WaitDecisions(ctx context.Context, first network.Round, count int) ([]anchor.Decision, error) {
	// A close precedes its trigger by the margin, unless the registry has stopped.
	deadline, pollInterval, isRequested := time.Now().Add(s.log.GetProgress().Cutoff.Margin+maxTransitTime), maxTransitTime/2, false
	for {
		changed := s.decisions.changes.GetChannel()
		decisions, undecided, err := s.listDecisions(ctx, first, count)
		if err != nil || len(undecided) == 0 {
			return decisions, err
		}
		lastDue, lastUndecided := max(s.getTriggeredRound(), s.log.GetProgress().OpenedThrough), setkey.GetRound(undecided.GetHighest())
		if !isRequested && lastDue >= lastUndecided {
			s.resolver.requestRounds(undecided)
			deadline = slices.MinFunc([]time.Time{deadline, time.Now().Add(maxTransitTime)}, time.Time.Compare)
			pollInterval, isRequested = commitPollInterval, true
		}
		// The signatures of a round that is no longer live arrive only in answer to the request.
		isLive := lastUndecided >= anchor.GetFirstRoundWithin(s.runtime.Chain.Genesis, liveDuration, lastDue)
		isAnswered := !isLive && !s.resolver.hasPendingRequest(undecided)
		if timeout := time.Until(deadline); timeout <= 0 || isAnswered {
			decisions, _, err = s.listDecisions(ctx, first, count)
			return decisions, err
		} else if !wakeup.Wait(ctx, changed, min(timeout, pollInterval)) {
			return nil, ctx.Err()
		}
	}
}

func (s *Service) listDecisions(ctx context.Context, first network.Round, count int) (_ []anchor.Decision, undecided roundset.Set, _ error) {
	decisions, err := s.log.ReadDecisions(ctx, first, count)
	for offset := 0; offset < count && err == nil; offset++ {
		if decisions[offset].IsFinal() {
			continue
		}
		round := first + network.Round(offset)
		cached := s.decisions.find(round)
		if cached.Anchor != nil {
			var set proof.BidSet
			if set, err = s.trees.WaitBidSet(ctx, round); set != cached.Anchor.BidSet {
				cached = anchor.Decision{}
			}
		}
		if decisions[offset] = cached; !cached.IsFinal() {
			undecided = undecided.Union(roundset.New(round, round))
		}
	}
	return decisions, undecided, err
}

// ImportAnchor stores a verified anchor that a client has kept. It fails with ErrOtherBids unless it is for this gateway's bid set.
func (s *Service) ImportAnchor(ctx context.Context, imported *proof.Anchor) error {
	if err := s.log.WaitClosed(ctx, imported.Round); err != nil {
		return err
	}
	isMissing, err := s.committer.checkDecision(ctx, imported.Round, anchor.Decision{Anchor: imported})
	if err != nil || !isMissing {
		return err
	}
	if !s.canStore(imported.Round) {
		return fmt.Errorf("the gateways have not activated format %d", bidlog.AuctionFormat)
	}
	if err := s.log.StoreAnchors(ctx, []proof.Anchor{*imported}); err != nil {
		return err
	}
	return s.log.WaitCurrent(ctx)
}
