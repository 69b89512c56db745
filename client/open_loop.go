package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/garbage"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// A round is urgent until urgentDuration after its trigger time. Its keys then go before
	// those of other rounds, and small gains justify requesting a part twice.
	urgentDuration = 5 * time.Second
	// An opener of the previous release forgets a round after 128 others, and its waiting requests then stay silent.
	maxRequestLeadRounds = 64
	// leafBatchSize hashes at a time enter the Merkle tree before the close, which leaves only its inner nodes for after it.
	leafBatchSize = 1 << 16
	// overdueInterval is how often a round that is past its trigger time follows roster changes and reports its errors.
	overdueInterval = 2 * time.Second
	// currentErrorAge is above the longest delay between two retries of a request.
	currentErrorAge = 1200 * time.Millisecond
)

// restartError ends an opening that has to be repeated with other gateways.
type restartError struct{ cause error }

func (e restartError) Error() string { return e.cause.Error() }

// newConflictError reports answers that cannot all be true, without showing which gateway is wrong.
func newConflictError(format string, values ...any) error {
	return restartError{markInvalid(fmt.Errorf(format, values...))}
}

// opening is one attempt to open a round. Its steps overlap:
//
//  1. Every gateway reports the round's size, bid set, key, anchor and release (open_watch.go, open_verify.go).
//  2. The sealed bids are fetched in parts as they are reported (open_fetch.go).
//  3. Their pairing values are requested in parts, which wait for the round key
//     at the gateways, the openers and the client itself (open_workers.go).
//  4. The key of each value decrypts its bid, and one check then verifies all values (open_keys.go, open_decrypt.go).
//
// One goroutine owns the state. The others perform I/O or computation, and send it events.
type opening struct {
	exchange *Exchange
	scope    bidScope
	entry    *network.ScheduleEntry
	target   bid.Target
	gateways []*endpoint
	throttle *throttle
	// isLive is set if the round was asked for before its trigger time, or just after. Like
	// every use of the local clock here, it affects only the scheduling and never the result.
	isLive bool
	// isBacklog is set for one of many rounds that are late already, so that its CPU time counts and its latency does not.
	isBacklog   bool
	triggerTime time.Time
	// keyRound has that trigger. It is the round itself, or an auction's opening round.
	keyRound network.Round
	// roundKey is verified. verifier makes the watches check each value once.
	roundKey *keypool.KeyFuture
	verifier answerVerifier
	tasks    sync.WaitGroup
	events   chan func() error
	// isCheckingClock is set during the query of checkClock.
	isCheckingClock atomic.Bool
	// signers has the *endpoint of each gateway that has signed bidSet as a key.
	signers sync.Map

	// The fields below belong to the goroutine of run.
	fetcher *fetcher
	deriver *deriver
	table   *bidTable
	// prepared is what an earlier, suspended opening has left, until this one has taken it.
	prepared *preparedRound
	// preparedSet is the set with which that opening has compared its bids, or zero.
	preparedSet proof.BidSet
	// unwatched lists the gateways that have not been asked about the round.
	unwatched []*endpoint
	// bidSet is the first that a gateway has signed, and evidence the first that has an anchor, if any.
	bidSet   *proof.SignedBidSet
	evidence *roundEvidence
	// release is set only after evidence.
	release *network.Release
	// bids is set once table has them all, and isChecked once they have been compared with bidSet.
	bids                                             *decryptedBids
	isChecking, isChecked, isDecrypting, isDecrypted bool

	refused   refusals
	lastError timedError
}

