package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// statusReader reads the log's state for the bids that are shed. However many requests are shed, it has at most one
// call to the leader and one read in flight. A read per request would cost as much as the checks that shedding saves.
type statusReader struct {
	log                 *bidlog.Log
	catchUpDue, readDue chan struct{}

	mutex   sync.Mutex
	pending []*statusRead
	// currentAt is when the last successful catch-up began.
	currentAt time.Time
}

// statusRead is one request's part of a read.
type statusRead struct {
	submissions []*bidlog.Submission
	// The read sees everything that was committed at arrivedAt.
	arrivedAt time.Time
	// isTaken and isCancelled exclude each other, and require the reader's mutex.
	isTaken, isCancelled bool

	// done is closed once err or the other results are set. progress is not newer than statuses.
	done     chan struct{}
	progress *bidlog.Progress
	statuses []bidlog.AdmissionStatus
	err      error
}

func newStatusReader(log *bidlog.Log) *statusReader {
	return &statusReader{log: log, catchUpDue: make(chan struct{}, 1), readDue: make(chan struct{}, 1)}
}

// readCurrent sets the results of read. It returns errLagging if the replica has not caught up within catchUpTimeout.
func (r *statusReader) readCurrent(ctx context.Context, read *statusRead, catchUpTimeout time.Duration) error {
	read.done = make(chan struct{})
	r.mutex.Lock()
	if r.pending = append(r.pending, read); r.currentAt.Before(read.arrivedAt) {
		wakeup.Signal(r.catchUpDue)
	} else {
		wakeup.Signal(r.readDue)
	}
	r.mutex.Unlock()
	wakeup.Wait(ctx, read.done, catchUpTimeout)
	r.mutex.Lock()
	isTaken := read.isTaken
	if !isTaken {
		read.isCancelled, read.submissions = true, nil // The bids' bytes no longer count against any limit.
	}
	r.mutex.Unlock()
	if !isTaken {
		return errLagging
	}
	<-read.done // The log's reads have their own timeout.
	return read.err
}

// runCatchUps runs until ctx ends.
func (r *statusReader) runCatchUps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.catchUpDue:
		}
		callContext, cancel := context.WithTimeout(ctx, batchTimeout)
		startedAt := time.Now()
		err := r.log.WaitCurrent(callContext)
		cancel()
		if err == nil {
			r.mutex.Lock()
			r.currentAt = startedAt
			r.mutex.Unlock()
		} else {
			wakeup.Sleep(ctx, shedInterval) // A replica without a leader may fail the call at once.
		}
		wakeup.Signal(r.readDue)
	}
}

// takeCurrentReads returns the pending reads for which the replica has caught up, and requests a catch-up for the others.
func (r *statusReader) takeCurrentReads() (reads []*statusRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = slices.DeleteFunc(r.pending, func(read *statusRead) bool {
		if read.isTaken = !read.isCancelled && !r.currentAt.Before(read.arrivedAt); read.isTaken {
			reads = append(reads, read)
		}
		return read.isTaken || read.isCancelled
	})
	if len(r.pending) > 0 {
		wakeup.Signal(r.catchUpDue)
	}
	return reads
}

// runReads runs until ctx ends.
func (r *statusReader) runReads(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.readDue:
		}
		reads := r.takeCurrentReads()
		if len(reads) == 0 {
			continue
		}
		var submissions []*bidlog.Submission
		for _, read := range reads {
			submissions = append(submissions, read.submissions...)
		}
		progress := r.log.GetProgress()
		statuses, err := r.log.ReadAdmissionStatuses(submissions)
		for _, read := range reads {
			if read.err = err; err == nil {
				count := len(read.submissions)
				read.progress, read.statuses, statuses = &progress, statuses[:count], statuses[count:]
			}
			close(read.done)
		}
	}
}
