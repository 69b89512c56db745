package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// A bid is sent at once unless a request left less than batchSpacing ago or
// maxActiveBatches are in flight. Otherwise it joins the next batch.
const (
	// batchSpacing trades under a millisecond per bid for far fewer probes and Raft messages. See journal/gateway-latency.md.
	batchSpacing     = 900 * time.Microsecond
	maxActiveBatches = 64
	// With distant gateways the spacing grows, up to maxBatchSpacing, so that about pacedBatchCount
	// requests are in flight. Otherwise maxActiveBatches would leave at once, and then none for a round trip.
	pacedBatchCount = 40
	maxBatchSpacing = 10 * time.Millisecond
	// fullBatchBids queued bids are worth a request without waiting for more.
	fullBatchBids = 64
	maxBatchBids  = 1024
	// maxBatchBytes leaves room for one more bid below the gateway's limit of 4 MiB.
	maxBatchBytes = 1 << 20
	maxQueuedBids = 1 << 14
	// Hedges may repeat hedgeBurstBids bids at once and hedgedBidsPerSecond on average. That covers a
	// silent gateway, but not an overloaded log, where every hedge adds to the overload.
	hedgeBurstBids      = 4 * maxBatchBids
	hedgedBidsPerSecond = 1000
)

// submission is one bid on its way from Submit to a batch.
type submission struct {
	ctx     context.Context
	data    []byte
	outcome chan batchOutcome // Capacity 1.

	mutex     sync.Mutex
	batch     *batch
	abandoned bool
}

// batchOutcome holds a gateway's unverified verdict on one bid, or an error.
type batchOutcome struct {
	gateway *endpoint
	verdict *tuvalov1.Verdict
	err     error
	// copyCount is the number of requests with the bid that may have reached a gateway.
	copyCount int
}

// batch is one request, which is repeated until a gateway answers it or all of
// its submitters have left.
type batch struct {
	submissions  []*submission
	byteCount    int
	ctx          context.Context
	cancel       context.CancelFunc
	waitingCount atomic.Int32
	copyCount    atomic.Int32
	lastError    atomic.Pointer[error]
}

// add takes a submission unless its submitter has left.
func (b *batch) add(item *submission) {
	item.mutex.Lock()
	defer item.mutex.Unlock()
	if !item.abandoned && item.ctx.Err() == nil {
		item.batch = b
		b.submissions = append(b.submissions, item)
		b.byteCount += len(item.data)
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

// sendInBatch queues a bid and waits for a gateway's verdict or the end of ctx.
func (c *Client) sendInBatch(ctx context.Context, data []byte) batchOutcome {
	item := &submission{ctx: ctx, data: data, outcome: make(chan batchOutcome, 1)}
	queue := c.submissions
	for {
		select {
		case queue <- item:
			queue = nil
		case outcome := <-item.outcome:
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
	var lastError error
	if pointer := joined.lastError.Load(); pointer != nil {
		lastError = *pointer
	}
	outcome.err = explainTimeout(ended, lastError)
	return outcome
}

// dispatchBatches moves queued bids into batches until ctx ends.
func (c *Client) dispatchBatches(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	latency := submitLatencies{gateways: map[*endpoint]gatewayLatency{}}
	hedges := rate.NewLimiter(hedgedBidsPerSecond, hedgeBurstBids)
	slots := make(chan struct{}, maxActiveBatches)
	for {
		slots <- struct{}{} // Every sender frees its slot when ctx ends.
		next := &batch{}
		next.ctx, next.cancel = context.WithCancel(ctx)
		next.waitingCount.Add(1) // Held while the batch is being filled.
		for len(next.submissions) == 0 || (len(c.submissions) > 0 && len(next.submissions) < maxBatchBids && next.byteCount < maxBatchBytes) {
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
		senders.Go(func() {
			c.sendBatch(next, &latency, hedges)
			<-slots
		})
		if len(c.submissions) < fullBatchBids {
			wakeup.Sleep(ctx, min(max(batchSpacing, latency.getMean()/pacedBatchCount), maxBatchSpacing))
		}
	}
}

func (c *Client) sendBatch(b *batch, latency *submitLatencies, hedges *rate.Limiter) {
	defer b.cancel()
	request := &tuvalov1.SubmitBidsRequest{Bids: make([][]byte, len(b.submissions))}
	for index, item := range b.submissions {
		request.Bids[index] = item.data
	}
	type answer struct {
		gateway  *endpoint
		verdicts []*tuvalov1.Verdict
	}
	// The hedge delay grows with the latency, so that overload is not multiplied.
	plan := callPlan{
		listNodes:  func() []*endpoint { return latency.preferNear(c.nodes.listGateways()) },
		extraDelay: 2 * latency.getMean(),
		allowHedge: func() bool { return hedges.AllowN(time.Now(), len(request.Bids)) },
	}
	result, err := callNodes(b.ctx, c, plan, func(ctx context.Context, gateway *endpoint) (answer, error) {
		b.copyCount.Add(1)
		gateway.pendingBidCount.Add(int64(len(request.Bids)))
		defer gateway.pendingBidCount.Add(-int64(len(request.Bids)))
		start := time.Now()
		response, err := gateway.bids.SubmitBids(ctx, connect.NewRequest(request))
		if err == nil && len(response.Msg.GetVerdicts()) != len(request.Bids) {
			err = markInvalid(fmt.Errorf("%d verdicts for %d bids", len(response.Msg.GetVerdicts()), len(request.Bids)))
		}
		if err != nil {
			if dialError := (*net.OpError)(nil); errors.As(err, &dialError) && dialError.Op == "dial" {
				b.copyCount.Add(-1)
			}
			if ctx.Err() == nil {
				named := fmt.Errorf("%s: %w", gateway.member.Name, err)
				b.lastError.Store(&named)
			}
			return answer{}, err
		}
		latency.addSample(gateway, time.Since(start))
		return answer{gateway, response.Msg.GetVerdicts()}, nil
	})
	for index, item := range b.submissions {
		outcome := batchOutcome{gateway: result.gateway, err: err, copyCount: int(b.copyCount.Load())}
		if err == nil {
			outcome.verdict = result.verdicts[index]
		}
		item.outcome <- outcome
	}
}