func newOpening(e *Exchange, scope bidScope, entry *network.ScheduleEntry, round network.Round, gateways []*endpoint, throttle *throttle) *opening {
	o := &opening{
		exchange: e, scope: scope, keyRound: round, entry: entry, target: bid.NewTarget(e.client.GetChain().ID, entry.Epoch, round), gateways: gateways,
		throttle: throttle, roundKey: keypool.NewKeyFuture(),
		events: make(chan func() error, 64), table: newBidTable(), refused: refusals{},
	}
	keyPreimage := threshold.NewRoundPreimage(round)
	if auction := scope.auction; auction != nil {
		o.target, o.keyRound, keyPreimage = scope.getAuctionTarget(round), auction.OpeningRound, threshold.NewAuctionPreimage(auction.Identity)
	}
	o.triggerTime, o.verifier.keyCheck = e.client.genesis.GetTriggerTime(o.keyRound), newLazyVerifier(o.target.PublicKey, keyPreimage)
	o.isLive = time.Since(o.triggerTime) < time.Second
	o.isBacklog = !o.isLive && throttle.isPipelined && !e.client.triggers.isOverdueOnlyLocally(e.client.genesis, o.keyRound)
	throttle.isLive.Store(o.isLive)
	if o.prepared, throttle.prepared = throttle.prepared, nil; o.prepared != nil {
		o.preparedSet = o.prepared.set
	}
	if o.isLive {
		e.client.distances.requestMeasurement()
	}
	o.fetcher, o.deriver = newFetcher(o), newDeriver(o)
	return o
}

func (o *opening) isUrgent() bool { return o.isLive && time.Since(o.triggerTime) < urgentDuration }

// getPreparationDelay returns the time for which a future round starts no work, because the preceding trigger has just passed.
// Fetching and decoding its bids would take the cores from the round that is being opened.
func (o *opening) getPreparationDelay() time.Duration {
	if o.isDue() || o.throttle.isOldest() {
		return 0
	}
	period := o.exchange.client.genesis.GetPeriod()
	sinceTrigger := period - time.Until(o.triggerTime)%period
	return min(period/3, stagingLead) - sinceTrigger
}

// getRequestDelay returns the time for which a far round requests no pairing values.
func (o *opening) getRequestDelay() time.Duration {
	return o.estimateTimeUntilDue() - maxRequestLeadRounds*o.exchange.client.genesis.GetPeriod()
}

// isDue reports whether waiting for more bids, to make larger requests, could delay the round.
func (o *opening) isDue() bool {
	return o.roundKey.Get() != nil || time.Until(o.triggerTime) <= stagingLead
}

func (o *opening) estimateTimeUntilDue() time.Duration {
	return o.exchange.client.triggers.estimateTimeUntilDue(o.exchange.client.genesis, o.keyRound)
}

// sendEvent makes the goroutine of run call handle. An error of handle ends the opening.
func (o *opening) sendEvent(ctx context.Context, handle func() error) {
	// A cancelled watch must not report a later step after an earlier one, such as the anchor, was dropped.
	if ctx.Err() != nil {
		return
	}
	select {
	case o.events <- handle:
	case <-ctx.Done():
	}
}

// run either calls deliver once and then waits for the release, or fails. lastError is what ended the preceding attempt.
func (o *opening) run(parent context.Context, lastError error, deliver func(*EarlyRound)) error {
	ctx, cancel := context.WithCancel(parent)
	defer o.prepared.freeBids()
	defer o.tasks.Wait()
	defer cancel()
	defer o.deriver.job.scheduler.LeaveSharedQueues()
	o.lastError = timedError{lastError, time.Now()}
	o.unwatched = slices.Clone(o.gateways)
	o.startWatches(ctx)
	o.tasks.Go(func() { o.checkClock(ctx) })
	o.tasks.Go(func() { o.supplyOverdueRelease(ctx) })
	if err := o.handleEvents(ctx, func() bool { return o.canDeliver() || o.canSuspend() }); err != nil {
		return err
	}
	if !o.canDeliver() {
		cancel()
		o.tasks.Wait()
		return o.suspend(parent)
	}
	early := o.createResult()
	defer close(early.watchEnded)
	deliver(early)
	// After an error, WaitRelease asks the keypers too.
	_ = o.handleEvents(ctx, func() bool { return o.release != nil })
	early.release = o.release
	return nil
}

// canDeliver makes a round without an anchor wait for its release. Its anchor may still be on its
// way, and a single gateway that omits it must not make the round appear undecided.
func (o *opening) canDeliver() bool {
	return o.isDecrypted && o.evidence != nil && (o.evidence.Anchor != nil || o.release != nil)
}

