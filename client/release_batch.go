package client

import (
	"sync"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// releaseBatcher verifies the releases of concurrent openings together, which takes a small part of the time of single
// checks. A batch is whatever has queued during the preceding one, so no release waits for others. Its zero value is ready.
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

// tryVerify reports whether release has passed in a batch. A failure may be that of another release.
func (b *releaseBatcher) tryVerify(chain *network.Chain, entry *network.ScheduleEntry, release network.Release) bool {
	own := &queuedRelease{entry: entry, release: release}
	b.queueMutex.Lock()
	b.queue = append(b.queue, own)
	b.queueMutex.Unlock()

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
