// Package admission decides which submitted bids enter the bid log.
//
// Invariants:
//   - A bid is proposed only after a probe, sent after the bid arrived, has shown
//     that its round was not due.
//   - A refusal is true. One that depends on what this replica lacks (an enrolment,
//     a schedule entry, an earlier copy of the bid) is given only after catching up,
//     and "too late" only after the round's close has been applied.
//   - If a verdict cannot be established, the whole call fails and the caller retries.
package admission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxInFlightBytes bounds the bids that wait for a verdict.
	maxInFlightBytes = 64 << 20
	// minBidWeight is what a small bid counts against maxInFlightBytes, so at most 32,768 bids wait.
	minBidWeight = 2 << 10
	// chunkSize bids are checked on one core.
	chunkSize = 2 * bid.BatchSize
)

// ErrOverloaded refuses a call without storing any of its bids.
var ErrOverloaded = errors.New("too many bids are waiting for a verdict; retry later or at another gateway")

// ErrLowOnSpace refuses new bids, so that the acknowledged ones can still be closed, opened and expired.
var ErrLowOnSpace = errors.New("the gateways' disks are nearly full; no new bid is stored until space is added or bids expire")

// Schedule is the part of registrysync.Follower that admission uses.
type Schedule interface {
	FetchEntry(context.Context, network.Round) (*network.ScheduleEntry, error)
	GetScheduledRange() (first, last network.Round)
	SyncSchedule(context.Context) error
	Probe(context.Context) (network.Round, error)
}

// Config holds an Admitter's dependencies.
type Config struct {
	Chain    *network.Chain
	Log      *bidlog.Log
	Schedule Schedule
	// IsLowOnSpace reports whether the bid log's disks are nearly full.
	IsLowOnSpace func() bool
	// DefaultBidsPerSecond limits a trader that was enrolled without a rate.
	DefaultBidsPerSecond uint32
}

// Admitter admits bids. It is safe for concurrent use.
type Admitter struct {
	Config
	inFlight *semaphore.Weighted
	limiter  *limiter
}

// New returns an Admitter.
func New(config Config) *Admitter {
	return &Admitter{config, semaphore.NewWeighted(maxInFlightBytes), newLimiter()}
}

// Outcome is the verdict on one bid: it is stored durably unless Refusal is set.
type Outcome struct {
	// Sealed is nil if the bid could not be parsed.
	bidlog.Submission
	Refusal *Refusal

	decided       bool
	storedAsNew   bool
	bidsPerSecond uint32
}

func (o *Outcome) decide(refusal *Refusal) { o.decided, o.Refusal = true, refusal }

func keepUndecided(outcomes []*Outcome) []*Outcome {
	return slices.DeleteFunc(outcomes, func(outcome *Outcome) bool { return outcome.decided })
}

func getSubmissions(outcomes []*Outcome) []*bidlog.Submission {
	submissions := make([]*bidlog.Submission, len(outcomes))
	for i, outcome := range outcomes {
		submissions[i] = &outcome.Submission
	}
	return submissions
}

