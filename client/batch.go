package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A bid is sent at once unless a request left less than batchSpacing ago, maxActiveBatches
// are in flight or the uploadWindow is full. Otherwise it joins the next batch.
const (
	// batchSpacing trades up to this delay for fewer requests, each of which costs a gateway as much as
	// several bids. See journal/intake-speed.md.
	batchSpacing     = 3 * time.Millisecond
	maxActiveBatches = 64
	// With distant gateways the spacing grows, up to maxBatchSpacing, so that about pacedBatchCount
	// requests are in flight. Otherwise maxActiveBatches would leave at once, and then none for a round trip.
	pacedBatchCount = 40
	maxBatchSpacing = 25 * time.Millisecond
	// overloadBatchSpacing leaves a gateway that sheds bids more of its time for them.
	overloadBatchSpacing = 15 * time.Millisecond
	// fullBatchBids queued bids are worth a request without waiting for more.
	fullBatchBids = 64
	maxBatchBids  = 1024
	// maxBatchBytes leaves room for one more bid and the framing below 1 MiB, nginx's default limit on a request.
	maxBatchBytes = 1<<20 - 32<<10
	maxQueuedBids = 1 << 14
	// Hedges may repeat hedgeBurstBids bids at once and hedgedBidsPerSecond on average. That covers a
	// silent gateway, but not an overloaded log, where every hedge adds to the overload.
	hedgeBurstBids      = 4 * maxBatchBids
	hedgedBidsPerSecond = 1000
	// minSubmitHedgeDelay leaves room for a slow fsync or a garbage collection.
	minSubmitHedgeDelay = 25 * time.Millisecond
)

// submission is one bid on its way from Submit to a batch.
type submission struct {
	ctx      context.Context
	sealed   *bid.Sealed
	position *Position         // Nil for a bid without an order.
	outcome  chan batchOutcome // Capacity 1.
	// copyCount is the number of requests with the bid that a gateway may have acted on.
	copyCount atomic.Int32

	mutex     sync.Mutex
	batch     *batch
	abandoned bool
}

// batchOutcome holds a gateway's unverified verdict on one bid, or an error.
type batchOutcome struct {
	gateway *endpoint
	verdict *tuvalov1.Verdict
	// verifier is shared by the verdicts of one response.
	verifier *proof.ReceiptVerifier
	err      error
	// copyCount is the number of requests with the bid that may have reached a gateway.
	copyCount int
	// isExposed is set if the bid was withheld because its round is due. The outcome then has only lastError.
	isExposed bool
	// lastError is the last failure of a request that could have delivered the bid in time, or nil.
	lastError error
}

// batch is one request, which is repeated until a gateway answers it or all of
// its submitters have left.
type batch struct {
	submissions  []*submission
	byteCount    int
	windowEntry  *windowEntry
	ctx          context.Context
	cancel       context.CancelFunc
	waitingCount atomic.Int32
	lastError    atomic.Pointer[error]
	isAnswered   atomic.Bool
	// wasInterrupted is set once a reset has ended one of its requests.
	wasInterrupted atomic.Bool
}

// add takes a submission unless its submitter has left.
func (b *batch) add(item *submission) {
	item.mutex.Lock()
	defer item.mutex.Unlock()
	if !item.abandoned && item.ctx.Err() == nil {
		item.batch = b
		b.submissions = append(b.submissions, item)
		b.byteCount += len(item.sealed.Bytes())
		b.waitingCount.Add(1)
	}
}

// leave cancels the batch once nobody waits for it, and reports whether it did.
func (b *batch) leave() bool {
	last := b.waitingCount.Add(-1) == 0
	if last {
		b.cancel()
	}
	return last
}

func (b *batch) getLastError() error {
	if pointer := b.lastError.Load(); pointer != nil {
		return *pointer
	}
	return nil
}

// sendInBatch queues a bid and waits for a gateway's verdict or the end of ctx.
func (c *Client) sendInBatch(ctx context.Context, sealed *bid.Sealed, position *Position) batchOutcome {
	if position != nil {
		position.waitForPredecessors(ctx)
	}
	item := &submission{ctx: ctx, sealed: sealed, position: position, outcome: make(chan batchOutcome, 1)}
	queue := c.submissions
	for {
		select {
		case queue <- item:
			if queue = nil; position != nil && ctx.Err() == nil {
				position.markQueued()
			}
		case outcome := <-item.outcome:
			item.batch.leave() // The batch may go on for other bids, after a split.
			return outcome
		case <-ctx.Done():
			return item.abandon(ctx)
		case <-c.lifetime.Done():
			return item.abandon(c.lifetime)
		}
	}
}

