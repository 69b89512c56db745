package segment

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Beyond this many rounds, listing the directory is cheaper than trying each name.
	maxBlindRemovals = 1 << 16
	// A listing finds the expired files that a power loss or an operator has brought back.
	listingInterval = 10 * time.Minute
)

// GetExpiredThrough returns the last round that is known to have expired.
func (s *Store) GetExpiredThrough() network.Round {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.view.ExpiredThrough, s.knownExpiredThrough)
}

// GetAppliedExpiry returns the fork ID and the last expired round of the applied state.
func (s *Store) GetAppliedExpiry() (forkID uint64, expiredThrough network.Round) {
	view := s.getSegmentView(ID{})
	return view.Fork.ID, view.ExpiredThrough
}

// LearnExpiry records an expiry that another gateway has applied. A gateway
// with a full disk cannot store the log up to that command until it deletes files.
// It ignores an earlier generation, in which the same rounds can have other bids and open earlier.
func (s *Store) LearnExpiry(forkID uint64, through network.Round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if forkID >= max(s.view.Fork.ID, s.held.ForkID) {
		s.knownExpiredThrough = max(s.knownExpiredThrough, through)
	}
}

// IsDiskFull reports whether writes lack space.
func (s *Store) IsDiskFull() bool { return s.directory.IsFull() }

// MeasureUsage describes the file system that holds the bids.
func (s *Store) MeasureUsage() datadir.Usage {
	return s.directory.MeasureUsage(s.files.getName(bidsDirectory))
}

// RemoveExpired deletes the files of expired rounds. One goroutine calls it, usually that of Run.
//
// It waits until the inventory's file has the expiry, so that no absent file is reported as damage after
// a crash. On a full disk it cannot wait, because the Sync needs the space, so it updates the expiryMarker instead.
func (s *Store) RemoveExpired(ctx context.Context) error {
	s.mutex.Lock()
	marker, isFull := expiryMarker{forkID: s.held.ForkID, through: s.removableThrough}, s.directory.IsFull()
	if isFull {
		marker.through = max(s.view.ExpiredThrough, s.knownExpiredThrough)
	}
	// This comes first, so that a write during the pass lowers it again.
	removedThrough, expiredAuctions := s.files.raiseRemovedThrough(marker.through), s.view.ExpiredAuctions
	s.mutex.Unlock()
	if s.remover.auctions.update(expiredAuctions, isFull) {
		s.remover.listedAt = time.Time{} // Only a listing finds the files of an auction.
	}
	for _, name := range s.files.originals.take(s.needsNoOriginal) {
		if err := s.directory.RemoveFile(name); err != nil {
			return err
		}
	}
	return s.remover.removeRounds(ctx, removedThrough, marker, isFull)
}

// needsNoOriginal reports whether the originals of a segment can no longer supply a record.
func (s *Store) needsNoOriginal(id ID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isSalvaged := s.salvaged.Load(id)
	return s.view.checkRetained(id) != nil || !isSalvaged && !s.held.Missing.Contains(id) && !s.synced.Missing.Contains(id)
}

// remover deletes the files of expired rounds, on one goroutine.
type remover struct {
	files      *fileSet
	quarantine quarantine
	auctions   removableAuctions
	// listedAt is when it last listed the segments.
	listedAt time.Time
	// hasMarker is true once it has found or written the expiryMarker.
	hasMarker bool
	// markedAt is the time of the first pass, or of the last on a full disk. isMarkerCleared follows clearMarkedAuctions.
	markedAt        time.Time
	isMarkerCleared bool
}

// removeRounds deletes the rounds above removedThrough, up to that of marker.
func (r *remover) removeRounds(ctx context.Context, removedThrough network.Round, marker expiryMarker, isDiskFull bool) error {
	if isDiskFull || r.markedAt.IsZero() {
		r.markedAt, r.isMarkerCleared = time.Now(), false
		marker.auctions = r.auctions.numbers.FillSmallestGaps(maxMarkedRangeCount)
	} else if !r.isMarkerCleared && time.Since(r.markedAt) >= auctionRemovalDelay {
		r.isMarkerCleared = clearMarkedAuctions(r.files) == nil && setDeletionsRecorded(r.files) == nil
	}
	if isDiskFull || !r.hasMarker {
		// A failure must not prevent the removals that free the disk.
		if r.hasMarker = writeExpiryMarker(r.files, marker, isDiskFull) == nil; !r.hasMarker && isDiskFull {
			clearDeletionsRecorded(r.files)
		}
	}
	through := marker.through
	isExpired := func(round network.Round) bool { return round <= through || isAuctionIn(r.auctions.numbers, round) }
	if through > 0 && time.Since(r.listedAt) >= listingInterval {
		r.quarantine.removeRounds(isExpired)
	}
	if through == 0 || through <= removedThrough+maxBlindRemovals && time.Since(r.listedAt) < listingInterval {
		expired := roundset.New(removedThrough+1, through)
		return errors.Join(r.files.packs.RemoveExpired(ctx, removedThrough+1, through), r.removeOwnFiles(ctx, expired))
	}
	r.listedAt = time.Now()
	rounds, err := r.files.listRounds(r.files.getName(bidsDirectory))
	expired := roundset.CollectRounds(slices.DeleteFunc(rounds, func(round network.Round) bool { return round == 0 || !isExpired(round) }))
	return errors.Join(err, r.files.packs.RemoveAllExpired(ctx, through), r.removeOwnFiles(ctx, expired))
}

func (r *remover) removeOwnFiles(ctx context.Context, rounds roundset.Set) error {
	for round := range rounds.All() {
		r.files.unsynced.abandonFile(GetBidsID(round)) // An open file keeps its space.
		if err := cmp.Or(ctx.Err(), r.files.directory.RemoveFile(r.files.getFileName(GetBidsID(round)))); err != nil {
			return err
		}
	}
	return nil
}
