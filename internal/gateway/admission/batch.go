package admission

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// batchTimeout bounds a batch's waits for the registry and the other gateways.
	batchTimeout = 5 * time.Second
	// chunkSize bids are checked on one core.
	chunkSize = 4 * bid.BatchSize
)

// ForEachChunk calls process on consecutive chunks of items, in parallel if there are several.
func ForEachChunk[T any](items []T, process func(chunk []T)) {
	var others sync.WaitGroup
	defer others.Wait()
	for ; len(items) > chunkSize; items = items[chunkSize:] {
		chunk := items[:chunkSize]
		others.Go(func() { process(chunk) })
	}
	process(items)
}

func keepUndecided(outcomes []*Outcome) []*Outcome {
	return slices.DeleteFunc(outcomes, func(outcome *Outcome) bool { return outcome.Verdict != 0 })
}

// failUndecided fails the requests that still wait for one of outcomes, if err is set.
func failUndecided(outcomes []*Outcome, err error) {
	for _, outcome := range outcomes {
		if err != nil && outcome.Verdict == 0 {
			outcome.request.sequencer.recordVerdict(outcome, 0)
			outcome.request.fail(err)
		}
	}
}

// batch is the bids that share one probe.
type batch struct {
	*Admitter
	// lifetime is the context of Run.
	lifetime  context.Context
	startedAt time.Time
	// endPreparation reports that the batch no longer waits for its probe or for the window. It is idempotent.
	endPreparation func()
	// probed is closed once dueRound or probeErr is set.
	probed   chan struct{}
	dueRound network.Round
	probeErr error
	tasks    sync.WaitGroup
}

// processBatch decides every one of outcomes or fails its request. It reports the CPU time of the checks to onChecked.
func (a *Admitter) processBatch(ctx context.Context, outcomes []*Outcome, onChecked func(time.Duration), onPrepared func()) {
	b := &batch{Admitter: a, lifetime: ctx, startedAt: time.Now(), endPreparation: sync.OnceFunc(onPrepared), probed: make(chan struct{})}
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	// The probe's round trip overlaps the checks.
	go func() {
		defer close(b.probed)
		start := time.Now()
		dueRound, err := a.Schedule.Probe(ctx)
		if err != nil {
			b.probeErr = fmt.Errorf("probe the registry for the cutoff: %w", err)
			return
		}
		b.dueRound = dueRound
		a.probeDuration.Store(int64(time.Since(start)))
	}()
	var checkTime atomic.Int64
	ForEachChunk(outcomes, func(chunk []*Outcome) {
		start := time.Now()
		a.checkBids(chunk)
		checkTime.Add(int64(time.Since(start)))
	})
	onChecked(time.Duration(checkTime.Load()))
	b.admitBids(ctx, b.selectUnsuspended(ctx, keepUndecided(outcomes)), false)
	b.endPreparation()
	b.tasks.Wait()
	cancel()
	<-b.probed
}

// checkBids refuses the bids whose signature or point is invalid.
func (a *Admitter) checkBids(outcomes []*Outcome) {
	bids := make([]*bid.Sealed, len(outcomes))
	for i, outcome := range outcomes {
		bids[i] = outcome.Sealed
	}
	signatureErrors := bid.VerifyMixedSignatures(bids, func(i int) network.Hash { return outcomes[i].GetSigningID(a.Chain.MarketID) })
	points, hasValidPoint := a.points.decodePoints(bids)
	for i, outcome := range outcomes {
		outcome.Hash, outcome.Point = outcome.Sealed.ComputeHash(), points[i]
		outcome.isVerified = signatureErrors[i] == nil
		if err := signatureErrors[i]; err != nil {
			outcome.decide(bidlog.VerdictBadSignature, err.Error())
		} else if !hasValidPoint[i] {
			outcome.decide(bidlog.VerdictMalformed, "U is not the canonical encoding of a non-identity point of G1")
		}
	}
}