// abandon withdraws the submission because ended is done.
func (s *submission) abandon(ended context.Context) batchOutcome {
	s.mutex.Lock()
	s.abandoned = true
	joined := s.batch
	s.mutex.Unlock()
	if joined == nil {
		return batchOutcome{err: context.Cause(ended)}
	}
	// While others keep the batch alive, it can still deliver this bid.
	outcome := batchOutcome{copyCount: 1}
	if joined.leave() {
		if outcome = <-s.outcome; outcome.err == nil {
			return outcome
		}
	}
	outcome.err = explainTimeout(ended, joined.getLastError())
	return outcome
}

// dispatchBatches moves queued bids into batches until ctx ends.
func (c *Client) dispatchBatches(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	sender := &batchSender{client: c, latency: &c.latency, hedges: rate.NewLimiter(hedgedBidsPerSecond, hedgeBurstBids)}
	sender.firstHedges = rate.NewLimiter(rate.Every(hedgeDelay/2), 1)
	sender.maxBytes.Store(maxBatchBytes)
	slots, window := make(chan struct{}, maxActiveBatches), newUploadWindow()
	for {
		slots <- struct{}{} // Every sender frees its slot when ctx ends.
		next := &batch{}
		next.ctx, next.cancel = context.WithCancel(ctx)
		next.waitingCount.Add(1) // Held while the batch is being filled.
		maxBytes := min(window.waitForSpace(ctx), int(sender.maxBytes.Load()))
		for len(next.submissions) == 0 || (len(c.submissions) > 0 && len(next.submissions) < maxBatchBids && next.byteCount < maxBytes) {
			select {
			case item := <-c.submissions:
				next.add(item)
			case <-ctx.Done():
				if len(next.submissions) == 0 {
					return
				}
			}
		}
		next.leave()
		if len(slots) > pacedBatchCount/4 {
			c.distances.requestMeasurement() // Before the first answers, which may be seconds away.
		}
		next.windowEntry = window.addBatch(next.byteCount)
		senders.Go(func() {
			sender.sendBids(next, next.submissions)
			next.windowEntry.removeBatch(next.isAnswered.Load())
			next.cancel()
			<-slots
			if sender.latency.getMean() > 2*nearMargin { // The gateways may be in several regions.
				c.distances.requestMeasurement()
			}
		})
		if len(c.submissions) < fullBatchBids {
			wakeup.Sleep(ctx, sender.getBatchSpacing())
		}
	}
}

// batchSender holds what a client learns from its requests.
type batchSender struct {
	client  *Client
	latency *submitLatencies
	hedges  *rate.Limiter
	// firstHedges replaces hedges until a gateway has answered.
	firstHedges *rate.Limiter
	// maxBytes is maxBatchBytes until a proxy refuses a smaller request.
	maxBytes atomic.Int64
	// overloadedAt is when a gateway last shed a bid.
	overloadedAt atomic.Pointer[time.Time]
}

// sendBids gives each of items, which belong to b, its outcome.
func (s *batchSender) sendBids(b *batch, items []*submission) {
	// A repetition keeps the batch's part of the upload window, which its successors would otherwise fill.
	var retry retryCounter
	for items = s.sendUntilAnswered(b, items); len(items) > 0; {
		if items = s.sendUntilAnswered(b, items); len(items) > 0 {
			wakeup.Sleep(b.ctx, retry.drawNextDelay())
		}
	}
}

