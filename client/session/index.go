package session

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// index finds a bid's record by its client ID. A record is recent until the journal has compacted it, and then
// joins a queue from which the oldest are evicted, except for their keys. It is safe for concurrent use.
type index struct {
	retainedCount int

	mutex   sync.Mutex
	entries map[shortHash]*entry
	pending map[shortHash]*Pending
	// usedKeys has at least the keys of all evicted entries.
	usedKeys keySet
	// recent and retained are oldest first. An entry is in both if its failure has followed its compaction.
	recent, retained []*entry
	compactedThrough network.Round
	// lastNumber is the highest that was taken, and lastSavedNumber the highest of a record.
	lastNumber, lastSavedNumber uint64
	lastNextRound               network.Round
}

type entry struct {
	record
	// keptThrough is the round until which the journal keeps the entry's latest record, or 0 if the entry is not recent.
	keptThrough network.Round
}

func newIndex(retainedCount int) *index {
	// Numbers start at the time, so that they also ascend after the journal has been restored from a backup.
	return &index{
		retainedCount: retainedCount, lastNumber: uint64(max(time.Now().UnixMicro(), 0)),
		entries: map[shortHash]*entry{}, pending: map[shortHash]*Pending{},
	}
}

func (x *index) takeNumber() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.lastNumber++
	return x.lastNumber
}

func (x *index) getLastSavedNumber() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.lastSavedNumber
}

// startCall returns any record with the key of added, or the call that is working on it.
// Without joined or an error, call is the one for that key until endCall.
func (x *index) startCall(added record, request Bid, call *Pending) (known *record, joined *Pending, _ error) {
	if request.ClientID == "" {
		return nil, nil, nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	existing, round := x.entries[added.key], request.Round.number
	switch {
	case existing == nil && x.usedKeys.hasKey(keyPrefix(added.key[:])):
		return nil, nil, fmt.Errorf("client ID %q was used before the latest %d bids: %w; list the stored bids to find it",
			request.ClientID, x.retainedCount, ErrAnswerEvicted)
	case existing == nil:
		added.round = round
		x.entries[added.key] = &entry{record: added}
	case existing.payloadHash != added.payloadHash:
		return nil, nil, fmt.Errorf("%w: %q was used for another payload", ErrClientIDConflict, request.ClientID)
	case round > 0 && existing.round > 0 && existing.round != round:
		return nil, nil, fmt.Errorf("%w: %q was used for round %d, not %d", ErrClientIDConflict, request.ClientID, existing.round, round)
	case x.pending[added.key] != nil:
		return nil, x.pending[added.key], nil
	default:
		known = new(existing.record)
	}
	x.pending[added.key] = call
	return known, nil, nil
}

func (x *index) endCall(key shortHash) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	delete(x.pending, key)
}

// mergeRecord returns the entry of added, or nil if the index has that record or a later one.
// The result does not depend on the order of the records. It requires the mutex.
func (x *index) mergeRecord(added record) *entry {
	x.lastSavedNumber = max(x.lastSavedNumber, added.number)
	if x.lastNumber = max(x.lastNumber, added.number); added.isNextRound {
		x.lastNextRound = max(x.lastNextRound, added.round)
	}
	existing := x.entries[added.key]
	switch {
	case added.key == shortHash{}:
		return nil
	case existing == nil || existing.number < added.number:
		existing = &entry{record: added}
		x.entries[added.key] = existing
	case existing.number == added.number && existing.failure == nil && added.failure != nil:
		existing.record = added
	default:
		return nil
	}
	return existing
}

// addRecent returns the round through which the journal must keep added.
// That is above any round that a running compaction has summarized without it.
func (x *index) addRecent(added record) (keptThrough network.Round) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	keptThrough = max(added.round, x.compactedThrough+1)
	if merged := x.mergeRecord(added); merged != nil {
		if merged.keptThrough == 0 {
			x.recent = append(x.recent, merged)
		}
		merged.keptThrough = keptThrough
	}
	return keptThrough
}

// addRetained takes a summary, or a record of a session without a journal.
func (x *index) addRetained(added record) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	existing := x.entries[added.key]
	if merged := x.mergeRecord(added); merged != nil && merged != existing {
		x.retainEntry(merged)
	}
}

// retainEntry requires the mutex.
func (x *index) retainEntry(added *entry) {
	if x.retained = append(x.retained, added); len(x.retained) <= x.retainedCount {
		return
	}
	oldest := x.retained[0]
	if x.retained[0], x.retained = nil, x.retained[1:]; x.entries[oldest.key] == oldest && oldest.keptThrough == 0 {
		delete(x.entries, oldest.key)
		x.usedKeys.addKey(keyPrefix(oldest.key[:]))
	}
}

// addUsedKeys takes concatenated keyPrefix values.
func (x *index) addUsedKeys(prefixes []byte) error {
	if len(prefixes)%keyPrefixSize != 0 {
		return fmt.Errorf("key prefixes have %d bytes, expected a multiple of %d", len(prefixes), keyPrefixSize)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for prefix := range slices.Chunk(prefixes, keyPrefixSize) {
		x.usedKeys.addKey(keyPrefix(prefix))
	}
	return nil
}

// dropUnjournaledBytes frees the bytes of a stored bid that no compaction will free.
func (x *index) dropUnjournaledBytes(key shortHash) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if stored := x.entries[key]; stored != nil && stored.keptThrough == 0 {
		stored.sealed = nil
	}
}

// summarizeRecords drops the bytes of the recent entries that are kept through at most through, and returns their records.
func (x *index) summarizeRecords(through network.Round) (summaries []record) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.compactedThrough = max(x.compactedThrough, through)
	x.recent = slices.DeleteFunc(x.recent, func(candidate *entry) bool {
		if candidate.keptThrough > through {
			return false
		}
		candidate.keptThrough, candidate.sealed = 0, nil
		summaries = append(summaries, candidate.record)
		x.retainEntry(candidate)
		return true
	})
	return summaries
}

// getRecentSize returns the encoded size of the recent entries.
func (x *index) getRecentSize() (size int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, recent := range x.recent {
		if size += recordHeaderSize + len(recent.sealed); recent.failure != nil {
			size += len(recent.failure.message)
		}
	}
	return size
}

// copyRecentEntries returns them in the journal's order, after one without a key that has lastNextRound.
func (x *index) copyRecentEntries() []entry {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	copies := []entry{{record{round: x.lastNextRound, isNextRound: true}, x.lastNextRound}}
	for _, recent := range x.recent {
		copies = append(copies, *recent)
	}
	return copies
}

// findLastStoredRound returns the highest round of a record up to lastNumber that has not failed, or 0.
func (x *index) findLastStoredRound(lastNumber uint64) (round network.Round) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, known := range x.entries {
		if known.failure == nil && known.number <= lastNumber {
			round = max(round, known.round)
		}
	}
	return round
}
