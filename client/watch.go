package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	maxQueuedBatches = 32
	// chunkSize releases share one pairing check, which is a fifth of their cost, and fill the vector kernel.
	chunkSize = 64
	// maxPrefetchedRounds keeps the prefetched schedule entries within the cache.
	maxPrefetchedRounds = 900
)

var errStreamStalled = errors.New("stream stalled")

// WatchReleases yields the verified release of every round from first on, in
// order and without holes. A first of 0 starts with the latest release. The
// sequence survives node failures and outages; an error is its last element.
func (c *Client) WatchReleases(ctx context.Context, first network.Round) iter.Seq2[network.Release, error] {
	return func(yield func(network.Release, error) bool) {
		if err := c.watchReleases(ctx, first, func(release network.Release) bool { return yield(release, nil) }); err != nil {
			yield(network.Release{}, err)
		}
	}
}

// releaseBatch holds unverified releases of consecutive rounds from one stream or poll.
type releaseBatch struct {
	releases []network.Release
	// abort ends the stream that delivered them.
	abort    context.CancelCauseFunc
	isPolled bool
}

// releaseWatch merges the streams of releaseWidth nodes. While those are overdue, it also polls all
// nodes for each round, which passes paused nodes and proxies that buffer streams.
type releaseWatch struct {
	client  *Client
	batches chan *releaseBatch
	tasks   sync.WaitGroup
	// next is the first round that has not been yielded.
	next      atomic.Uint64
	streaming sync.Map // Keys are the endpoints that have a stream.
	lastError atomic.Pointer[error]

	// The fields below belong to the goroutine that yields.
	lastRelease network.Release
	// The next release is expected at dueAt, and from a stream at streamDueAt. Both count
	// from earlier arrivals, so that a wrong local clock affects only the first round.
	dueAt, streamDueAt time.Time
}

func (c *Client) watchReleases(ctx context.Context, next network.Round, yield func(network.Release) bool) error {
	watch := &releaseWatch{client: c, batches: make(chan *releaseBatch, maxQueuedBatches)}
	ctx, cancel := c.bindContext(ctx)
	defer watch.tasks.Wait()
	defer cancel()
	if next == 0 {
		latest, err := c.GetLatestRelease(ctx)
		if err != nil || !yield(latest) {
			return err
		}
		next = latest.Round + 1
	}
	if c.pinned == nil {
		c.distances.waitForNearest(ctx)
	}
	watch.next.Store(uint64(next))
	untilTrigger := max(time.Until(c.genesis.GetTriggerTime(next)), 0)
	watch.dueAt, watch.streamDueAt = time.Now().Add(untilTrigger), time.Now().Add(min(untilTrigger, attemptTimeout))
	for index := range min(releaseWidth, len(c.listReleaseNodes(next))) {
		watch.tasks.Go(func() { watch.maintainStream(ctx, index == 0 && c.pinned == nil) })
	}
	watch.tasks.Go(func() { watch.prefetchEntries(ctx) })
	var pending []*releaseBatch
	for {
		// Fetching the entry before the wait keeps a key change off the live path.
		entry, err := c.waitScheduleEntry(ctx, next)
		if err != nil {
			return err
		}
		if pending, err = watch.receiveBatches(ctx, entry, pending, next); err != nil {
			return err
		}
		for _, chunk := range c.verifyChunks(entry, pending, next) {
			if chunk.err != nil {
				chunk.source.abort(markInvalid(chunk.err))
				pending = slices.DeleteFunc(pending, func(batch *releaseBatch) bool { return batch == chunk.source })
				break
			}
			for _, release := range chunk.releases {
				watch.recordRelease(release, chunk.source.isPolled)
				if !yield(release) {
					return nil
				}
				next++
				watch.next.Store(uint64(next))
			}
		}
	}
}

// recordRelease sets the times at which the successor of a verified release is expected.
func (w *releaseWatch) recordRelease(release network.Release, isPolled bool) {
	now, period := time.Now(), w.client.genesis.GetPeriod()
	w.lastRelease = release
	w.client.triggers.recordRelease(release.Round)
	if isPolled {
		// The search for this release must not postpone that for the next.
		w.dueAt = now.Add(min(w.dueAt.Sub(now), 0) + period)
	} else {
		w.dueAt, w.streamDueAt = now.Add(period), now.Add(period)
	}
}

