package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// firstProgressTimeout bounds the one query by which a client finds out whether its clock is slow.
	firstProgressTimeout = time.Second
	// fastClockLifetime is how long the local clock counts as fast.
	fastClockLifetime = 10 * time.Second
	// smallLeadLifetime is how long a clock that is ahead by less than maxTriggerDelay and one period counts as fast
	// for a bid that has passed a query. The node may have understated its trigger's age instead.
	smallLeadLifetime = 2 * time.Second
	// observationLifetime keeps the drift of an unsynchronized clock far below clockTolerance.
	observationLifetime = 10 * time.Minute
	// maxTriggerDelay, plus one period, is how old the trigger of a ready node can be. A local clock that is
	// ahead by less may be correct, so it counts as fast only for the call that has asked the nodes.
	maxTriggerDelay = 3 * time.Second
	// clockTolerance is how far, beyond the query's duration, a correct clock may be ahead of a node's estimate.
	clockTolerance = 200 * time.Millisecond
)

// triggerTracker remembers the network's progress, so that sealing and submitting rarely have to ask for it.
type triggerTracker struct {
	// sendMargin is how long before its trigger time a round counts as due for a bid.
	sendMargin time.Duration
	latest     atomic.Pointer[triggerObservation]
	// releasedRound is the highest round whose key this client has verified. No unsigned report overrules it.
	releasedRound atomic.Uint64
	// releaseSeenAt is set after each rise of releasedRound.
	releaseSeenAt atomic.Pointer[time.Time]
	// querying lets one caller ask while the others wait for its result.
	querying *semaphore.Weighted
}

// triggerObservation is the nodes' latest report of their trigger.
type triggerObservation struct {
	// round is the highest due round. It is ahead of the trigger of a node that has stopped receiving triggers.
	round      network.Round
	receivedAt time.Time
	// clockOffset is the correction with which the local clock agrees with the report.
	clockOffset time.Duration
	// isOffsetApproximate is set if no node gave its trigger's age, so that clockOffset can be wrong by one period.
	isOffsetApproximate bool
	// isStale is set if the node may have stopped receiving triggers. Its last one may have been late too.
	isStale bool
}

