package repair

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (s *Repairer) runBackfill(ctx context.Context) error {
	var failed failureSet
	for attemptCount := 0; ctx.Err() == nil; {
		changed, missing := s.store.WatchMissing(), s.store.GetMissing()
		if !missing.IsEmpty() {
			if !s.runPass(ctx, missing, &failed) {
				continue
			}
			if err := s.store.Sync(); err != nil {
				return err
			}
		}
		if failed.lastError == nil {
			attemptCount = 0
		} else if attemptCount++; attemptCount > 1 && attemptCount&(attemptCount-1) == 0 {
			s.config.Log.Warn("no reachable gateway could supply a part of the history",
				"segment_count", len(failed.ids), "attempt_count", attemptCount, "error", failed.lastError)
		}
		s.lostRounds.Store(new(failed.lostRounds))
		s.indexLostRounds(ctx)
		failed.ids, failed.lastError, failed.lostRounds = nil, nil, nil
		wakeup.Wait(ctx, changed, retryInterval)
	}
	return nil
}

// failureSet holds the segments that are not tried again until all others have been.
type failureSet struct {
	mutex     sync.Mutex
	ids       map[segment.ID]bool
	lastError error
	// lostRounds holds the rounds of those segments that no member has.
	lostRounds roundset.Set
}

func (f *failureSet) add(id segment.ID, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ids == nil {
		f.ids = map[segment.ID]bool{}
	}
	f.ids[id], f.lastError = true, err
	if errors.Is(err, segment.ErrNoCopy) {
		f.lostRounds = f.lostRounds.Union(roundset.Set{id.GetRounds()})
	}
}

func (f *failureSet) contains(id segment.ID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.ids[id]
}

// backfillPass is one call of runPass.
type backfillPass struct {
	repairer *Repairer
	failed   *failureSet
	deadline time.Time
	// workers bounds the chunks in flight.
	workers errgroup.Group
	// isCutShort is set once the pass has skipped work because of its deadline.
	isCutShort atomic.Bool
}

// runPass repairs missing, newest first, for up to maxPassDuration. It reports whether it reached the end.
//
// It takes each archive segment just before the rounds that it describes. Archives of a year would
// otherwise delay the newest bids, and their empty rounds would fragment the missing set.
func (s *Repairer) runPass(ctx context.Context, missing segment.Rounds, failed *failureSet) bool {
	pass := &backfillPass{repairer: s, failed: failed, deadline: time.Now().Add(maxPassDuration)}
	pass.workers.SetLimit(workerCount)
	pass.repairSpans(ctx, missing)
	return !pass.isCutShort.Load()
}

// repairSpans fetches several archive segments ahead, so that small rounds do not wait for a round trip in each span.
func (p *backfillPass) repairSpans(ctx context.Context, missing segment.Rounds) {
	var spans errgroup.Group
	spans.SetLimit(workerCount)
	lastStarted := make(chan struct{})
	close(lastStarted)
	for archive := range iterateSpans(missing) {
		if p.isCutShort.Load() {
			break
		}
		newerStarted, started := lastStarted, make(chan struct{})
		lastStarted = started
		spans.Go(func() error {
			p.repairSpan(ctx, archive, newerStarted, started)
			return nil
		})
	}
	_ = spans.Wait() // No goroutine of either group returns an error.
	_ = p.workers.Wait()
}

// iterateSpans yields, newest first, each archive segment that is missing or describes a missing round.
// For the set of an auction that segment is empty, and only groups its key with the neighbouring ones.
func iterateSpans(missing segment.Rounds) iter.Seq[segment.ID] {
	return func(yield func(segment.ID) bool) {
		previousFirst := roundset.MaxRound
		for _, span := range slices.Backward(missing.Bids.Union(missing.Archive)) {
			for round := min(span.Last, previousFirst-1); round >= span.First; round = previousFirst - 1 {
				archive := segment.GetArchiveID(round)
				if previousFirst = archive.Round; !yield(archive) {
					return
				}
			}
		}
	}
}

// repairSpan repairs an archive segment, and then its rounds, newest first and the small ones in batches.
// It starts no round before newerStarted is closed, and closes started once each round has had a worker.
func (p *backfillPass) repairSpan(ctx context.Context, archive segment.ID, newerStarted <-chan struct{}, started chan<- struct{}) {
	s := p.repairer
	listMissingRounds := func() roundset.Set { return s.store.GetMissing().Bids.IntersectRange(archive.GetRounds()) }
	var tasks sync.WaitGroup
	defer tasks.Wait()
	p.startRepair(ctx, &tasks, archive)
	tasks.Wait()
	// The repair of an archive segment also completes its rounds without bids.
	rounds := listMissingRounds()
	var batches []*segment.Batch
	if rounds.Count() > 1 && !p.isCutShort.Load() && len(s.listBatchSources()) > 0 {
		batches, _ = s.store.PlanRepairBatches(archive, rounds, s.sources.getBatchSize()) // Each round's repair meets that error too.
	}
	batchByRound := map[network.Round]*segment.Batch{}
	for _, batch := range batches {
		for _, pending := range batch.ListPending() {
			batchByRound[pending.Round] = batch
		}
	}
	<-newerStarted
	for id := range (segment.Rounds{Bids: rounds}).All() {
		if batch := batchByRound[id.Round]; batch == nil {
			p.startRepair(ctx, &tasks, id)
		} else if len(batches) > 0 && batch == batches[0] {
			batches = batches[1:]
			p.startBatch(ctx, &tasks, batch)
		}
	}
	close(started)
	tasks.Wait()
	for id := range (segment.Rounds{Bids: listMissingRounds()}).All() {
		p.startRepair(ctx, &tasks, id)
	}
}

func (p *backfillPass) startBatch(ctx context.Context, tasks *sync.WaitGroup, batch *segment.Batch) {
	p.startTask(ctx, tasks, func() {
		if wakeup.Sleep(ctx, computePause(p.repairer.config.Genesis, time.Now())) {
			p.repairer.fetchBatch(ctx, batch)
			batch.MarkRepaired()
		}
	})
}

func (p *backfillPass) startRepair(ctx context.Context, tasks *sync.WaitGroup, id segment.ID) {
	s, failed := p.repairer, p.failed
	if failed.contains(id) || !s.store.GetMissing().Contains(id) {
		return
	}
	p.startTask(ctx, tasks, func() {
		if err := s.repairOrSalvage(ctx, id, s.pauseForTriggers(s.newFetch(id))); err != nil {
			failed.add(id, err)
		}
	})
}

// startTask waits for a free worker, unless the pass is over.
func (p *backfillPass) startTask(ctx context.Context, tasks *sync.WaitGroup, task func()) {
	if ctx.Err() != nil || time.Now().After(p.deadline) {
		p.isCutShort.Store(true)
		return
	}
	tasks.Add(1)
	p.workers.Go(func() error {
		defer tasks.Done()
		task()
		return nil
	})
}