// admitBids takes checked bids. Unless isCurrent is set, a trader or round that this replica does not know
// sends a bid through it again, after a catch-up that the other bids do not wait for.
func (b *batch) admitBids(ctx context.Context, outcomes []*Outcome, isCurrent bool) {
	if !isCurrent {
		var unknown []*Outcome
		enrolments := enrolmentCache{}
		_, lastScheduled := b.Schedule.GetScheduledRange()
		outcomes = slices.DeleteFunc(outcomes, func(outcome *Outcome) bool {
			isUnknown := outcome.isBeyondSchedule(lastScheduled) || !enrolments.isEnrolled(b.Log, outcome.Sealed.Trader)
			if isUnknown {
				unknown = append(unknown, outcome)
			}
			return isUnknown
		})
		b.startTask(unknown, func() error {
			err := b.catchUp(ctx, unknown, lastScheduled)
			if err == nil {
				b.admitBids(ctx, slices.Clone(unknown), true)
			}
			return err
		})
	}
	var err error
	if isCurrent {
		enrolments := enrolmentCache{}
		for _, outcome := range outcomes {
			outcome.isEnrolled = enrolments.isEnrolled(b.Log, outcome.Sealed.Trader)
		}
		err = b.applyStatuses(outcomes)
	} else {
		outcomes, err = b.applyStaleStatuses(ctx, outcomes)
	}
	if err == nil {
		err = b.checkSchedule(ctx, outcomes)
	}
	if outcomes = keepUndecided(outcomes); err != nil {
		failUndecided(outcomes, err)
		return
	}
	if b.IsRetiring != nil && b.IsRetiring() {
		for _, outcome := range outcomes {
			outcome.Explanation = "market " + b.Chain.GetMarketName() + " admits no new bids"
		}
		b.refuseUnlessStored(ctx, outcomes, bidlog.VerdictMarketRetiring)
		return
	}

	outcomes, space := b.selectWithRoom(ctx, b.selectNotOvertaken(ctx, outcomes)), b.GetSpace()
	reserved, limited, excess := b.limiter.reserveBudgets(outcomes, space.BytesPerSecond/float64(b.DefaultBidsPerSecond), time.Now())
	b.refuseUnlessStored(ctx, b.selectWithoutSurplusCopies(ctx, limited), bidlog.VerdictRateLimited)
	b.refuseUnlessStored(ctx, excess, bidlog.VerdictRoundShareUsed)
	b.sequencer.resetOutdatedNumbers(b.Log.GetLoadCount())
	ready, handOver := b.sequencer.selectReady(b.selectWithSpace(ctx, b.selectOutsideLostSets(ctx, b.selectTimely(ctx, reserved)), space))
	b.storeBids(ctx, ready, handOver)
}

// selectWithSpace refuses the bids that the disks have no space for, and returns the others.
func (b *batch) selectWithSpace(ctx context.Context, outcomes []*Outcome, space Space) []*Outcome {
	var refused []*Outcome
	outcomes = slices.DeleteFunc(outcomes, func(outcome *Outcome) bool {
		switch {
		case space.IsLow:
			outcome.Explanation = "the gateways' disks are nearly full; no new bid is stored until space is added or bids expire"
		case outcome.Auction != nil && space.HasFewFiles:
			outcome.Explanation = "the gateways' disks have too few free inodes or blocks for the bids of auctions"
		case outcome.Auction == nil && space.LastRound > 0 && outcome.Sealed.Round > space.LastRound:
			outcome.Explanation = fmt.Sprintf("the gateways' disks have no space yet for rounds after %d", space.LastRound)
		default:
			return false
		}
		refused = append(refused, outcome)
		return true
	})
	if len(refused) > 0 {
		b.settleBudgets(refused, nil)
		b.refuseUnlessStored(ctx, refused, bidlog.VerdictLowOnSpace)
	}
	return outcomes
}

// startTask runs decide, which takes over outcomes, beside the rest of the batch.
func (b *batch) startTask(outcomes []*Outcome, decide func() error) {
	if len(outcomes) > 0 {
		b.tasks.Go(func() { failUndecided(outcomes, decide()) })
	}
}

func (b *batch) catchUp(ctx context.Context, outcomes []*Outcome, lastScheduled network.Round) error {
	if slices.ContainsFunc(outcomes, func(outcome *Outcome) bool { return outcome.isBeyondSchedule(lastScheduled) }) {
		if err := b.Schedule.SyncSchedule(ctx); err != nil {
			return fmt.Errorf("catch up with the schedule: %w", err)
		}
	}
	return b.Log.WaitCurrent(ctx)
}

func getSubmissions(outcomes []*Outcome) []*bidlog.Submission {
	submissions := make([]*bidlog.Submission, len(outcomes))
	for i, outcome := range outcomes {
		submissions[i] = &outcome.Submission
	}
	return submissions
}

// applyStatuses decides the bids that this replica's state decides.
func (b *batch) applyStatuses(outcomes []*Outcome) error {
	statuses, err := b.readStatuses(outcomes)
	for i, status := range statuses {
		b.applyStatus(outcomes[i], status)
	}
	return err
}