// newTriggerObservation returns what status says about the due rounds. Its query was sent at sentAt.
func newTriggerObservation(genesis *network.Genesis, status *tuvalov1.NodeStatus, sentAt time.Time) *triggerObservation {
	now := time.Now()
	o := &triggerObservation{round: network.Round(status.GetTriggeredRound()), receivedAt: now}
	if status.TriggerAgeMs != nil && o.round > 0 {
		age := time.Duration(min(status.GetTriggerAgeMs(), math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
		networkTime := genesis.GetTriggerTime(o.round).Add(age)
		o.isStale = age > genesis.GetPeriod()+clockTolerance
		o.round, o.clockOffset = genesis.GetDueRound(networkTime), networkTime.Sub(now)
		if o.clockOffset < 0 && o.clockOffset > -clockTolerance-now.Sub(sentAt) {
			o.clockOffset = 0
		} else if o.clockOffset.Abs() > clockTolerance {
			o.clockOffset += now.Sub(sentAt) // The node may have answered as soon as the query left.
		}
		return o
	}
	o.isStale = len(status.GetProblems()) > 0
	switch local := genesis.GetDueRound(now); {
	case local < o.round:
		o.clockOffset, o.isOffsetApproximate = genesis.GetTriggerTime(o.round).Sub(now), true
	case local > o.round:
		o.clockOffset, o.isOffsetApproximate = genesis.GetTriggerTime(o.round+1).Sub(now), true
	}
	return o
}

// mergeObservations returns the later of two reports, which is stale only if both are. previous may be nil.
func mergeObservations(previous, next *triggerObservation) *triggerObservation {
	if previous == nil {
		return next
	}
	merged := *previous
	if cmp.Or(cmp.Compare(next.round, previous.round), cmp.Compare(next.clockOffset, previous.clockOffset)) > 0 {
		merged = *next
	}
	merged.isStale = previous.isStale && next.isStale
	return &merged
}

// isInconclusive reports whether o is stale and far behind the local clock. Either its trigger was
// that late or the clock is fast, and only a current trigger can show which. If the caller selects a bid's round, any lead of that clock counts.
func (o *triggerObservation) isInconclusive(genesis *network.Genesis, selectsRound bool) bool {
	if selectsRound && !o.isOffsetApproximate {
		return o.isStale && o.clockOffset < 0
	}
	return o.isStale && o.clockOffset <= -maxTriggerDelay-genesis.GetPeriod()
}

// recordObservation keeps o, which it corrects first: stale nodes cannot show that the local clock is fast.
func (t *triggerTracker) recordObservation(genesis *network.Genesis, o *triggerObservation) {
	if o.isStale && o.clockOffset < 0 {
		o.round, o.clockOffset, o.isOffsetApproximate = max(o.round, genesis.GetDueRound(o.receivedAt)), 0, false
	}
	t.latest.Store(o)
}

// recordRelease notes that the key of round is public.
func (t *triggerTracker) recordRelease(round network.Round) {
	for known := t.releasedRound.Load(); known < uint64(round); known = t.releasedRound.Load() {
		if t.releasedRound.CompareAndSwap(known, uint64(round)) {
			t.releaseSeenAt.Store(new(time.Now()))
		}
	}
}

// estimateTimeUntilDue returns the time until the trigger of round, which may be negative. The
// local clock may be slow, so the latest release and the latest report of a trigger bound it.
func (t *triggerTracker) estimateTimeUntilDue(genesis *network.Genesis, round network.Round) time.Duration {
	triggerTime := genesis.GetTriggerTime(round)
	remaining := time.Until(triggerTime)
	if seenAt := t.releaseSeenAt.Load(); seenAt != nil {
		remaining = min(remaining, triggerTime.Sub(genesis.GetTriggerTime(t.getReleasedRound()))-time.Since(*seenAt))
	}
	if o := t.latest.Load(); o != nil && o.round > 0 {
		remaining = min(remaining, triggerTime.Sub(genesis.GetTriggerTime(min(o.round, round)))-time.Since(o.receivedAt))
	}
	return remaining
}

// isOverdueOnlyLocally reports whether the latest report of a trigger shows that the local clock is fast, and that round has not been due for overdueInterval yet.
func (t *triggerTracker) isOverdueOnlyLocally(genesis *network.Genesis, round network.Round) bool {
	o := t.latest.Load()
	if o == nil || o.clockOffset >= 0 {
		return false
	}
	networkTime := o.receivedAt.Add(o.clockOffset + time.Since(o.receivedAt))
	return round > genesis.GetDueRound(networkTime.Add(-overdueInterval))
}

func (t *triggerTracker) getReleasedRound() network.Round {
	return network.Round(t.releasedRound.Load())
}

// isDueNow reports whether round is due within the send margin, by what the client knows without a query.
func (t *triggerTracker) isDueNow(genesis *network.Genesis, round network.Round) bool {
	return round <= t.getLastDueRound(genesis)
}

// getLastDueRound returns the highest round for which isDueNow holds.
func (t *triggerTracker) getLastDueRound(genesis *network.Genesis) network.Round {
	o := t.latest.Load()
	if o == nil {
		return t.getReleasedRound()
	}
	reported := max(t.getReleasedRound(), o.round)
	if o.isOffsetApproximate {
		return reported
	}
	offset := o.clockOffset
	if offset > -maxTriggerDelay-genesis.GetPeriod() && time.Since(o.receivedAt) > smallLeadLifetime {
		offset = max(offset, 0)
	}
	now := o.undoBackwardStep(time.Now(), time.Since(o.receivedAt))
	return max(reported, genesis.GetDueRound(now.Add(offset).Add(t.sendMargin)))
}

// undoBackwardStep returns the local time to which clockOffset applies. The wall clock may have
// been stepped back since the report, and monotonicAge omits the time of a suspension.
func (o *triggerObservation) undoBackwardStep(wallTime time.Time, monotonicAge time.Duration) time.Time {
	if o.receivedAt.IsZero() {
		return wallTime
	}
	receivedAt := o.receivedAt.Round(0)
	return receivedAt.Add(max(wallTime.Sub(receivedAt), monotonicAge))
}

// convertEarlierTime returns the nodes' time at wallTime, a reading of the local clock from monotonicAge before the report. As above, the longer age counts.
func (o *triggerObservation) convertEarlierTime(wallTime time.Time, monotonicAge time.Duration) time.Time {
	receivedAt := o.receivedAt.Round(0)
	return receivedAt.Add(o.clockOffset - max(receivedAt.Sub(wallTime), monotonicAge))
}

// decideDue reports whether round is due within margin, if the observation and the local clock agree on it.
func (o *triggerObservation) decideDue(genesis *network.Genesis, round network.Round, margin time.Duration) (isDue, isDecided bool) {
	if o == nil {
		return false, false
	}
	now, offset := time.Now(), o.clockOffset
	if round <= o.round {
		return true, round <= genesis.GetDueRound(now)
	}
	if now.Sub(o.receivedAt) > fastClockLifetime || offset > -maxTriggerDelay-genesis.GetPeriod() {
		offset = max(offset, 0)
	}
	return false, round > genesis.GetDueRound(now.Add(offset).Add(margin))
}

// isCurrent reports whether o is a node's report from which the local clock has neither stepped nor drifted.
func (o *triggerObservation) isCurrent() bool {
	if o == nil || o.receivedAt.IsZero() {
		return false
	}
	now := time.Now()
	age, wallAge := now.Sub(o.receivedAt), now.Round(0).Sub(o.receivedAt.Round(0))
	return age < observationLifetime && (age-wallAge).Abs() < clockTolerance
}

// refreshObservation asks the nodes unless the observation is current. Without one, the local clock may be slow by any time.
func (c *Client) refreshObservation(ctx context.Context) error {
	if c.triggers.latest.Load().isCurrent() {
		return nil
	}
	if err := c.triggers.querying.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer c.triggers.querying.Release(1)
	if c.triggers.latest.Load().isCurrent() {
		return nil
	}
	_, err := c.waitConclusiveProgress(ctx, 0, false)
	return err
}

// isRoundDue reports whether the key of round may be public within the send margin. The local clock may be
// wrong, so it only selects when to ask: once at first, and whenever the round looks due.
func (c *Client) isRoundDue(ctx context.Context, round network.Round) (bool, error) {
	if round <= c.triggers.getReleasedRound() {
		return true, nil
	}
	before := c.triggers.latest.Load()
	if isDue, isDecided := before.decideDue(c.genesis, round, c.triggers.sendMargin); isDecided {
		return isDue, nil
	}
	queryContext, isLocallyDue := ctx, round <= c.genesis.GetDueRound(time.Now())
	if !isLocallyDue {
		var cancel context.CancelFunc
		queryContext, cancel = context.WithTimeout(ctx, firstProgressTimeout)
		defer cancel()
	}
	err := c.triggers.querying.Acquire(queryContext, 1)
	if err == nil {
		defer c.triggers.querying.Release(1)
		if latest := c.triggers.latest.Load(); latest == before || latest.receivedAt.IsZero() {
			_, err = c.waitConclusiveProgress(queryContext, 0, false)
		}
	}
	if err != nil && isLocallyDue {
		return false, fmt.Errorf("round %d is due by the local clock: %w", round, err)
	}
	// After a failed first query the local clock is trusted for sealing, or every bid would wait for the timeout.
	c.triggers.latest.CompareAndSwap(nil, &triggerObservation{})
	return c.triggers.isDueNow(c.genesis, round), nil
}

// MarkUnsent returns a copy of a parsed bid that Submit and CheckSecrecy treat as never sent.
// If they refuse the copy with ErrTooLate, an earlier submission may still have stored the bid.
func (c *Client) MarkUnsent(sealed *bid.Sealed) *bid.Sealed {
	return sealed.WithDueCheck(func() bool { return c.triggers.isDueNow(c.genesis, sealed.Round) })
}

// CheckSecrecy returns a *RefusalError with ErrTooLate if the round of sealed is due and the bid has not been sent before.
// Whoever sees such a bid can read it. Submit makes this check; make it too just before passing on the bytes.
// It knows no due round for a result of bid.Parse, so pass that through MarkUnsent.
func CheckSecrecy(sealed *bid.Sealed) error {
	if !sealed.IsExposed() {
		return nil
	}
	return newExposureError(sealed)
}

func newExposureError(sealed *bid.Sealed) *RefusalError {
	if sealed.IsAuction() {
		message := fmt.Sprintf("its closing round %d is already due or within the send margin; the bid was not sent", sealed.Round)
		return &RefusalError{isExposure: true, Reason: ErrTooLate, Message: message}
	}
	return &RefusalError{
		isExposure: true,
		Reason:     ErrTooLate,
		Message:    fmt.Sprintf("round %d is already due or within the send margin, so anyone could read the bid; it was not sent", sealed.Round),
	}
}
