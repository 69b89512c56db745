package segment

import (
	"context"
	"slices"
	"strconv"
	"time"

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
func (s *Store) MeasureUsage() datadir.Usage { return s.directory.MeasureUsage(bidsDirectory) }

// RemoveExpired deletes the files of expired rounds. One goroutine calls it, usually that of Run.
//
// It waits until the inventory's file has the expiry, so that no absent file is reported as damage after
// a crash. On a full disk it cannot wait, because the Sync needs the space, so it updates the expiryMarker instead.
func (s *Store) RemoveExpired(ctx context.Context) error {
	s.mutex.Lock()
	after, through, forkID, isFull := s.removedThrough, s.removableThrough, s.held.ForkID, s.directory.IsFull()
	if isFull {
		through = max(s.view.ExpiredThrough, s.knownExpiredThrough)
	}
	// This comes first, so that a write during the pass lowers it again.
	s.removedThrough = max(after, through)
	s.mutex.Unlock()
	if isFull || !s.hasExpiryMarker {
		// A failure must not prevent the removals that free the disk.
		s.hasExpiryMarker = writeExpiryMarker(s.directory, expiryMarker{forkID, through}, isFull) == nil
	}
	if through > 0 && time.Since(s.listedAt) >= listingInterval {
		s.removeQuarantinedRounds(through)
	}
	if err := s.removeObsoleteOriginals(); err != nil {
		return err
	}
	rounds, err := s.listRemovalCandidates(after, through)
	for i := 0; i < len(rounds) && err == nil; i++ {
		if err = ctx.Err(); err == nil {
			s.unsynced.abandonFile(GetBidsID(rounds[i])) // An open file keeps its space.
			err = s.directory.RemoveFile(GetBidsID(rounds[i]).String())
		}
	}
	return err
}

func (s *Store) listRemovalCandidates(after, through network.Round) (rounds []network.Round, err error) {
	if through == 0 || through <= after+maxBlindRemovals && time.Since(s.listedAt) < listingInterval {
		for round := after + 1; round <= through; round++ {
			rounds = append(rounds, round)
		}
		return rounds, nil
	}
	s.listedAt = time.Now()
	rounds, err = s.listRounds(bidsDirectory)
	return slices.DeleteFunc(rounds, func(round network.Round) bool { return round > through }), err
}

// listRounds returns the rounds that have a file in subdirectory.
func (s *Store) listRounds(subdirectory string) (rounds []network.Round, err error) {
	names, err := s.directory.ListFiles(subdirectory)
	for _, name := range names {
		if round, err := strconv.ParseUint(name, 10, 64); err == nil {
			rounds = append(rounds, network.Round(round))
		}
	}
	return rounds, err
}
