// Package admission decides which submitted bids enter the bid log.
//
// A request's bids wait in a queue that is fair between traders and sheds load (queue.go). A dispatcher takes
// batches across all clients (dispatch.go). Each batch gets its signatures and points checked, one probe and one
// log entry (batch.go, propose.go). A window bounds the uncommitted bytes (window.go). Traders' budgets are in limiter.go.
// A session's bid waits for its predecessor between the probe and the window (sequencer.go).
//
// Invariants:
//   - A bid is proposed only after a probe, sent after the bid arrived, has shown that its round was not due.
//   - A refusal is true. One that depends on what this replica lacks (an enrolment, a schedule entry, an earlier
//     copy of the bid) is given only after catching up, and "too late" only after the round's close has been
//     applied. That includes "overloaded" (shed.go).
//   - If a verdict cannot be established, the whole call fails and the caller retries.
//   - A bid that has to wait for a catch-up or a close delays no other request.
package admission

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/cpu"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// DefaultTraderBidsPerSecond is the default of trader_bids_per_second.
const DefaultTraderBidsPerSecond = 200

// ErrNothingStored marks a failed call that has not stored any of its bids, and never will.
var ErrNothingStored = errors.New("no bid of this request was stored")

// Schedule is the part of registrysync.Follower that admission uses.
type Schedule interface {
	FetchEntry(context.Context, network.Round) (*network.ScheduleEntry, error)
	GetScheduledRange() (first, last network.Round)
	SyncSchedule(context.Context) error
	Probe(context.Context) (network.Round, error)
}

// Space is what the disks allow.
type Space struct {
	// IsLow refuses all new bids, so that the acknowledged ones can still be closed, opened and expired.
	IsLow bool
	// BytesPerSecond, unless 0, lowers the sustained byte rate of a trader that has the default bid rate.
	BytesPerSecond float64
	// LastRound, unless 0, is the last round for whose file there is space.
	LastRound network.Round
	// HasFewFiles refuses the bids of auctions, whose sets take a file each however far away they close.
	HasFewFiles bool
}

// Config holds an Admitter's dependencies.
type Config struct {
	Chain    *network.Chain
	Log      *bidlog.Log
	Schedule Schedule
	Auctions Auctions
	GetSpace func() Space
	// GetLostSets returns the keys of the sets of which no gateway has a whole copy. It may be nil.
	GetLostSets func() roundset.Set
	// IsRetiring reports whether the market admits no new bids. It may be nil.
	IsRetiring func() bool
	// ReserveRounds returns once a recovery that loses bids for rounds would mark them. It may be nil.
	ReserveRounds func(ctx context.Context, rounds []network.Round) error
	GetTiming     func() Timing
	// GetInputDelay returns how long requests wait for the cores before they are read. It may be nil.
	GetInputDelay func() time.Duration
	// DefaultBidsPerSecond limits a trader that was enrolled without a rate.
	DefaultBidsPerSecond uint32
	CoreCount            int
	CPU                  cpu.Meter
}

// Admitter admits bids while Run runs. It is safe for concurrent use.
type Admitter struct {
	Config
	queue     *fairQueue
	limiter   *limiter
	window    *window
	sequencer *sequencer
	statuses  *statusReader
	points    pointCache
	// probeDuration is the time.Duration that the latest successful probe took.
	probeDuration atomic.Int64
	// preparationDuration is the time.Duration from the start of the latest batch until it was both checked and probed.
	preparationDuration atomic.Int64
	// limitedAt is when a bid was last shed while the window was full.
	limitedAt atomic.Pointer[time.Time]
}

// New returns an Admitter.
func New(config Config) *Admitter {
	return &Admitter{
		Config: config, queue: newFairQueue(), limiter: newLimiter(), window: newWindow(config.GetTiming), sequencer: newSequencer(),
		statuses: newStatusReader(config.Log),
	}
}

