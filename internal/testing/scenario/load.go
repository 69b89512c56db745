package scenario

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// sealBatchSize bids are sealed by one goroutine. Small batches spread the
	// generator's CPU use evenly over time.
	sealBatchSize  = 16
	submitTimeout  = 20 * time.Second
	maxActiveBids  = 500_000
	sealingTimeout = 20 * time.Second
)

// sealBatch holds consecutive bids of the plan between sealing and sending.
type sealBatch struct {
	plan    []plannedBid
	records []checker.Bid
	sealed  []*bid.Sealed
	ready   chan struct{}
}

// generator seals and submits the bids of one market.
type generator struct {
	client *client.Client
	dial   dialFunc
	// waitToSend sleeps until the send time of a bid.
	waitToSend func(context.Context, checker.Instant)
	options    Clients
	traders    []ed25519.PrivateKey
	plan       []plannedBid
	// connections is keyed by getConnectionIndex. It is nil if the traders share client.
	connections map[int32]*traderConnection
	// onOutcome, if it is set, is called after each submission.
	onOutcome func(trader ed25519.PrivateKey, sealed *bid.Sealed, record checker.Bid)
	// records has one element per planned bid. Each is written by one goroutine at a time.
	records        []checker.Bid
	encapsulations sync.Map // encapsulationKey to *bid.Encapsulation
}

func newGenerator(connection *client.Client, options *Options) *generator {
	g := &generator{client: connection, dial: options.getDialer(), waitToSend: sleepPrecisely}
	if options.Simulation != nil {
		// Virtual time does not advance during a system call.
		g.waitToSend = func(ctx context.Context, instant checker.Instant) { sleepUntil(ctx, instant) }
	}
	return g
}

type encapsulationKey struct {
	trader int32
	round  network.Round
}

func (g *generator) runLoad(ctx context.Context, startRound network.Round) error {
	start := (&checker.History{Genesis: *g.client.GetChain().Genesis}).GetTriggerTime(startRound)
	g.records = make([]checker.Bid, len(g.plan))
	for index, planned := range g.plan {
		g.records[index] = checker.Bid{
			Trader:      network.GetIdentity(g.traders[planned.trader]),
			Round:       startRound + network.Round(planned.roundOffset),
			ScheduledAt: start.Add(planned.sendOffset),
		}
	}
	batches := make(chan *sealBatch, len(g.plan)/sealBatchSize+1)
	var sealing sync.WaitGroup
	defer sealing.Wait()
	sealing.Go(func() { g.sealAll(ctx, batches) })

	var submissions errgroup.Group
	submissions.SetLimit(maxActiveBids)
	for batch := range batches {
		<-batch.ready
		for index, sealed := range batch.sealed {
			if record := &batch.records[index]; sealed != nil && ctx.Err() == nil {
				g.waitToSend(ctx, record.ScheduledAt)
				submissions.Go(func() error {
					trader := batch.plan[index].trader
					g.submit(ctx, trader, sealed, record)
					if g.onOutcome != nil {
						g.onOutcome(g.traders[trader], sealed, *record)
					}
					return nil
				})
			}
		}
	}
	_ = submissions.Wait() // Outcomes go to the records.
	for _, connection := range g.connections {
		connection.http.CloseIdleConnections()
	}
	return ctx.Err()
}

func (g *generator) sealAll(ctx context.Context, batches chan<- *sealBatch) {
	defer close(batches)
	var workers errgroup.Group
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)*3/4))
	for first := 0; first < len(g.plan) && sleepUntil(ctx, g.records[first].ScheduledAt.Add(-g.options.SealAhead.Duration)); first += sealBatchSize {
		records := g.records[first:min(first+sealBatchSize, len(g.plan))]
		batch := &sealBatch{plan: g.plan[first:], records: records, sealed: make([]*bid.Sealed, len(records)), ready: make(chan struct{})}
		batches <- batch
		workers.Go(func() error {
			defer close(batch.ready)
			ctx, cancel := context.WithTimeout(ctx, sealingTimeout)
			defer cancel()
			for index := range records {
				var err error
				if batch.sealed[index], err = g.seal(ctx, batch.plan[index], &records[index]); err != nil {
					records[index].SentAt = records[index].ScheduledAt
					recordOutcome(&records[index], err)
				}
			}
			return nil
		})
	}
	_ = workers.Wait() // Outcomes go to the records.
}

func (g *generator) seal(ctx context.Context, planned plannedBid, record *checker.Bid) (*bid.Sealed, error) {
	key := encapsulationKey{planned.trader, record.Round}
	encapsulation, found := g.encapsulations.Load(key)
	if !found {
		var err error
		if encapsulation, err = g.client.Prepare(ctx, g.traders[planned.trader], record.Round); err != nil {
			return nil, err
		}
		if g.options.ReuseEncapsulation {
			encapsulation, _ = g.encapsulations.LoadOrStore(key, encapsulation)
		}
	}
	return sealRandomPayload(encapsulation.(*bid.Encapsulation), int(planned.payloadSize), record)
}

func sealRandomPayload(encapsulation *bid.Encapsulation, size int, record *checker.Bid) (*bid.Sealed, error) {
	payload := make([]byte, size)
	rand.Read(payload)
	record.ID, record.PayloadHash = bid.NewID(), sha256.Sum256(payload)
	return encapsulation.Seal(record.ID, payload)
}

func (g *generator) submit(ctx context.Context, trader int32, sealed *bid.Sealed, record *checker.Bid) {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	record.SentAt = checker.Now()
	if connection := g.connections[g.options.getConnectionIndex(trader)]; connection != nil {
		connection.submitBid(ctx, sealed, record)
		return
	}
	_, err := g.client.Submit(ctx, sealed)
	recordOutcome(record, err)
}

func recordOutcome(record *checker.Bid, err error) {
	record.AnsweredAt = checker.Now()
	_, refused := errors.AsType[*client.RefusalError](err)
	switch {
	case err == nil:
		record.Outcome = checker.OutcomeAcknowledged
		return
	case errors.Is(err, client.ErrTooLate):
		record.Outcome = checker.OutcomeTooLate
	case errors.Is(err, client.ErrUnscheduled):
		record.Outcome = checker.OutcomeUnscheduled
	case errors.Is(err, client.ErrRateLimited), errors.Is(err, client.ErrRoundFull), errors.Is(err, client.ErrNotSent):
		record.Outcome = checker.OutcomeOverloaded
	case refused:
		record.Outcome = checker.OutcomeRefused
	}
	record.Error = err.Error()
}

// sleepUntil reports false if ctx ends first.
func sleepUntil(ctx context.Context, instant checker.Instant) bool {
	select {
	case <-ctx.Done():
	case <-time.After(instant.Sub(checker.Now())):
	}
	return ctx.Err() == nil
}

// sleepPrecisely avoids the runtime's timers for the last part, because they
// are up to a millisecond late, which would count as acknowledgement latency.
func sleepPrecisely(ctx context.Context, instant checker.Instant) {
	const margin = 2 * time.Millisecond
	if instant.Sub(checker.Now()) > margin {
		sleepUntil(ctx, instant.Add(-margin))
	}
	for remaining := instant.Sub(checker.Now()); remaining > 0 && ctx.Err() == nil; remaining = instant.Sub(checker.Now()) {
		timeout := unix.NsecToTimeval(remaining.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // A signal only shortens the sleep.
	}
}
