package segment

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/pack"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// The scrub reads 8 MiB/s, for under 1% of a core. It is faster if a pass would otherwise take longer than
	// minScrubPassDuration and a seventh of the retained time, so every round is read several times before it expires.
	scrubBytesPerSecond     = 8 << 20
	minScrubPassDuration    = time.Hour
	scrubPassesPerRetention = 7
	// A small file counts as this many bytes, which bounds the seeks.
	minScrubCharge = 128 << 10
	// A pack has up to a few thousand headers, each of which costs a seek.
	packScrubPause = time.Second
	// The first pass starts soon, because damage often comes with a restart.
	firstScrubDelay = 10 * time.Second
	scrubPause      = 10 * time.Minute
)

// verifyView reads every retained segment of view, except those in skipped, until report returns false.
// The order is random, so that restarts starve no part of the history.
func (s *Store) verifyView(view View, skipped Rounds, report func(id ID, size uint64, err error) bool) {
	verifyBids := func(id ID, extent Extent) bool {
		return skipped.Contains(id) || view.checkRetained(id) != nil || report(id, extent.Size, s.verifySegment(id, extent, nil))
	}
	for id, extent := range view.Extents {
		rounds := map[ID]Extent{id: extent}
		if id.Kind == KindArchive && !skipped.Contains(id) {
			var err error
			if rounds, err = s.readSettledExtents(id, extent); !report(id, extent.Size, err) {
				return
			}
		}
		for id, extent := range rounds {
			if !view.Discarded.Contains(id.Round) && !verifyBids(id, extent) {
				return
			}
		}
	}
}

// scrubSegments marks the damaged ones among the segments of the current view, until proceed returns false.
// Without includesArchive it reads only the unsettled rounds. It returns the first error that does not show damage.
func (s *Store) scrubSegments(includesArchive bool, proceed func(size uint64) bool) (failure error) {
	s.mutex.Lock()
	view, missing, version := s.view, s.held.Missing, s.version
	view.Extents = maps.Clone(view.Extents)
	s.mutex.Unlock()
	maps.DeleteFunc(view.Extents, func(id ID, _ Extent) bool { return id.Kind == KindArchive && !includesArchive })
	s.verifyView(view, missing, func(id ID, size uint64, err error) bool {
		if s.getSegmentView(id).version != version {
			return false
		}
		if datadir.IsLost(err) {
			_ = s.markDamaged(id, err) // It fails only if the round has expired since the pass started.
		} else {
			failure = cmp.Or(failure, err)
		}
		return proceed(size)
	})
	return failure
}

// ScrubUnsettledRounds adds the unsettled rounds with latent damage to GetMissing.
func (s *Store) ScrubUnsettledRounds(ctx context.Context) error {
	return cmp.Or(s.scrubSegments(false, func(uint64) bool { return ctx.Err() == nil }), ctx.Err())
}

// ScrubHistory adds the segments with latent damage to GetMissing, as far as it gets at full speed before ctx ends.
func (s *Store) ScrubHistory(ctx context.Context) error {
	return s.scrubSegments(true, func(uint64) bool { return ctx.Err() == nil })
}

// runScrub finds latent damage while the other gateways still have a good copy.
func (s *Store) runScrub(ctx context.Context) error {
	for pause := firstScrubDelay; wakeup.Sleep(ctx, pause); pause = scrubPause {
		maxPause := s.computeMaxScrubPause()
		err := s.scrubSegments(true, func(size uint64) bool {
			return wakeup.Sleep(ctx, min(time.Duration(max(size, minScrubCharge))*(time.Second/scrubBytesPerSecond), maxPause))
		})
		if err := errors.Join(err, s.files.scrubPacks(ctx)); err != nil {
			s.log.Warn("segment not scrubbed", "error", err)
		}
	}
	return nil
}

// computeMaxScrubPause returns the pause after each segment with which a pass ends in time, however large they are.
func (s *Store) computeMaxScrubPause() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segmentCount := time.Duration(s.view.SettledThrough-min(s.view.SettledThrough, s.view.ExpiredThrough)) + time.Duration(len(s.view.Extents))
	return max(s.period/scrubPassesPerRetention, minScrubPassDuration/max(segmentCount, 1))
}

func (f *fileSet) scrubPacks(ctx context.Context) error {
	packs, failure := pack.ListPacks(f.directory, f.getName(bidsDirectory))
	for i := 0; i < len(packs) && wakeup.Sleep(ctx, packScrubPause); i++ {
		if err := f.packs.RepairHeaders(packs[i].First); !errors.Is(err, datadir.ErrNotFound) { // It may have expired.
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

// Verify reads the whole history of a stopped gateway whose stored state has view. It needs no config.Period.
// Neither a torn write beyond that state nor a segment that awaits its backfill is damage.
func Verify(config Config, view View) ([]datadir.Damage, error) {
	s := newStore(config)
	findings, failure := idindex.Verify(s.files.getIndexDirectory())
	for _, subdirectory := range []string{salvagedBidSetsDirectory, packIndexDirectory} {
		damage, err := datadir.VerifyFiles(s.directory, s.files.getName(subdirectory))
		findings, failure = append(findings, damage...), cmp.Or(failure, err)
	}
	packs, err := pack.ListPacks(s.directory, s.files.getName(bidsDirectory))
	if failure = cmp.Or(failure, err); len(packs) > 0 {
		s.files.setPackRoundCount(packs[0].Count())
	}
	unrecorded, err := listUnrecordedExpiry(s.files, packs)
	failure = cmp.Or(failure, err)
	record := func(name string, err error) bool {
		if datadir.IsLost(err) {
			findings = append(findings, datadir.NewDamage(name, err))
		} else {
			failure = cmp.Or(failure, err)
		}
		return failure == nil
	}
	var skipped Rounds
	stored, err := readInventoryFile(s.files)
	if err == nil {
		skipped, view.ExpiredThrough = stored.inventory.FindMissing(view), max(view.ExpiredThrough, stored.expiredThrough)
	} else if view.Sequence > 0 || !errors.Is(err, datadir.ErrNotFound) {
		record(s.files.getName(inventoryName), err)
	}
	// Data of an earlier format may lack either file, also after a recovery.
	for _, name := range []string{divergenceName, divergenceCopyName} {
		if _, err := s.directory.ReadFile(s.files.getName(name)); !errors.Is(err, datadir.ErrNotFound) {
			record(s.files.getName(name), err)
		}
	}
	for _, rounds := range packs {
		record(s.files.packs.GetPackName(rounds.First), s.files.packs.VerifyHeaders(rounds.First))
	}
	// An index precedes the inventory that claims a round of its pack.
	requiredIndexes := map[string]bool{}
	s.verifyView(view, skipped, func(id ID, size uint64, err error) bool {
		name := s.files.findFileName(id)
		if err == nil && size > 0 && name != s.files.getFileName(id) {
			requiredIndexes[s.files.packs.GetIndexName(id.Round)] = true
		}
		mayBeExpired := isAuctionIn(stored.expiredAuctions, id.Round) || id.Kind == KindBids && unrecorded.Contains(id.Round)
		return err == nil || errors.Is(err, datadir.ErrNotFound) && mayBeExpired || record(name, err)
	})
	for name := range requiredIndexes {
		if _, err := s.directory.FS.Stat(s.directory.Join(name)); errors.Is(err, datadir.ErrNotFound) {
			record(name, err)
		}
	}
	slices.SortFunc(findings, func(left, right datadir.Damage) int { return cmp.Compare(left.File, right.File) })
	return findings, failure
}
