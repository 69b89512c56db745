package opening

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
)

const (
	// A stream may always have guaranteedPendingBids loaded and not yet delivered. It
	// may have more while all streams together have fewer than maxPendingBids.
	guaranteedPendingBids = 4096
	maxPendingBids        = bidlog.MaxRoundBids
	// batchesPerWorker bounds a stream's unfinished batches, and so the time for
	// which a large round makes another round wait for a worker.
	batchesPerWorker = 16
	// messageBids is the number of keys that a stream waits for, if it has that many pending, to save messages.
	messageBids = 256
	// maxMessageBytes bounds the sealed bids that one step loads or delivers.
	maxMessageBytes = 256 << 10
	// loadInterval is how often a stream loads new bids while its round is open.
	loadInterval = 20 * time.Millisecond
)

// alwaysReady selects at once.
var alwaysReady = make(chan struct{})

func init() { close(alwaysReady) }

type pendingBid struct {
	index, size uint32
	slot        keySlot
}

func (p *pendingBid) getKey() bid.Key { return p.slot.batch.keys[p.slot.index] }

func listIndexes(bids []pendingBid) []uint64 {
	indexes := make([]uint64, len(bids))
	for i := range bids {
		indexes[i] = uint64(bids[i].index)
	}
	return indexes
}

// output receives a stripe. Each bid is passed to handleLoaded and later to handleKeyed,
// in log order. handleSummary follows the last handleLoaded.
type output interface {
	handleLoaded(bids []pendingBid) error
	handleKeyed(ctx context.Context, opener *bid.Opener, bids []pendingBid) error
	handleSummary(Summary) error
}

// stream opens one stripe. Its bids pass through pending in log order: loaded as they
// are committed, paired once the round key is known, then delivered.
type stream struct {
	service *Service
	stripe  Stripe
	keys    *roundKeys
	output  output

	opener *bid.Opener
	// nextIndex is the first index of the round that has not been loaded.
	nextIndex   uint64
	loadedCount uint64
	// loadedAll is set once the round is closed and all of it has been loaded.
	loadedAll bool
	// hasBacklog is set if the last load stopped before the end of the log.
	hasBacklog bool
	pending    []pendingBid
	// startedCount is the length of the prefix of pending whose batches have been started.
	startedCount int
	// running holds the unfinished batches that this stream started, oldest first.
	running []*keyBatch
}

func (s *stream) run(ctx context.Context) error {
	service, round := s.service, s.stripe.Round
	group, ctx := errgroup.WithContext(ctx)
	openers, summaries := make(chan *bid.Opener, 1), make(chan Summary, 1)
	group.Go(func() error {
		opener, err := s.waitOpener(ctx)
		if err == nil {
			openers <- opener
		}
		return err
	})
	group.Go(func() error {
		root, err := service.Trees.WaitRoot(ctx, round)
		if err != nil {
			return err
		}
		release, err := service.Releases.WaitRelease(ctx, round)
		if err == nil {
			summaries <- Summary{Release: release, Root: root}
		}
		return err
	})
	// Delivery runs on the caller's goroutine; its failure has to cancel the other two.
	err := s.deliverAll(ctx, openers, summaries)
	group.Go(func() error { return err })
	return group.Wait()
}

func (s *stream) waitOpener(ctx context.Context) (*bid.Opener, error) {
	service, round := s.service, s.stripe.Round
	roundKey, err := service.Releases.WaitKey(ctx, round)
	if err != nil {
		return nil, err
	}
	entry, err := service.FetchEntry(ctx, round)
	if err != nil {
		return nil, err
	}
	return s.keys.getOpener(bid.NewTarget(service.NetworkID, entry.Epoch, round), roundKey)
}

// runIndexes replaces run: it passes the bids at indexes to handleKeyed only.
func (s *stream) runIndexes(ctx context.Context, indexes []uint64) (err error) {
	log, round := s.service.Log, s.stripe.Round
	if s.opener, err = s.waitOpener(ctx); err != nil {
		return err
	}
	if err := log.WaitClosed(ctx, round); err != nil {
		return err
	}
	bidCount, err := log.ReadBidCount(round)
	if err != nil {
		return err
	}
	if len(indexes) > 0 && indexes[len(indexes)-1] >= bidCount {
		return fmt.Errorf("%w: index is %d, but round %d has %d bids", ErrNoSuchBid, indexes[len(indexes)-1], round, bidCount)
	}
	err = log.ReadHeaders(round, indexes, s.addPending)
	s.service.pendingCount.Add(int64(len(s.pending)))
	if err != nil {
		return err
	}
	s.loadedAll = true
	return s.deliverAll(ctx, nil, nil)
}