// sendUntilAnswered returns those of items that have to be sent again, and gives the others their outcomes.
func (s *batchSender) sendUntilAnswered(b *batch, items []*submission) (remaining []*submission) {
	bids, byteCount := make([][]byte, len(items)), 0
	for index, item := range items {
		bids[index], byteCount = item.sealed.Bytes(), byteCount+len(item.sealed.Bytes())
	}
	addCopies := func(count int32) {
		for _, item := range items {
			item.copyCount.Add(count)
			item.sealed.AddWrittenCopies(int(count))
		}
	}
	hasExposedBid := func() bool {
		return slices.ContainsFunc(items, func(item *submission) bool { return item.sealed.IsExposed() })
	}
	checkSecrecy := func() (hasUnsentBid, isExposed bool, timeUntilDue time.Duration) {
		var earliest *bid.Sealed
		for _, item := range items {
			if item.sealed.IsUnsent() && (earliest == nil || item.sealed.Round < earliest.Round) {
				earliest = item.sealed
			}
		}
		if earliest == nil {
			return false, false, 0
		}
		triggers := &s.client.triggers
		return true, earliest.IsExposed(), triggers.estimateTimeUntilDue(s.client.genesis, earliest.Round) - triggers.sendMargin
	}
	type answer struct {
		isTooLarge bool
		// hasExposedBid is set if the request was withheld, because a round became due while its bid was waiting.
		hasExposedBid bool
	}
	// The hedge delay grows with the latency, so that overload is not multiplied.
	start, answers := time.Now(), &batchAnswers{items: items}
	answers.timeout = min(max(2*s.client.genesis.GetPeriod(), hedgeDelay)+2*s.latency.getMean(), maxHedgeWait)
	orderGateways := s.latency.preferNear
	if hasOrderedBid(items) {
		orderGateways = s.latency.preferPinned
	}
	plan := callPlan{
		listNodes:  func() []*endpoint { return orderGateways(s.client.nodes.listGateways()) },
		baseDelay:  s.getBaseHedgeDelay(),
		extraDelay: 2 * s.latency.getMean(),
		isUpload:   true,
		allowHedge: func() bool {
			return !answers.hasAnswer() && b.windowEntry.tryAddHedge(byteCount, func() bool { return s.allowHedge(len(items), time.Since(start)) })
		},
	}
	pacer := newCopyPacer()
	result, err := callNodes(b.ctx, s.client, plan, func(ctx context.Context, gateway *endpoint) (_ answer, err error) {
		if b.wasInterrupted.Load() {
			_, _, timeUntilDue := checkSecrecy()
			finishCopy := pacer.waitForSlot(ctx, timeUntilDue)
			defer func() { finishCopy(err) }()
			if ctx.Err() != nil {
				return answer{}, ctx.Err()
			}
		}
		if hasExposedBid() {
			// An answer to a pending copy is cheaper than an inclusion proof for each bid, but must not delay a bid that can still be sent.
			if !slices.ContainsFunc(items, func(item *submission) bool { return !item.sealed.IsExposed() }) {
				answers.waitForPendingCopies(ctx)
			}
			return answer{hasExposedBid: true}, nil
		}
		gate := &uploadGate{checkSecrecy: checkSecrecy, allowUpload: func() bool {
			if hasExposedBid() {
				return false
			}
			addCopies(1)
			return true
		}}
		if b.wasInterrupted.Load() {
			gate.isolatedRound = slices.MinFunc(items, func(x, y *submission) int { return cmp.Compare(x.sealed.Round, y.sealed.Round) }).sealed.Round
		}
		answers.startCopy()
		requestContext, releaseTransport := context.WithCancel(ctx)
		request := &tuvalov1.SubmitBidsRequest{Bids: bids, AcceptReceiptPaths: true, IncludeReceivedAt: true, Positions: encodePositions(items)}
		verdicts, err := s.sendRequest(gate.attachTo(requestContext), gateway, request)
		releaseTransport()
		gate.finishRequest()
		if !gate.isAllowed || gate.isWithheld {
			verdicts = nil
		} else if err == nil {
			// Only verdicts show that a gateway has the bids. Its error may precede the request's body.
			for _, item := range items {
				item.sealed.AddSentCopies(1)
			}
		}
		gate.checkUploads()
		if gate.wasInterrupted() {
			b.wasInterrupted.Store(true)
		}
		answers.finishCopy(gateway, verdicts)
		switch {
		case gate.isWithheld:
			return answer{hasExposedBid: true}, nil
		case gate.isAllowed && hasStoredNothing(err):
			addCopies(-1)
		case !gate.isAllowed && err == nil:
			return answer{}, markInvalid(errors.New("verdicts for bids that were not sent"))
		}
		if isTooLargeForProxy(err) && len(items) > 1 {
			return answer{isTooLarge: true}, nil
		}
		if err != nil && ctx.Err() == nil {
			b.lastError.Store(new(fmt.Errorf("%s: %w", gateway.member.Name, err)))
		}
		if err == nil {
			answers.waitForOtherCopies(ctx)
		}
		return answer{}, err
	})
	// No attempt outlives callNodes.
	if answers.hasAnswer() {
		b.isAnswered.Store(true)
		for index, item := range items {
			if outcome := answers.outcomes[index]; isPredecessorMissing(outcome.verdict) {
				b.lastError.Store(new(fmt.Errorf("%s: %s", outcome.gateway.member.Name, outcome.verdict.GetRefusal().GetMessage())))
				item.copyCount.Add(-1)
				item.sealed.AddSentCopies(-1) // The repetition must not be sent once the round is due.
				remaining = append(remaining, item)
				continue
			}
			answers.outcomes[index].copyCount = int(item.copyCount.Load())
			item.outcome <- answers.outcomes[index]
		}
		return remaining
	}
	if result.hasExposedBid {
		return refuseExposedBids(items)
	}
	if result.isTooLarge {
		s.maxBytes.Store(min(s.maxBytes.Load(), int64(byteCount/2)))
		// A single bid may be too large as well, and is then repeated until its submitter leaves.
		var halves sync.WaitGroup
		halves.Go(func() { s.sendBids(b, items[:len(items)/2]) })
		s.sendBids(b, items[len(items)/2:])
		halves.Wait()
		return nil
	}
	for _, item := range items {
		item.outcome <- batchOutcome{err: err, copyCount: int(item.copyCount.Load())}
	}
	return nil
}