// ForEachChunk calls process on consecutive chunks of items, in parallel if there are several.
func ForEachChunk[T any](items []T, process func(chunk []T)) {
	if len(items) <= chunkSize {
		process(items)
		return
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range slices.Chunk(items, chunkSize) {
		group.Go(func() error { process(chunk); return nil })
	}
	_ = group.Wait() // No task returns an error.
}

// SubmitBids returns one outcome per sealed bid. After any error but ErrOverloaded, the outcomes are unknown.
func (a *Admitter) SubmitBids(ctx context.Context, bids [][]byte) ([]Outcome, error) {
	var weight int64
	for _, data := range bids {
		weight += int64(max(len(data), minBidWeight))
	}
	if !a.inFlight.TryAcquire(weight) {
		return nil, ErrOverloaded
	}
	defer a.inFlight.Release(weight)

	outcomes := make([]Outcome, len(bids))
	pending := a.parseBids(bids, outcomes)
	if len(pending) == 0 {
		return outcomes, nil
	}

	// The probe's round trip overlaps the signature and point checks.
	ctx, cancel := context.WithCancel(ctx)
	var probe errgroup.Group
	var dueRound network.Round
	probe.Go(func() (err error) {
		dueRound, err = a.Schedule.Probe(ctx)
		return err
	})
	waitProbe := sync.OnceValues(func() (network.Round, error) {
		err := probe.Wait()
		return dueRound, err
	})
	defer func() {
		cancel()
		_, _ = waitProbe() // Only joins the goroutine: admitBids has used the result if it needed it.
	}()

	ForEachChunk(pending, a.verifySignatures)
	if err := a.admitBids(ctx, keepUndecided(pending), waitProbe); err != nil {
		return nil, err
	}
	return outcomes, nil
}

func (a *Admitter) parseBids(bids [][]byte, outcomes []Outcome) (pending []*Outcome) {
	pending = make([]*Outcome, 0, len(bids))
	for i, data := range bids {
		sealed, err := bid.Parse(data)
		switch {
		case errors.Is(err, bid.ErrOversized):
			outcomes[i].decide(newRefusal(ReasonOversized, "%v", err))
		case err != nil:
			outcomes[i].decide(newRefusal(ReasonMalformed, "%v", err))
		case a.Chain.Genesis.CheckRound(sealed.Round) != nil:
			outcomes[i].decide(a.refuseUnscheduled(sealed.Round))
		default:
			outcomes[i].Sealed = sealed
			pending = append(pending, &outcomes[i])
		}
	}
	return pending
}

func (a *Admitter) refuseUnscheduled(round network.Round) *Refusal {
	first, last := a.Schedule.GetScheduledRange()
	refusal := newRefusal(ReasonUnscheduled, "round %d is outside the schedule, which covers rounds %d to %d", round, first, last)
	refusal.LastScheduledRound = last
	return refusal
}

func (a *Admitter) verifySignatures(outcomes []*Outcome) {
	for _, outcome := range outcomes {
		if err := outcome.Sealed.VerifySignature(a.Chain.ID); err != nil {
			outcome.decide(newRefusal(ReasonBadSignature, "%v", err))
			continue
		}
		outcome.Hash = outcome.Sealed.ComputeHash()
	}
}

func decodePoints(outcomes []*Outcome) {
	bids := make([]*bid.Sealed, len(outcomes))
	for i, outcome := range outcomes {
		bids[i] = outcome.Sealed
	}
	points, valid := bid.DecodePoints(bids)
	for i, outcome := range outcomes {
		if outcome.Point = points[i]; !valid[i] {
			outcome.decide(newRefusal(ReasonMalformed, "U is not the canonical encoding of a non-identity point of G1"))
		}
	}
}

// admitBids decides every one of the correctly signed bids in pending.
func (a *Admitter) admitBids(ctx context.Context, pending []*Outcome, waitProbe func() (network.Round, error)) error {
	pending, err := a.applyStandings(ctx, pending, false)
	if err == nil {
		pending, err = a.checkSchedule(ctx, pending)
	}
	if err != nil {
		return err
	}

	var reserved, limited []*Outcome
	now := time.Now()
	for _, outcome := range pending {
		if a.limiter.reserveToken(outcome.Sealed.Trader, outcome.Hash, outcome.bidsPerSecond, now) {
			reserved = append(reserved, outcome)
		} else {
			limited = append(limited, outcome)
		}
	}
	err = a.storeBids(ctx, slices.Clone(reserved), waitProbe)
	now = time.Now()
	for _, outcome := range reserved {
		a.limiter.settleToken(outcome.Sealed.Trader, outcome.Hash, outcome.storedAsNew, now)
	}
	if err != nil || len(limited) == 0 {
		return err
	}

	// Another gateway may have stored a bid that is over its trader's budget here.
	limited, err = a.applyStandings(ctx, limited, true)
	for _, outcome := range limited {
		outcome.decide(newRefusal(ReasonRateLimited, "trader %s exceeds its limit of %d bids per second", outcome.Sealed.Trader, outcome.bidsPerSecond))
	}
	return err
}

// applyStandings decides the bids that the log's state decides, and returns the
// others. It catches up first if catchUp is set or a trader seems not to be enrolled.
func (a *Admitter) applyStandings(ctx context.Context, pending []*Outcome, catchUp bool) ([]*Outcome, error) {
	if catchUp {
		if err := a.Log.WaitCurrent(ctx); err != nil {
			return nil, err
		}
	}
	standings, err := a.Log.ReadStandings(getSubmissions(pending))
	if err != nil {
		return nil, err
	}
	if !catchUp && slices.ContainsFunc(standings, func(standing bidlog.Standing) bool { return standing.Verdict == bidlog.VerdictNotEnrolled }) {
		return a.applyStandings(ctx, pending, true)
	}
	for i, outcome := range pending {
		outcome.bidsPerSecond = cmp.Or(standings[i].BidsPerSecond, a.DefaultBidsPerSecond)
		if standings[i].Verdict != bidlog.VerdictStored {
			outcome.decide(explainVerdict(standings[i].Verdict, outcome.Sealed))
		}
	}
	return keepUndecided(pending), nil
}

// checkSchedule refuses the bids whose (round, epoch) is not in the schedule, and returns the others.
func (a *Admitter) checkSchedule(ctx context.Context, pending []*Outcome) ([]*Outcome, error) {
	first, last := a.Schedule.GetScheduledRange()
	if slices.ContainsFunc(pending, func(outcome *Outcome) bool { return outcome.Sealed.Round > last }) {
		if err := a.Schedule.SyncSchedule(ctx); err != nil {
			return nil, fmt.Errorf("catch up with the schedule: %w", err)
		}
		first, last = a.Schedule.GetScheduledRange()
	}
	for _, outcome := range pending {
		sealed := outcome.Sealed
		if sealed.Round < first || sealed.Round > last {
			outcome.decide(a.refuseUnscheduled(sealed.Round))
			continue
		}
		entry, err := a.Schedule.FetchEntry(ctx, sealed.Round)
		if err != nil {
			return nil, err
		}
		if epoch := entry.Assignment.Epoch; sealed.Epoch != epoch {
			outcome.decide(newRefusal(ReasonWrongEpoch, "round %d belongs to epoch %d, but the bid is sealed to epoch %d", sealed.Round, epoch, sealed.Epoch))
		}
	}
	return keepUndecided(pending), nil
}

// storeBids decides every bid in pending: it proposes those that made the cutoff.
func (a *Admitter) storeBids(ctx context.Context, pending []*Outcome, waitProbe func() (network.Round, error)) error {
	ForEachChunk(pending, decodePoints)
	if pending = keepUndecided(pending); len(pending) == 0 {
		return nil
	}
	dueRound, err := waitProbe()
	if err != nil {
		return fmt.Errorf("probe the registry for the cutoff: %w", err)
	}
	var timely, late []*Outcome
	var lastLateRound network.Round
	for _, outcome := range pending {
		if round := outcome.Sealed.Round; round > dueRound {
			timely = append(timely, outcome)
		} else {
			late, lastLateRound = append(late, outcome), max(lastLateRound, round)
		}
	}
	if len(timely) > 0 && a.IsLowOnSpace() {
		// A bid that another gateway has stored needs no space.
		if timely, err = a.applyStandings(ctx, timely, true); err != nil || len(timely) > 0 {
			return cmp.Or(err, ErrLowOnSpace)
		}
	}
	if len(timely) > 0 {
		verdicts, err := a.Log.Submit(ctx, getSubmissions(timely))
		if err != nil {
			return err
		}
		for i, outcome := range timely {
			outcome.storedAsNew = verdicts[i] == bidlog.VerdictStored
			outcome.decide(explainVerdict(verdicts[i], outcome.Sealed))
		}
	}
	if len(late) == 0 {
		return nil
	}
	// An earlier copy of a late bid may be in flight until the close. After it, the state decides them all.
	if err := a.Log.WaitClosed(ctx, lastLateRound); err != nil {
		return err
	}
	_, err = a.applyStandings(ctx, late, false)
	return err
}