// Outcome is the verdict on one bid.
type Outcome struct {
	// Sealed is nil if the bid could not be parsed.
	bidlog.Submission
	// Auction is the state of the bid's auction after the bid's arrival, or nil.
	Auction *auction.Auction
	Verdict bidlog.Verdict
	// Explanation accompanies a refusal.
	Explanation string
	// IsRoundIncomplete is set by the verdict's confirmation if a recovery has marked the bid's round.
	IsRoundIncomplete bool

	request       *request
	bidsPerSecond uint32
	// isEnrolled is set if the trader that the bid names is known to be enrolled, and isVerified once that trader's signature is checked.
	isEnrolled, isVerified bool
	// heldAt is when the sequencer received the bid.
	heldAt time.Time
	// copiesSettled is nil unless the limiter has too many copies of the bid in flight. It is closed once it has none.
	copiesSettled <-chan struct{}
}

// request is one call of SubmitBids.
type request struct {
	// done is closed once every bid has a verdict, or err is set.
	done      chan struct{}
	arrivedAt time.Time
	sequencer *sequencer

	mutex          sync.Mutex
	undecidedCount int
	// proposedCount counts the bids that may be in the log because of this request.
	proposedCount int
	err           error
}

// fail ends the request, unless it has ended. No further bid of it is proposed.
func (r *request) fail(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err != nil || r.undecidedCount == 0 {
		return
	}
	if r.err = err; r.proposedCount == 0 {
		r.err = fmt.Errorf("%w: %w", ErrNothingStored, err)
	}
	close(r.done)
}

// addProposed changes proposedCount, and returns false if the request has failed.
func (r *request) addProposed(change int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.proposedCount += change
	return r.err == nil
}

func (r *request) hasFailed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.err != nil
}

// decide hands the outcome to its caller. Nothing may write to it afterwards.
func (o *Outcome) decide(verdict bidlog.Verdict, explanation string) {
	o.Verdict, o.Explanation = verdict, explanation
	r := o.request
	r.sequencer.recordVerdict(o, verdict)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.undecidedCount--; r.undecidedCount == 0 && r.err == nil {
		close(r.done)
	}
}

