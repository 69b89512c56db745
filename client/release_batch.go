package client

import (
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// releaseBatchDelay is how long a round that is ahead of its turn waits for the releases of others.
const releaseBatchDelay = 10 * time.Millisecond

// releaseBatcher verifies the releases of concurrent openings together, which takes a small part of the time of single
// checks. Its zero value is ready.
type releaseBatcher struct {
	queueMutex sync.Mutex
	queue      []*queuedRelease
	// batchMutex is held while a batch is verified. It guards isValid of every queuedRelease.
	batchMutex sync.Mutex
}

type queuedRelease struct {
	entry   *network.ScheduleEntry
	release network.Release
	isValid bool
}

// tryVerify reports whether release has passed in a batch that starts after delay at the latest. A failure may be that of another release.
func (b *releaseBatcher) tryVerify(chain *network.Chain, entry *network.ScheduleEntry, release network.Release, delay time.Duration) bool {
	own := &queuedRelease{entry: entry, release: release}
	b.queueMutex.Lock()
	b.queue = append(b.queue, own)
	b.queueMutex.Unlock()
	time.Sleep(delay)

	b.batchMutex.Lock()
	defer b.batchMutex.Unlock()
	if own.isValid {
		return true
	}
	batch := b.takeBatch(entry)
	releases := make([]network.Release, len(batch))
	for index, queued := range batch {
		releases[index] = queued.release
	}
	if len(batch) > 0 && proof.VerifyReleases(chain, entry, releases) == nil {
		for _, queued := range batch {
			queued.isValid = true
		}
	}
	return own.isValid
}

// takeBatch removes the queued releases of entry's assignment.
func (b *releaseBatcher) takeBatch(entry *network.ScheduleEntry) (batch []*queuedRelease) {
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	var others []*queuedRelease
	for _, queued := range b.queue {
		if queued.entry.Assignment.Assignment == entry.Assignment.Assignment {
			batch = append(batch, queued)
		} else {
			others = append(others, queued)
		}
	}
	b.queue = others
	return batch
}
