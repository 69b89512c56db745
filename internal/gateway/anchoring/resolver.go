package anchoring

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// tickInterval is the shortest interval between two attempts for an undecided round. The longest is 64 s.
	tickInterval = 250 * time.Millisecond
	// pausePerRound is the pause for each round that an attempt leaves undecided. It limits the
	// retries of a long outage to 250 rounds a second, each with up to a majority of signatures to verify.
	pausePerRound = 4 * time.Millisecond
	// reportInterval is how often the leader tells the registry which rounds the market still needs.
	reportInterval = 10 * time.Second
	// maxRequestPause bounds that pause after a fetch that a client's call has caused, because the next caller waits for it.
	maxRequestPause = 50 * time.Millisecond
	// maxRequestedRoundCount bounds the rounds that wait for those fetches.
	maxRequestedRoundCount = 4 * anchor.MaxRequestRoundCount
)

// resolver asks the registry about each closed round that is undecided, until the log has its decision or its bids expire.
// Every gateway does so for the rounds since its start and for those that its clients ask about. The leader also reads
// the earlier rounds of its log, newest first.
type resolver struct {
	replica
	decisions  *decisionCache
	collectors *collectorTable
	requestDue chan struct{}

	// Only runRetries uses these. Each round of tracked is in retries, unless it is decided or expired.
	retries           retrySchedule
	tracked, salvaged roundset.Set
	// historyVersion is that of salvaged.
	historyVersion bidlog.HistoryVersion

	mutex sync.Mutex
	// requested holds the rounds that clients have asked about, until their fetch has ended.
	requested roundset.Set
	// firstObservedRound is the first round that cannot have been offered before this process and generation began, or 0.
	firstObservedRound network.Round
	generation         replication.Generation
}

func registerResolver(gateway replica, decisions *decisionCache, collectors *collectorTable) *resolver {
	r := &resolver{replica: gateway, decisions: decisions, collectors: collectors, requestDue: make(chan struct{}, 1), generation: gateway.group.GetGeneration()}
	connections := make(chan struct{}, 1)
	r.runtime.Mesh.HandleConnect(func(peer network.Identity) {
		if slices.Contains(r.follower.ListPeers(network.RoleRegistry), peer) {
			wakeup.Signal(connections)
		}
	})
	r.runtime.Go("anchor retries", func(ctx context.Context) error { return r.runRetries(ctx, connections) })
	r.runtime.Go("anchor requests", r.runRequests)
	return r
}

// ObserveOpenRounds must precede this gateway's proposal of a close, so that it can vouch for the rounds of that close; see anchor.Inquiry.
func (s *Service) ObserveOpenRounds() { s.resolver.observeOpenRounds() }

// observeOpenRounds returns the rounds that only a close which this process has seen can have closed.
func (r *resolver) observeOpenRounds() roundset.Set {
	triggered := r.getTriggeredRound()
	if !r.group.GetStatus().CaughtUp {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.firstObservedRound == 0 {
		r.firstObservedRound = r.log.GetProgress().ClosedThrough + 1
	}
	if generation := r.group.GetGeneration(); generation.Number != r.generation.Number {
		if triggered == 0 {
			return nil
		}
		// The lost generation may have closed and offered rounds that are open in this one.
		genesis := r.runtime.Chain.Genesis
		r.generation, r.firstObservedRound = generation, max(r.firstObservedRound, genesis.GetDueRound(genesis.GetTriggerTime(triggered+1).Add(anchor.Window))+1)
	}
	return roundset.New(r.firstObservedRound, triggered)
}

// requestRounds asks the registry about rounds soon, however old they are.
func (r *resolver) requestRounds(rounds roundset.Set) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requested = selectHighest(r.requested.Union(rounds), maxRequestedRoundCount)
	wakeup.Signal(r.requestDue)
}

func (r *resolver) hasPendingRequest(rounds roundset.Set) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.requested.Intersect(rounds)) > 0
}

func (r *resolver) runRequests(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.requestDue:
		}
		r.mutex.Lock()
		rounds := selectHighest(r.requested, anchor.MaxRequestRoundCount)
		r.mutex.Unlock()
		// No caller waits longer, and a silent registry node must not hold up the next request.
		fetchContext, cancel := context.WithTimeout(ctx, maxTransitTime)
		undecidedCount := r.fetchDecisions(fetchContext, slices.Collect(rounds.All()))
		cancel()
		r.mutex.Lock()
		if r.requested = r.requested.Subtract(rounds); len(r.requested) > 0 {
			wakeup.Signal(r.requestDue)
		}
		r.mutex.Unlock()
		r.decisions.changes.Notify()
		wakeup.Sleep(ctx, min(time.Duration(undecidedCount)*pausePerRound, maxRequestPause))
	}
}