func (s *stream) addPending(header *bidlog.Header) {
	s.pending = append(s.pending, pendingBid{uint32(header.Index), header.Size, s.keys.assignSlot(header)})
}

func (s *stream) deliverAll(ctx context.Context, openers <-chan *bid.Opener, summaries <-chan Summary) (err error) {
	ticker := time.NewTicker(loadInterval)
	defer ticker.Stop()
	s.hasBacklog = true
	for err == nil && (summaries != nil || len(s.pending) > 0) {
		var loadDue, batchDone <-chan struct{}
		var ticks <-chan time.Time
		var summaryDue <-chan Summary
		if s.loadedAll {
			summaryDue = summaries
		} else if len(s.pending) < guaranteedPendingBids || s.service.pendingCount.Load() < maxPendingBids {
			loadDue, ticks = s.service.Log.WatchProgress(), ticker.C
			if s.hasBacklog || s.service.Log.GetProgress().ClosedThrough >= s.stripe.Round {
				loadDue = alwaysReady
			}
		}
		if s.opener != nil && len(s.pending) > 0 {
			s.startBatches()
			batchDone = s.watchNextMessage()
		}
		select {
		case <-ctx.Done():
			err = fmt.Errorf("open round %d: %w", s.stripe.Round, ctx.Err())
		case s.opener = <-openers:
		case <-loadDue:
			err = s.loadBids()
		case <-ticks:
			err = s.loadBids()
		case <-batchDone:
			if batchDone == alwaysReady {
				err = s.deliverKeyed(ctx)
			}
		case summary := <-summaryDue:
			summaries, summary.BidCount = nil, s.loadedCount
			err = s.output.handleSummary(summary)
		}
	}
	return err
}

// loadBids appends at most one message of the stripe's newly committed bids to pending.
func (s *stream) loadBids() error {
	// The close is read first: a scan that starts after it and reaches the end has seen every bid.
	closed := s.service.Log.GetProgress().ClosedThrough >= s.stripe.Round
	first, size := len(s.pending), uint32(0)
	err := s.service.Log.ScanHeaders(s.stripe.Round, s.nextIndex, func(header *bidlog.Header) bool {
		s.nextIndex = header.Index + 1
		if s.stripe.contains(&header.Encapsulation) {
			s.addPending(header)
			size += header.Size
		}
		return size < maxMessageBytes
	})
	loaded := s.pending[first:]
	s.service.pendingCount.Add(int64(len(loaded)))
	s.loadedCount += uint64(len(loaded))
	s.hasBacklog = size >= maxMessageBytes
	s.loadedAll = closed && !s.hasBacklog
	if err != nil || len(loaded) == 0 {
		return err
	}
	return s.output.handleLoaded(loaded)
}

// startBatches queues the pairings of the oldest pending bids. It always covers the first.
func (s *stream) startBatches() {
	for len(s.running) > 0 && s.running[0].isDone() {
		s.running = s.running[1:]
	}
	service, opener := s.service, s.opener
	for ; s.startedCount < len(s.pending); s.startedCount++ {
		if s.startedCount > 0 && len(s.running) >= batchesPerWorker*service.WorkerCount {
			return
		}
		if batch := s.pending[s.startedCount].slot.batch; s.keys.claimBatch(batch) {
			s.running = append(s.running, batch)
			service.pool.submitTask(func() {
				batch.keys, batch.requests = opener.DeriveKeys(batch.requests), nil
				service.pairingCount.Add(uint64(len(batch.keys)))
				close(batch.done)
			})
		}
	}
}

// watchNextMessage returns the channel of the last unfinished batch of the next message, or alwaysReady.
func (s *stream) watchNextMessage() <-chan struct{} {
	for _, pending := range slices.Backward(s.pending[:min(s.startedCount, messageBids)]) {
		if !pending.slot.batch.isDone() {
			return pending.slot.batch.done
		}
	}
	return alwaysReady
}

// deliverKeyed delivers one message of the leading pending bids whose keys are known.
func (s *stream) deliverKeyed(ctx context.Context) error {
	count := 0
	for size := uint32(0); count < s.startedCount && size < maxMessageBytes && s.pending[count].slot.batch.isDone(); count++ {
		size += s.pending[count].size
	}
	keyed := s.pending[:count]
	s.pending, s.startedCount = s.pending[count:], s.startedCount-count
	s.service.pendingCount.Add(-int64(count))
	s.startBatches()
	return s.output.handleKeyed(ctx, s.opener, keyed)
}