// applyStaleStatuses is applyStatuses before a catch-up. It takes over the bids of closed rounds,
// whose IDs may be in use in entries that this replica lacks, and returns the others.
func (b *batch) applyStaleStatuses(ctx context.Context, outcomes []*Outcome) (others []*Outcome, err error) {
	statuses, err := b.readStatuses(outcomes)
	if err != nil {
		return outcomes, err
	}
	var late []*Outcome
	others = outcomes[:0]
	for i, status := range statuses {
		if outcome := outcomes[i]; status.Verdict == bidlog.VerdictTooLate || status.Verdict == bidlog.VerdictExpired {
			late = append(late, outcome)
		} else {
			b.applyStatus(outcome, status)
			others = append(others, outcome)
		}
	}
	b.refuseAfterClose(ctx, late)
	return others, nil
}

func (b *batch) readStatuses(outcomes []*Outcome) ([]bidlog.AdmissionStatus, error) {
	if len(outcomes) == 0 {
		return nil, nil
	}
	return b.Log.ReadAdmissionStatuses(getSubmissions(outcomes))
}

func (b *batch) applyStatus(outcome *Outcome, status bidlog.AdmissionStatus) {
	if status.Verdict == bidlog.VerdictAdmissible {
		outcome.bidsPerSecond = cmp.Or(status.BidsPerSecond, b.DefaultBidsPerSecond)
	} else {
		outcome.decideByLog(status.Verdict)
	}
}

// checkSchedule refuses the undecided bids whose (round, epoch) is not in the schedule.
func (b *batch) checkSchedule(ctx context.Context, outcomes []*Outcome) error {
	first, last := b.Schedule.GetScheduledRange()
	for _, outcome := range outcomes {
		sealed := outcome.Sealed
		if outcome.Verdict != 0 || outcome.Auction != nil {
			continue
		}
		if sealed.Round < first || sealed.Round > last {
			b.refuseUnscheduled(outcome)
			continue
		}
		entry, err := b.Schedule.FetchEntry(ctx, sealed.Round)
		if err != nil {
			return err
		}
		if epoch := entry.Assignment.Epoch; sealed.Epoch != epoch {
			outcome.decide(bidlog.VerdictWrongEpoch,
				fmt.Sprintf("round %d belongs to epoch %d, but the bid is sealed to epoch %d", sealed.Round, epoch, sealed.Epoch))
		}
	}
	return nil
}

// refuseUnlessStored gives verdict to those of outcomes that no other gateway has stored.
func (b *batch) refuseUnlessStored(ctx context.Context, outcomes []*Outcome, verdict bidlog.Verdict) {
	b.startTask(outcomes, func() error {
		if err := b.Log.WaitCurrent(ctx); err != nil {
			return err
		}
		statuses, err := b.readStatuses(outcomes)
		dependsOnRate := verdict == bidlog.VerdictRateLimited || verdict == bidlog.VerdictRoundShareUsed
		for i, status := range statuses {
			outcome, appliedRate := outcomes[i], outcomes[i].bidsPerSecond
			switch b.applyStatus(outcome, status); {
			case status.Verdict != bidlog.VerdictAdmissible:
			case dependsOnRate && outcome.bidsPerSecond > appliedRate:
				// Admitting the bid now could put it behind later bids of its request, so the caller repeats that.
				outcome.request.fail(fmt.Errorf("%w: it had yet to learn the new rate of trader %s", errLagging, outcome.Sealed.Trader))
			default:
				outcome.decide(verdict, outcome.Explanation)
			}
		}
		return err
	})
}

// reserveRounds follows the checks, so that only an enrolled trader's bid reserves a round. It overlaps the probe.
func (b *batch) reserveRounds(ctx context.Context, outcomes []*Outcome) error {
	if b.ReserveRounds == nil {
		return nil
	}
	rounds := make([]network.Round, len(outcomes))
	for i, outcome := range outcomes {
		rounds[i] = outcome.GetSetKey()
	}
	if err := b.ReserveRounds(ctx, slices.Compact(rounds)); err != nil {
		return fmt.Errorf("reserve the bids' rounds at the registry: %w", err)
	}
	return nil
}

// selectTimely waits for the probe and returns the bids that made the cutoff. It takes over the others.
func (b *batch) selectTimely(ctx context.Context, outcomes []*Outcome) (timely []*Outcome) {
	if len(outcomes) == 0 {
		return nil
	}
	reserveErr := b.reserveRounds(ctx, outcomes)
	<-b.probed
	if err := cmp.Or(b.probeErr, reserveErr); err != nil {
		b.queue.isStalled.Store(true) // This precedes the failure, so that the caller's retry sees it.
		b.settleBudgets(outcomes, nil)
		failUndecided(outcomes, err)
		return nil
	}
	b.preparationDuration.Store(int64(time.Since(b.startedAt)))
	return b.refuseLate(ctx, outcomes, max(b.dueRound, b.GetTiming().CutoffRound))
}