// refuseExposedBids gives each exposed bid of items its outcome, and returns the others.
func refuseExposedBids(items []*submission) (remaining []*submission) {
	for _, item := range items {
		if item.sealed.IsExposed() {
			item.outcome <- batchOutcome{isExposed: true, lastError: item.batch.getLastError()}
		} else {
			remaining = append(remaining, item)
		}
	}
	return remaining
}

func (s *batchSender) sendRequest(ctx context.Context, gateway *endpoint, request *tuvalov1.SubmitBidsRequest) ([]*tuvalov1.Verdict, error) {
	gateway.pendingBidCount.Add(int64(len(request.Bids)))
	defer gateway.pendingBidCount.Add(-int64(len(request.Bids)))
	start := time.Now()
	response, err := gateway.bids.SubmitBids(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	s.client.warnOfIncompleteRounds(response.Msg.GetIncompleteRounds())
	for _, index := range response.Msg.GetIncompleteAuctionVerdicts() {
		if verdicts := response.Msg.GetVerdicts(); int(index) < len(verdicts) {
			s.client.warnOfIncompleteRounds([]uint64{verdicts[index].GetReceipt().GetRound()})
		}
	}
	verdicts := response.Msg.GetVerdicts()
	if len(verdicts) != len(request.Bids) {
		return nil, markInvalid(fmt.Errorf("%d verdicts for %d bids", len(verdicts), len(request.Bids)))
	}
	if len(request.Positions) > 0 && !response.Msg.GetIsOrdered() {
		return nil, markInvalid(errors.New("the gateway has ignored the order of the bids; upgrade every gateway of the market"))
	}
	s.latency.addSample(gateway, time.Since(start))
	if slices.ContainsFunc(verdicts, isShed) {
		s.overloadedAt.Store(new(time.Now()))
	}
	return verdicts, nil
}

func (s *batchSender) getBatchSpacing() time.Duration {
	spacing := batchSpacing
	if s.isOverloaded() {
		spacing = overloadBatchSpacing
	}
	return min(max(spacing, s.latency.getMean()/pacedBatchCount), maxBatchSpacing)
}

// getBaseHedgeDelay lets a hedge reach the round of its bids, although the period is shorter than hedgeDelay.
func (s *batchSender) getBaseHedgeDelay() time.Duration {
	if s.latency.getMean() == 0 {
		return hedgeDelay
	}
	return min(max(s.client.genesis.GetPeriod()/4, minSubmitHedgeDelay), hedgeDelay)
}

// allowHedge reports whether a request of bidCount bids that has been unanswered for silence may also go to another gateway.
func (s *batchSender) allowHedge(bidCount int, silence time.Duration) bool {
	meanLatency := s.latency.getMean()
	if meanLatency == 0 {
		// The silence may be mere distance. One hedge at a time finds a working gateway without doubling the load.
		return s.firstHedges.Allow()
	}
	// A short silence is often no failure, so it leaves half of the burst for the long ones.
	hasBudget := silence >= hedgeDelay || s.hedges.Tokens() >= float64(hedgeBurstBids/2+bidCount)
	return silence > 2*meanLatency && hasBudget && !s.isOverloaded() && s.hedges.AllowN(time.Now(), bidCount)
}

// isOverloaded reports whether a gateway has shed a bid within the last second. Silence is then a queue, not a failure.
func (s *batchSender) isOverloaded() bool {
	shedAt := s.overloadedAt.Load()
	return shedAt != nil && time.Since(*shedAt) < time.Second
}

// isTooLargeForProxy reports whether a proxy has refused to forward a request. A node reports its own limits as Connect errors.
func isTooLargeForProxy(err error) bool {
	failure, isFromProxy := errors.AsType[*proxyerror.Error](err)
	return isFromProxy && failure.Status == http.StatusRequestEntityTooLarge
}

// hasStoredNothing reports whether a SubmitBids request that failed with err certainly had no effect.
func hasStoredNothing(err error) bool {
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		return failure.Op == "dial" || failure.Op == "proxyconnect"
	}
	failure, ok := errors.AsType[*connect.Error](err)
	return isTooLargeForProxy(err) || (ok && failure.Meta().Get(convert.NothingStoredHeader) == "true")
}
