package registrysync

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrUnconfirmed marks an assignment or a roster that a restore of the registry could still lose.
var ErrUnconfirmed = errors.New("the registry has signed it, but too few keypers are known to have stored it; check the keypers and their links to the registry")

// ConfirmedSchedule is the part of a Follower's rosters and schedule that clients may see. Its methods are like the Follower's.
type ConfirmedSchedule struct{ follower *Follower }

// GetConfirmedSchedule returns the source for everything that reaches a client, or decides on a bid.
func (f *Follower) GetConfirmedSchedule() ConfirmedSchedule { return ConfirmedSchedule{f} }

// SetReleaseSource lets a release stand for the confirmation of its assignment. It may be called only during setup.
func (f *Follower) SetReleaseSource(getReleasedThrough func() network.Round) {
	f.releaseSource = getReleasedThrough
}

// getReleasedThrough returns the last round whose release stands for a confirmation, or any round that needs none.
//
// A release shows that a threshold of the keypers gives its round that epoch. But it also verifies under a lost extension
// of the same epoch, so a majority of the registry must have this node's entry too.
func (f *Follower) getReleasedThrough() network.Round {
	released := f.releaseSource()
	if released <= f.GetConfirmedMark().LastRound {
		return released
	}
	return min(released, f.marks.findLastAgreedRound())
}

// getEnd returns the confirmed mark, extended over the released rounds.
func (c ConfirmedSchedule) getEnd() Mark {
	f := c.follower
	end := f.GetConfirmedMark()
	if released := f.getReleasedThrough(); released > end.LastRound {
		if entry, err := f.GetEntry(released); err == nil {
			end = end.merge(Mark{entry.Assignment.RosterVersion, entry.Assignment.Index + 1, released})
		}
	}
	return end
}

func (c ConfirmedSchedule) getRosterVersion() uint64 {
	return max(c.getEnd().RosterVersion, c.follower.fileRosterVersion)
}

func (c ConfirmedSchedule) encodeChangesAfter(version uint64) []*tuvalov1.RosterChange {
	count := max(c.getRosterVersion(), version) - version
	changes := encodeChangesAfter(c.GetChain(), version)
	return changes[:min(uint64(len(changes)), count)]
}

// waitUntil returns ErrUnconfirmed unless isConfirmed holds within lookupTimeout, or at once in an outage.
// Nothing announces a release, so it polls too.
func (c ConfirmedSchedule) waitUntil(ctx context.Context, isConfirmed func() bool) error {
	if isConfirmed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if c.follower.marks.isOverdue() || !c.follower.waitForProgress(ctx, isConfirmed) {
		return ErrUnconfirmed
	}
	return nil
}

// waitForProgress reports whether condition has come to hold before ctx ended.
func (f *Follower) waitForProgress(ctx context.Context, condition func() bool) bool {
	for {
		changed := f.progress.GetChannel()
		if condition() {
			return true
		}
		if !wakeup.Wait(ctx, changed, retryDelay) {
			return false
		}
	}
}

// WaitForRoster returns nil if this node serves the roster with version, within lookupTimeout.
func (c ConfirmedSchedule) WaitForRoster(ctx context.Context, version uint64) error {
	if err := c.waitUntil(ctx, func() bool { return c.getRosterVersion() >= version }); err != nil {
		return fmt.Errorf("roster version %d: %w", version, err)
	}
	return nil
}

// WaitForConfirmedRoster returns nil once the roster with version and hash is confirmed.
func (f *Follower) WaitForConfirmedRoster(ctx context.Context, version uint64, hash network.Hash) error {
	if !f.waitForProgress(ctx, func() bool { return f.GetConfirmedMark().RosterVersion >= version }) {
		return fmt.Errorf("roster version %d: %w", version, ErrUnconfirmed)
	}
	if !bytes.Equal(f.computeRosterHash(version), hash[:]) {
		return fmt.Errorf("roster version %d is confirmed with another hash than %s", version, hash)
	}
	return nil
}

// GetChain returns the whole roster chain, for the names and addresses of the nodes.
func (c ConfirmedSchedule) GetChain() *network.Chain { return c.follower.GetChain() }

// Probe is Follower.Probe.
func (c ConfirmedSchedule) Probe(ctx context.Context) (network.Round, error) {
	return c.follower.Probe(ctx)
}

// GetEntryCount returns the number of confirmed entries.
func (c ConfirmedSchedule) GetEntryCount() uint64 { return c.getEnd().EntryCount }

// GetScheduledRange returns the first and last confirmed rounds, or 0, 0.
func (c ConfirmedSchedule) GetScheduledRange() (first, last network.Round) {
	if last = c.getEnd().LastRound; last > 0 {
		first, _ = c.follower.GetScheduledRange()
	}
	return first, last
}

// ReadEntries returns up to BatchEntryCount consecutive confirmed entries from index first.
func (c ConfirmedSchedule) ReadEntries(first uint64) []*peerpb.ScheduleEntry {
	count := max(c.GetEntryCount(), first) - first
	entries := c.follower.ReadEntries(first)
	for offset, entry := range entries {
		if c.follower.store.relayed.contains(readAssignment(entry.GetAssignment())) {
			count = min(count, uint64(offset))
		}
	}
	return entries[:min(uint64(len(entries)), count)]
}

func (c ConfirmedSchedule) isUnconfirmed(round network.Round) bool {
	f := c.follower
	_, last := f.GetScheduledRange()
	return round > f.GetConfirmedMark().LastRound && round <= last && round > f.getReleasedThrough()
}

// checkCompared fails for a relayed entry, which can lie below the confirmed mark after a backfill or a repair. entry may be nil.
func (c ConfirmedSchedule) checkCompared(entry *network.ScheduleEntry) error {
	if entry != nil && c.follower.store.relayed.contains(entry.Assignment.Assignment) {
		return fmt.Errorf("%w: this node has not compared assignment %d with the registry's", ErrEntryUnavailable, entry.Assignment.Index)
	}
	return nil
}

// GetEntry returns ErrUnconfirmed for a round whose assignment is only signed.
func (c ConfirmedSchedule) GetEntry(round network.Round) (*network.ScheduleEntry, error) {
	entry, err := c.follower.GetEntry(round)
	if c.isUnconfirmed(round) {
		return nil, fmt.Errorf("assignment of round %d: %w", round, ErrUnconfirmed)
	}
	if err := c.checkCompared(entry); err != nil {
		return nil, err
	}
	return entry, err
}

// FetchEntry is GetEntry, but waits for an unavailable entry, and up to lookupTimeout for its confirmation.
func (c ConfirmedSchedule) FetchEntry(ctx context.Context, round network.Round) (*network.ScheduleEntry, error) {
	entry, err := c.follower.FetchEntry(ctx, round)
	if err := c.waitForRound(ctx, round); err != nil {
		return nil, err
	}
	if c.checkCompared(entry) != nil {
		c.follower.waitForProgress(ctx, func() bool { return c.checkCompared(entry) == nil })
	}
	if err := c.checkCompared(entry); err != nil {
		return nil, err
	}
	return entry, err
}

// waitForRound fails if round has an assignment that is not confirmed within lookupTimeout.
func (c ConfirmedSchedule) waitForRound(ctx context.Context, round network.Round) error {
	if err := c.waitUntil(ctx, func() bool { return !c.isUnconfirmed(round) }); err != nil {
		return fmt.Errorf("assignment of round %d: %w", round, err)
	}
	return nil
}

// SyncSchedule is Follower.SyncSchedule.
func (c ConfirmedSchedule) SyncSchedule(ctx context.Context) error {
	return c.follower.SyncSchedule(ctx)
}
