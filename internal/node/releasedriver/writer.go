package releasedriver

import (
	"context"
	"log/slog"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// writer moves the releases and shares of a store to its logs, with their attestations. One goroutine runs it.
type writer struct {
	store              *store
	attester           *attester
	sender             *attestationSender
	log                *slog.Logger
	metrics            *metrics
	getReleasedThrough func() network.Round
	timer              node.StallTimer

	// isDeferring is true if the last pass left releases unsaved.
	isDeferring bool
	// unattested holds the rounds that were saved without a time and are not pushed yet.
	unattested roundset.Set
}

// run saves whatever has accumulated with one fsync per log. A failed
// write stops the node.
func (w *writer) run(ctx context.Context) error {
	for ctx.Err() == nil {
		// During an outage no further release wakes the writer.
		var retry <-chan time.Time
		if w.isDeferring {
			retry = time.After(deferredRetryInterval)
		}
		select {
		case <-w.store.wake:
		case <-retry:
		case <-ctx.Done():
		}
		releasedThrough := w.getReleasedThrough()
		if err := w.timer.RunWrite(func() error {
			if err := w.saveRecords(ctx.Err() == nil && w.attester.key != nil && !w.store.isClockUnavailable.Load()); err != nil {
				return err
			}
			w.queueLateAttestations()
			return w.store.saveShares(releasedThrough)
		}); err != nil {
			return err
		}
	}
	return nil
}

// saveRecords saves the unsaved releases. With waitsForTimestamp, it leaves those that still lack the time to attest.
func (w *writer) saveRecords(waitsForTimestamp bool) error {
	var pending []roundlog.Record
	w.store.mutex.RLock()
	// Releases behind a gap get no time, and range sync must not pause for them: it may have to fill that gap.
	waitsForTimestamp = waitsForTimestamp && len(w.store.unsaved) <= syncPauseRecords
	for _, record := range w.store.unsaved {
		if record.HeldAtMillis != 0 || !waitsForTimestamp {
			pending = append(pending, record)
		}
	}
	w.store.mutex.RUnlock()
	if len(pending) == 0 {
		return nil
	}
	var records []roundlog.Record
	var attested, unattested []network.Round
	var entryError error
	for _, record := range pending {
		own, err := w.attester.findDuty(record.Release.Round)
		if err != nil {
			// The entry has left the cache and is being fetched again. The release
			// stays in memory until the next pass, so that its attestation is saved with it.
			entryError = err
			continue
		}
		switch {
		case !own.isMember:
		case record.HeldAtMillis == 0:
			unattested = append(unattested, record.Release.Round)
		case own.batch.Count() > 1:
			attested = append(attested, record.Release.Round)
		default:
			record.Attestation = network.Attest(
				w.attester.key,
				own.keyper,
				w.attester.series.AttestationID,
				&record.Release,
				record.HeldAtMillis,
			).Signature
			attested = append(attested, record.Release.Round)
		}
		records = append(records, record)
	}
	if entryError != nil && !w.isDeferring {
		w.log.Warn(
			"releases stay unsaved until their schedule entries are fetched",
			"release_count",
			len(pending)-len(records),
			"error",
			entryError,
		)
	}
	w.isDeferring = entryError != nil
	if err := w.store.rounds.Put(records...); err != nil {
		return err
	}
	if err := w.store.rounds.Sync(); err != nil {
		return err
	}
	w.store.mutex.Lock()
	for _, record := range records {
		delete(w.store.unsaved, record.Release.Round)
	}
	w.store.mutex.Unlock()
	w.unattested = w.unattested.Union(roundset.CollectRounds(unattested))
	w.metrics.savedReleases.Add(float64(len(records)))
	w.metrics.savedAttestations.Add(float64(len(attested)))
	w.sender.queueRounds(roundset.CollectRounds(attested))
	return nil
}

// queueLateAttestations pushes the rounds that were saved without a time and now have one.
func (w *writer) queueLateAttestations() {
	ready := w.store.pinTimestamp(w.unattested)
	w.unattested = w.unattested.Subtract(ready)
	w.sender.queueRounds(ready)
}