// handleEvents advances the opening until isDone holds.
func (o *opening) handleEvents(ctx context.Context, isDone func() bool) error {
	replan, overdue := time.NewTimer(time.Hour), time.NewTimer(max(o.estimateTimeUntilDue(), 0)+overdueInterval)
	defer replan.Stop()
	defer overdue.Stop()
	for !isDone() {
		var err error
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for %s: %w", o.describeMissingStep(), explainTimeout(ctx, o.lastError.err))
		case handle := <-o.events:
			err = handle()
		case <-overdue.C:
			err = o.handleOverdue()
			overdue.Reset(overdueInterval)
		case <-replan.C:
		case <-o.throttle.changed:
		}
		if err != nil {
			return err
		}
		// A plan that ignored answers which have already arrived would take their workers for slow.
		if len(o.events) == 0 {
			replan.Reset(o.advance(ctx))
		}
	}
	return nil
}

// advance starts whatever has become possible, and returns the time after which to call it again without an event.
func (o *opening) advance(ctx context.Context) time.Duration {
	o.startWatches(ctx)
	allowed := o.throttle.allowance.Load()
	if delay := o.getPreparationDelay(); delay > 0 {
		return delay
	}
	if o.resumeBids() {
		o.fetcher.addParts(ctx, allowed.byteCount)
	}
	hasAllBids := o.hasAllBids()
	if allowed.mayDeriveKeys && o.resumeKeys(ctx) {
		o.deriver.addFetchedBids(ctx, hasAllBids)
	}
	// An urgent round's requests go ahead of the workers' queues, and those without a round key are in none.
	if !o.isUrgent() && o.roundKey.Get() != nil {
		o.deriver.job.scheduler.JoinSharedQueues()
	}
	timeout := min(o.deriver.job.sendRequests(), o.fetcher.job.sendRequests())
	if untilStaging := time.Until(o.triggerTime) - stagingLead; untilStaging > 0 {
		timeout = min(timeout, untilStaging)
	}
	if delay := o.getRequestDelay(); delay > 0 && allowed.mayDeriveKeys {
		timeout = min(timeout, delay)
	}
	if !hasAllBids && !o.isChecking && len(o.table.hashes)-o.table.leafCount >= leafBatchSize {
		o.isChecking = true
		hashes := o.table.takeHashes()
		o.tasks.Go(func() {
			o.table.tree.AddHashes(hashes)
			o.sendEvent(ctx, func() error { o.isChecking = false; return nil })
		})
	}
	// The check allocates the result, which a round far ahead of its turn does not need yet.
	if hasAllBids && !o.isChecking && allowed.mayDeriveKeys {
		o.isChecking = true
		o.fetcher.job.scheduler.Finish()
		o.tasks.Go(func() {
			o.checkBids(ctx)
			garbage.CollectAheadOfTrigger(len(o.table.keySources), o.triggerTime)
		})
	}
	if o.bids != nil {
		o.deriver.startDecryptions(ctx, o.bids)
	}
	if o.isChecked && o.deriver.hasAllAnswers() && o.roundKey.Get() != nil && !o.isDecrypting {
		o.isDecrypting = true
		o.deriver.job.scheduler.Finish()
		o.tasks.Go(func() { o.finishDecryption(ctx) })
	}
	return timeout
}

// checkBids compares the fetched bids with the signed set. With a cutoff margin it ends before the trigger.
func (o *opening) checkBids(ctx context.Context) {
	bids := newDecryptedBids(o.table)
	o.sendEvent(ctx, func() error { o.bids = bids; return nil })
	var err error
	if !o.hasPreparedBids() {
		err = o.compareBidSet(o.table.buildTree())
	}
	o.sendEvent(ctx, func() error { o.isChecked = err == nil; return err })
}

// compareBidSet may run on any goroutine, because bidSet is set only once.
func (o *opening) compareBidSet(tree *proof.BidTree) error {
	if computed := tree.ComputeBidSet(o.target.Round); computed != o.bidSet.BidSet {
		return newConflictError("the fetched bids have the root %s and the order hash %s, but gateway %s signed %s and %s",
			computed.Root, computed.OrderHash, o.bidSet.Gateway, o.bidSet.Root, o.bidSet.OrderHash)
	}
	if err := tree.CheckDistinct(o.target.Round); err != nil {
		return newConflictError("bid set of gateway %s: %w", o.bidSet.Gateway, err)
	}
	return nil
}

func (o *opening) hasAllBids() bool {
	return o.bidSet != nil && o.bidSet.BidCount == uint64(len(o.table.bids))
}