// pollOverdueRelease delivers the release of round, unless ctx ends before the streams are overdue.
func (w *releaseWatch) pollOverdueRelease(ctx context.Context, entry *network.ScheduleEntry, round network.Round,
	dueAt, streamDueAt time.Time,
) {
	for delay := time.Until(streamDueAt) + hedgeDelay; wakeup.Sleep(ctx, delay); delay = hedgeDelay {
		if release, err := w.client.pollRelease(ctx, entry, round, dueAt); err == nil {
			select {
			case w.batches <- &releaseBatch{releases: []network.Release{release}, abort: func(error) {}, isPolled: true}:
			case <-ctx.Done():
			}
			return
		}
	}
}

// prefetchEntries fetches the schedule entries of overdue rounds while the watch is stalled. An outage
// with short epochs has hundreds, which would otherwise be fetched one by one as its releases arrive.
func (w *releaseWatch) prefetchEntries(ctx context.Context) {
	genesis := w.client.genesis
	for previous := w.next.Load(); wakeup.Sleep(ctx, genesis.GetPeriod()+time.Second); previous = w.next.Load() {
		last := min(genesis.GetDueRound(time.Now()), network.Round(previous)+maxPrefetchedRounds)
		for round := network.Round(previous); round <= last && w.next.Load() == previous; {
			entry, err := w.client.fetchScheduleEntry(ctx, round)
			if err != nil {
				break // The watch reports the errors of the entries that it needs.
			}
			round = entry.Assignment.LastRound + 1
		}
	}
}

// receiveBatches waits until a batch holds next, and adds those that have arrived by then.
func (w *releaseWatch) receiveBatches(ctx context.Context, entry *network.ScheduleEntry, pending []*releaseBatch,
	next network.Round,
) ([]*releaseBatch, error) {
	pollContext, stopPolling := context.WithCancel(ctx)
	defer stopPolling()
	dueAt, streamDueAt := w.dueAt, w.streamDueAt
	w.tasks.Go(func() { w.pollOverdueRelease(pollContext, entry, next, dueAt, streamDueAt) })
	for {
		pending = slices.DeleteFunc(pending, func(batch *releaseBatch) bool { return batch.releases[len(batch.releases)-1].Round < next })
		if findBatch(pending, next) == nil {
			// These are the rest of a stream whose earlier batch was rejected.
			for _, batch := range pending {
				batch.abort(errStreamStalled)
			}
			pending = nil
		} else if len(w.batches) == 0 || len(pending) >= maxQueuedBatches {
			return pending, nil
		}
		select {
		case batch := <-w.batches:
			pending = append(pending, batch)
			if !batch.isPolled && time.Now().After(w.streamDueAt) && batch.releases[len(batch.releases)-1] == w.lastRelease {
				// A stream has caught up, so the polling ends.
				w.streamDueAt = time.Now().Add(w.client.genesis.GetPeriod())
			}
		case <-ctx.Done():
			var err error
			if lastError := w.lastError.Load(); lastError != nil {
				err = *lastError
			}
			return nil, fmt.Errorf("watch round %d: %w", next, explainTimeout(ctx, err))
		}
	}
}

func findBatch(batches []*releaseBatch, round network.Round) *releaseBatch {
	for _, batch := range batches {
		if batch.releases[0].Round <= round && round <= batch.releases[len(batch.releases)-1].Round {
			return batch
		}
	}
	return nil
}

// releaseChunk is consecutive releases of one batch and one assignment, with the result of their verification.
type releaseChunk struct {
	source   *releaseBatch
	releases []network.Release
	err      error
}

// verifyChunks verifies on all cores the consecutive releases from next, as far as
// their schedule entries are cached. One batch at a time, the 600 rounds of a
// ten-minute outage would take a third of the 3 s within which they are due.
func (c *Client) verifyChunks(entry *network.ScheduleEntry, batches []*releaseBatch, next network.Round) (chunks []*releaseChunk) {
	var verifiers errgroup.Group
	verifiers.SetLimit(runtime.GOMAXPROCS(0))
	for source := findBatch(batches, next); source != nil && entry != nil; source, entry = findBatch(batches, next), c.schedule.FindEntry(next) {
		releases, assigned := source.releases[next-source.releases[0].Round:], c.joinExtensions(entry, next+chunkSize-1)
		chunk := &releaseChunk{source: source, releases: releases[:min(network.Round(len(releases)), chunkSize, assigned.Assignment.LastRound+1-next)]}
		chunks, next = append(chunks, chunk), next+network.Round(len(chunk.releases))
		verify := func() error {
			chunk.err = proof.VerifyReleases(c.GetChain(), assigned, chunk.releases)
			return nil
		}
		if findBatch(batches, next) == nil {
			_ = verify() // The last chunk, which is a live round's only one, needs no goroutine.
		} else {
			verifiers.Go(verify)
		}
	}
	_ = verifiers.Wait() // The errors are in the chunks.
	return chunks
}

