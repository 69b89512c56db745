package schedule

import (
	"errors"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A dealing or endorsing phase that could close waits for silent members half as long as it has
	// taken so far, within these bounds. The lower bound grows with each failure.
	minStragglerTimeout = 100 * time.Millisecond
	maxStragglerTimeout = time.Second
	minRetryDelay       = 100 * time.Millisecond
	// maxDoublingCount bounds the growth of the timeouts with each failure.
	maxDoublingCount = 6
	// resharingTimeoutFactor allows for the coverage proofs that a successor verifies before it endorses: 3.5 s with 21 of 64 covered.
	resharingTimeoutFactor = 4
)

// arrivalTimeout is how long a DKG waits for the next keyper while keypers are still connecting.
// Covering 21 of 64 would double the work of a DKG just when their machines are busy starting.
const arrivalTimeout = 500 * time.Millisecond

// MaxCoveredCount keeps a dealing with its coverage proof within the 1 MiB that a keyper may post.
// Beyond it no DKG starts, and the newest epoch is extended instead.
const MaxCoveredCount = 200

// boardDriver decides who is covered and when the phases end, for one board of a boardSet after another.
type boardDriver struct {
	lastEpoch uint64
	phase     dkg.Phase
	startedAt time.Duration
	// closableAt is when a threshold had answered, if isClosable.
	closableAt time.Duration
	isClosable bool
	// missedReview holds the keypers whose missing reviews have aborted a DKG since the last successful one.
	missedReview map[network.Identity]bool
	// peakConnectedCount is the most keypers that were connected while the next DKG was due.
	peakConnectedCount int
	peakReachedAt      time.Duration
}

// planPhase observes the set's current board, which may be nil. It returns the command that ends its phase, or nil.
func (d *boardDriver) planPhase(set *boardSet, board *dkg.Board, observation Observation) *peerpb.RegistryCommand {
	phase := dkg.PhaseAborted
	if board != nil {
		phase = board.GetPhase()
	}
	if d.lastEpoch != *set.lastEpoch || d.phase != phase {
		d.lastEpoch, d.phase, d.startedAt, d.isClosable = *set.lastEpoch, phase, observation.Uptime, false
	}
	if d.missedReview == nil || phase == dkg.PhaseActive {
		d.missedReview = map[network.Identity]bool{}
	}
	if phase >= dkg.PhaseActive {
		return nil
	}
	if entry := d.planPhaseEnd(set, board, observation); entry != nil {
		return NewEntryCommand(entry.Bytes(), nil)
	}
	return nil
}

// planCoverage returns the coverage with which a board for roster can start now, or nil.
func (d *boardDriver) planCoverage(set *boardSet, roster *network.Roster, observation Observation) *peerpb.BoardCoverage {
	if *set.failureCount > 0 && observation.Uptime-d.startedAt < set.scaleByFailures(minRetryDelay) {
		return nil
	}
	coverage, connectedCount := &peerpb.BoardCoverage{}, observation.countConnected(roster)
	for index, member := range roster.Keypers {
		if !observation.IsConnected(member.Identity) || d.missedReview[member.Identity] {
			coverage.KeyperIndexes = append(coverage.KeyperIndexes, uint32(index))
		}
	}
	if connectedCount > d.peakConnectedCount {
		d.peakConnectedCount, d.peakReachedAt = connectedCount, observation.Uptime
	}
	if connectedCount < len(roster.Keypers) && observation.Uptime-d.peakReachedAt < arrivalTimeout {
		return nil
	}
	d.peakConnectedCount = connectedCount

	if connectedCount < roster.Threshold || len(coverage.GetKeyperIndexes()) > MaxCoveredCount {
		return nil
	}
	return coverage
}

func (b *boardSet) scaleByFailures(duration time.Duration) time.Duration {
	return backoff.Policy{Min: duration, Max: duration << maxDoublingCount}.GetDelay(int(*b.failureCount))
}

// planPhaseEnd returns the entry that ends the board's phase, or nil while the phase goes on.
func (d *boardDriver) planPhaseEnd(set *boardSet, board *dkg.Board, observation Observation) *dkg.Entry {
	session := board.GetSession()
	roster, isReviewing := session.GetRoster(), board.GetPhase() == dkg.PhaseComplaints
	// A keyper's work grows with the square of the committee size.
	timeout := 5*time.Second + time.Duration(len(roster.Keypers)*len(roster.Keypers))*time.Millisecond
	switch {
	case board.GetPhase() == dkg.PhaseDealing:
		roster = session.GetAuthors(dkg.KindDealing)
	case board.GetPhase() == dkg.PhaseEndorsing && session.IsResharing():
		timeout *= resharingTimeoutFactor
	}
	hasTooFewDealers := errors.Is(board.Check(session.NewLeaderEntry(dkg.KindCloseComplaints)), dkg.ErrBelowThreshold)
	if hasTooFewDealers || board.GetAnswerCount() < roster.Threshold {
		if hasTooFewDealers || observation.Uptime-d.startedAt >= set.scaleByFailures(timeout) {
			return session.NewLeaderEntry(dkg.KindAbort)
		}
		return nil
	}
	if !d.isClosable {
		d.isClosable, d.closableAt = true, observation.Uptime
	}
	stragglerTimeout := max(set.scaleByFailures(minStragglerTimeout), min((d.closableAt-d.startedAt)/2, maxStragglerTimeout))
	for i, member := range roster.Keypers {
		// A missing answer normally costs nothing, so a paused member is not awaited for long.
		// But without the review of an uncovered member the whole DKG has to be repeated.
		index, memberTimeout := network.KeyperIndex(i), stragglerTimeout
		if isReviewing && !session.IsCovered(index) {
			memberTimeout = max(stragglerTimeout, timeout)
		}
		if !board.HasAnswered(index) && observation.Uptime-d.closableAt < memberTimeout &&
			observation.IsConnected(member.Identity) {
			return nil
		}
	}
	if len(board.ListMissingReviews()) > 0 {
		return d.abortForMissingReviews(board)
	}
	return board.GetClosingEntry()
}

// abortForMissingReviews ends a DKG that a threshold has reviewed, but not every uncovered member.
// The retry covers those too, so liars that fall silent one by one cause one retry each at most.
func (d *boardDriver) abortForMissingReviews(board *dkg.Board) *dkg.Entry {
	session := board.GetSession()
	for _, member := range board.ListMissingReviews() {
		d.missedReview[session.GetRoster().Keypers[member].Identity] = true
	}
	return session.NewLeaderEntry(dkg.KindAbort)
}