func (o *opening) finishDecryption(ctx context.Context) {
	err := o.deriver.finishKeySources(ctx, o.bids)
	if err == nil && len(o.table.keySources) < len(o.table.bids) {
		o.bids.decryptRemainingBids()
	}
	o.sendEvent(ctx, func() error { o.isDecrypted = err == nil; return err })
}

func (o *opening) createResult() *EarlyRound {
	roundKey := o.roundKey.Get()
	return &EarlyRound{client: o.exchange.client, watchEnded: make(chan struct{}), OpenedRound: OpenedRound{
		Release: network.Release{Round: o.target.Round, Epoch: o.target.Epoch, Key: roundKey.Key},
		Root:    o.evidence.root, BidSet: *o.bidSet, Bids: o.bids.opened,
		AnchorStatus: o.evidence.GetStatus(), Anchor: o.evidence.Anchor, Denials: o.evidence.Denials,
		decrypted: *o.bids, opener: roundKey.Opener, auction: o.scope.auction,
	}}
}

// handleGatewayError ends the opening if enough gateways have refused the round, or if it was to use only this one.
func (o *opening) handleGatewayError(gateway *endpoint, err error) error {
	o.lastError = timedError{fmt.Errorf("%s: %w", gateway.member.Name, err), time.Now()}
	if !isRefusal(err) {
		gateway.markFailed()
	}
	if len(o.gateways) == 1 && o.hasOtherRoster() {
		return restartError{o.lastError.err}
	}
	if !isRefusal(err) {
		return nil
	}
	o.refused[gateway] = o.lastError
	return o.refused.findDecision(0, o.gateways)
}

func (o *opening) hasOtherRoster() bool {
	return !slices.Equal(o.gateways, o.exchange.client.bulkNodes.getMembers(network.RoleGateway))
}

// describeMissingStep names the first thing that the round is waiting for.
func (o *opening) describeMissingStep() string {
	switch {
	case o.bidSet == nil:
		return "the gateways' close"
	case o.roundKey.Get() == nil:
		return "the keypers' round key"
	case o.release == nil:
		return "the keypers' signature"
	case o.bids == nil:
		return "the sealed bids"
	}
	return "the bid keys"
}

// checkClock asks for the network's time before a round without a key is called overdue, because the local clock may be fast.
func (o *opening) checkClock(ctx context.Context) {
	if !wakeup.Sleep(ctx, max(o.estimateTimeUntilDue(), 0)+overdueInterval/2) || o.roundKey.Get() != nil {
		return
	}
	o.isCheckingClock.Store(true)
	defer o.isCheckingClock.Store(false)
	ctx, cancel := context.WithTimeout(ctx, overdueInterval)
	defer cancel()
	_ = o.exchange.client.refreshObservation(ctx) // Without an answer, the local clock counts as correct.
}

func (o *opening) handleOverdue() error {
	attributes := []any{"round", o.target.Round, "waiting_for", o.describeMissingStep()}
	// A fault that lasts recurs with every retry, so an older error is not the cause.
	hasCurrentError := o.lastError.err != nil && time.Since(o.lastError.receivedAt) < currentErrorAge
	if hasCurrentError {
		attributes = append(attributes, "error", o.lastError.err)
	}
	if o.scope.auction != nil {
		attributes = append(attributes, "auction", o.scope.auction.Name)
	}
	// The later rounds of OpenRounds wait for the oldest. A released round without errors is merely large.
	isEarly := o.isCheckingClock.Load() || o.exchange.client.triggers.isOverdueOnlyLocally(o.exchange.client.genesis, o.keyRound)
	if o.throttle.isOldest() && !isEarly && (hasCurrentError || o.release == nil) {
		o.exchange.logWarning("a round is overdue and is being retried", o.describeMissingStep(), attributes...)
	}
	if o.canDeliver() {
		return errors.New("no gateway has sent the release")
	}
	// Starting again discards what has been fetched, so it is only for an opening that has no gateway left to ask.
	if o.hasOtherRoster() && (o.release == nil || !slices.ContainsFunc(o.gateways, (*endpoint).isHealthy)) {
		return restartError{errors.New("the gateways have changed")}
	}
	return nil
}