// SubmitBids returns one outcome for each of the sealed bids that client has sent. One trader's bids enter the log
// in their order. After an error other than ErrNothingStored, the outcomes are unknown.
// positions is empty or has one element for each bid, whose Predecessor is 0 or below its Number.
func (a *Admitter) SubmitBids(ctx context.Context, client netip.Prefix, bids [][]byte, positions ...bidlog.Position) ([]Outcome, error) {
	if len(bids) == 0 {
		return nil, nil
	}
	if a.GetTiming().IsLagging {
		// One late bid would hold up the verdicts of its whole request until this replica has applied the close.
		return nil, fmt.Errorf("%w: %w", ErrNothingStored, errLagging)
	}
	call, outcomes := &request{done: make(chan struct{}), undecidedCount: len(bids), sequencer: a.sequencer}, make([]Outcome, len(bids))
	for i, position := range positions {
		outcomes[i].Position = position
	}
	arrivedAt := proof.NewReceiptTime(time.Now())
	for i, data := range bids {
		outcomes[i].request, outcomes[i].ArrivedAt = call, arrivedAt
		a.parseBid(data, &outcomes[i])
	}
	if err := a.findAuctions(ctx, outcomes); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNothingStored, err)
	}
	a.enqueueBids(call, client, outcomes)
	select {
	case <-call.done:
	case <-ctx.Done():
		call.fail(fmt.Errorf("wait for a registry majority and the bid log's leader: %w", ctx.Err()))
	}
	if call.err != nil {
		return nil, call.err
	}
	// After a proposal, giving up on the catch-up would leave every outcome of the request unknown.
	catchUpTimeout := batchTimeout
	if call.proposedCount == 0 {
		catchUpTimeout = maxCatchUpWait
	}
	if err := a.reviewShedBids(ctx, outcomes, call.arrivedAt, catchUpTimeout); err != nil {
		if call.proposedCount == 0 {
			err = fmt.Errorf("%w: %w", ErrNothingStored, err)
		}
		return nil, err
	}
	for i := range outcomes {
		if err := a.checkReadable(&outcomes[i]); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

// enqueueBids adds the undecided outcomes of call to the queue.
func (a *Admitter) enqueueBids(call *request, client netip.Prefix, outcomes []Outcome) {
	groups, enrolments := map[flowKey][]*Outcome{}, enrolmentCache{}
	for i := range outcomes {
		if outcome := &outcomes[i]; outcome.Verdict == 0 {
			key := flowKey{client: client}
			// Anyone can make up identities, so all that are not enrolled share one flow.
			if outcome.isEnrolled = enrolments.isEnrolled(a.Log, outcome.Sealed.Trader); outcome.isEnrolled {
				key.trader = outcome.Sealed.Trader
			}
			groups[key] = append(groups[key], outcome)
		}
	}
	call.arrivedAt = time.Now()
	a.queue.addGroups(groups, call.arrivedAt)
}

// enrolmentCache gives one answer for each trader. An enrolment that is applied between
// two of its bids would otherwise send them on different paths, and so reorder them.
type enrolmentCache map[network.Identity]bool

func (c enrolmentCache) isEnrolled(log *bidlog.Log, trader network.Identity) bool {
	isEnrolled, isCached := c[trader]
	if !isCached {
		isEnrolled = log.IsEnrolled(trader)
		c[trader] = isEnrolled
	}
	return isEnrolled
}

func (a *Admitter) parseBid(data []byte, outcome *Outcome) {
	var err error
	switch outcome.Sealed, err = bid.Parse(data); {
	case errors.Is(err, bid.ErrOversized):
		outcome.decide(bidlog.VerdictOversized, err.Error())
	case err != nil:
		outcome.decide(bidlog.VerdictMalformed, err.Error())
	case !outcome.Sealed.IsAuction() && a.Chain.Genesis.CheckRound(outcome.Sealed.Round) != nil:
		a.refuseUnscheduled(outcome)
	}
}

func (a *Admitter) refuseUnscheduled(outcome *Outcome) {
	first, last := a.Schedule.GetScheduledRange()
	outcome.decide(bidlog.VerdictUnscheduled,
		fmt.Sprintf("round %d is outside the schedule, which covers rounds %d to %d", outcome.Sealed.Round, first, last))
}

// decideByLog gives the outcome a verdict of the bid log.
func (o *Outcome) decideByLog(verdict bidlog.Verdict) { o.decide(verdict, o.explainVerdict(verdict)) }

func (o *Outcome) explainVerdict(verdict bidlog.Verdict) (explanation string) {
	switch sealed := o.Sealed; verdict {
	case bidlog.VerdictIDConflict:
		explanation = fmt.Sprintf("trader %s has used bid ID %s for other content", sealed.Trader, sealed.ID)
	case bidlog.VerdictMarketRetiring:
		explanation = "the market admits no new bids"
	case bidlog.VerdictExpired:
		explanation = fmt.Sprintf("%s is closed and its bids are past their retention", o.DescribeSet())
	case bidlog.VerdictTooLate:
		explanation = fmt.Sprintf("%s closed without this bid", o.DescribeSet())
	case bidlog.VerdictNotEnrolled:
		explanation = fmt.Sprintf("trader %s is not enrolled", sealed.Trader)
	case bidlog.VerdictPredecessorMissing:
		explanation = fmt.Sprintf("%s lacks the session's preceding bid %d; repeat this bid after that one", o.DescribeSet(), o.Position.Predecessor)
	case bidlog.VerdictOvertaken:
		explanation = fmt.Sprintf("%s already holds a later bid of the session", o.DescribeSet())
	case bidlog.VerdictRoundFull:
		explanation = fmt.Sprintf("%s is at or near its maximum of bids or bytes, and takes no more from trader %s",
			o.DescribeSet(), sealed.Trader)
	}
	return explanation
}