func (r *resolver) fetchDecisions(ctx context.Context, rounds []network.Round) (undecidedCount int) {
	for round, collector := range r.fetchRecords(ctx, slices.DeleteFunc(rounds, r.decisions.isQueued), r.observeOpenRounds()) {
		if decision := collector.GetDecision(); decision.IsFinal() {
			r.decisions.add(round, decision, collector.isDurable())
		} else {
			undecidedCount++
		}
	}
	return undecidedCount
}

func (r *resolver) runRetries(ctx context.Context, connections <-chan struct{}) error {
	ticks, reports := time.Tick(tickInterval), time.Tick(reportInterval)
	for retryDue := make(chan struct{}, 1); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-connections:
			r.retries.resetIntervals()
		case <-ticks:
			r.retries.advanceTick()
			r.trackRounds()
		case <-reports:
			r.reportNeededRounds()
		case <-retryDue:
			r.retryRounds(ctx, r.retries.takeDue(anchor.MaxRequestRoundCount))
		}
		if len(r.retries.due) > 0 {
			wakeup.Signal(retryDue)
		}
	}
}

// getFirstRetainedRound returns the first round whose records the registry is asked to keep.
func (r *resolver) getFirstRetainedRound() network.Round {
	firstScheduled, _ := r.follower.GetScheduledRange()
	return max(firstScheduled, min(r.log.GetProgress().ExpiredThrough+1, r.getFirstRoundWithin(anchor.RecentDuration)))
}

// trackRounds gives retries the rounds that may be undecided.
func (r *resolver) trackRounds() {
	observed := r.observeOpenRounds()
	r.retries.addRounds(r.collectors.sweepRounds())
	status, first, last := r.group.GetStatus(), r.getFirstRetainedRound(), min(r.getTriggeredRound(), r.log.GetProgress().ClosedThrough)
	if _, lastScheduled := r.follower.GetScheduledRange(); !status.CaughtUp || min(last, lastScheduled) == 0 {
		return
	}
	// A new leader starts with the rounds that its predecessor may have left undecided, and then reads one request's worth per tick.
	lowest := last
	if len(r.tracked) > 0 {
		lowest = r.tracked[0].First
	}
	if len(observed) > 0 {
		// The denial of an outage's rounds needs the statements of a majority of the gateways.
		lowest = min(lowest, observed[0].First)
	}
	if status.IsLeader {
		lowest -= min(lowest, anchor.MaxRequestRoundCount)
	}
	if version := r.log.GetHistoryVersion(); version != r.historyVersion {
		r.salvaged, r.historyVersion = nil, version // A second salvage of a segment can lose further decisions.
	}
	tracked, salvaged := roundset.New(max(lowest, first), last), r.log.GetSalvagedRounds().Intersect(roundset.New(1, last))
	tracked = tracked.Union(r.auctions.ListSets(tracked))
	r.retries.addRounds(tracked.Subtract(r.tracked).Union(salvaged.Subtract(r.salvaged)))
	r.retries.removeRounds(setkey.AddAuctions(roundset.New(1, first-1)))
	r.tracked, r.salvaged = tracked, salvaged
}

func (r *resolver) retryRounds(ctx context.Context, rounds roundset.Set) {
	undecided, unreadable := r.listUndecidedRounds(rounds)
	r.retries.removeRounds(rounds.Subtract(unreadable).Subtract(roundset.CollectRounds(undecided)))
	wakeup.Sleep(ctx, time.Duration(r.fetchDecisions(ctx, undecided))*pausePerRound)
}

// reportNeededRounds lets the registry remove the records of all other rounds, once they are older than anchor.RecentDuration.
func (r *resolver) reportNeededRounds() {
	if len(r.tracked) == 0 || !r.group.IsLeader() {
		return
	}
	needed := roundset.New(r.getFirstRetainedRound(), roundset.MaxRound).Subtract(r.tracked).Union(r.retries.listRounds())
	needed = needed.Union(roundset.New(setkey.MaxRound, roundset.MaxRound)) // The registry keeps every set of an auction.
	for _, peer := range r.follower.ListPeers(network.RoleRegistry) {
		r.runtime.Mesh.Send(peer, transport.KindNeededRounds, anchor.EncodeRounds(needed))
	}
}