// joinExtensions returns entry with the rounds of the cached entries that extend its epoch, until it covers last.
// An outage with short epochs has an entry for every few rounds, which need not each cost a pairing check.
func (c *Client) joinExtensions(entry *network.ScheduleEntry, last network.Round) *network.ScheduleEntry {
	joined := *entry
	for assignment := &joined.Assignment; assignment.LastRound < last; {
		extension := c.schedule.FindEntry(assignment.LastRound + 1)
		if extension == nil || extension.Epoch.Hash != entry.Epoch.Hash {
			break
		}
		assignment.LastRound = extension.Assignment.LastRound
	}
	return &joined
}

// maintainStream keeps one stream open, at a node that has no other stream of this watch.
// In an outage every stream stalls and moves on. gatewaysOnly keeps one at the
// gateways, which are the first to hold a backlog's releases.
func (w *releaseWatch) maintainStream(ctx context.Context, gatewaysOnly bool) {
	var retry retryCounter
	for {
		for _, node := range w.client.listReleaseNodes(network.Round(w.next.Load())) {
			if gatewaysOnly && !slices.Contains(w.client.nodes.getMembers(network.RoleGateway), node) {
				continue
			}
			if _, used := w.streaming.LoadOrStore(node, true); used {
				continue
			}
			first := w.next.Load()
			err := fmt.Errorf("%s: %w", node.member.Name, w.readStream(ctx, node))
			w.streaming.Delete(node)
			if isExpired(ctx) {
				return
			}
			w.lastError.Store(&err)
			node.markFailed()
			// A stall has taken a timeout already, and a back-off would delay the end of an outage.
			if w.next.Load() > first || errors.Is(err, errStreamStalled) {
				retry = retryCounter{}
			}
			break
		}
		if !wakeup.Sleep(ctx, retry.drawNextDelay()) {
			return
		}
	}
}

// readStream forwards one node's releases until the stream fails or stalls.
func (w *releaseWatch) readStream(ctx context.Context, node *endpoint) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	genesis, expected := w.client.genesis, network.Round(w.next.Load())
	// A live stream has a message every period, whatever the local clock says.
	stallTimeout := genesis.GetPeriod() + 2*hedgeDelay
	stall := time.AfterFunc(max(stallTimeout, min(time.Until(genesis.GetTriggerTime(expected)), attemptTimeout)+2*hedgeDelay), func() { abort(errStreamStalled) })
	defer stall.Stop()

	stream, err := node.rounds.WatchRounds(ctx, connect.NewRequest(&tuvalov1.WatchRoundsRequest{FirstRound: uint64(expected)}))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer closeStream(stream, func() { abort(nil) })
	for stream.Receive() {
		batch := &releaseBatch{abort: abort}
		for _, message := range stream.Msg().GetReleases() {
			release, err := decodeAnswer((*convert.Reader).ReadRelease, message)
			if err != nil {
				return err
			}
			if release.Round != expected {
				return markInvalid(fmt.Errorf("stream has round %d, expected %d", release.Round, expected))
			}
			batch.releases = append(batch.releases, release)
			expected++
		}
		if len(batch.releases) == 0 {
			continue
		}
		stall.Stop() // A slow consumer is no fault of the node.
		select {
		case w.batches <- batch:
		case <-ctx.Done():
		}
		stall.Reset(stallTimeout)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return getStreamError(stream.Err())
}

// closeStream cancels first, because Close alone waits to drain the response.
func closeStream[T any](stream *connect.ServerStreamForClient[T], cancel func()) {
	cancel()
	_ = stream.Close()
}

// getStreamError explains a stream that ended before it was complete.
func getStreamError(err error) error {
	if err == nil {
		return errors.New("stream ended early")
	}
	return err
}
