package bidlog

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

// Group is the part of replication.Group that a Log uses.
type Group interface {
	Propose(ctx context.Context, command []byte) ([]byte, error)
	WaitReadIndex(ctx context.Context) error
	GetActiveFormat() uint32
	// View passes a snapshot that is no older than any earlier snapshot or GetProgress, or fails.
	View(func(state pebble.Reader) error) error
}

// Log proposes commands to a Machine and reads this replica's state. That state
// is a prefix of the committed log: what it holds is true, but a conclusion from
// what it lacks needs WaitCurrent or a closed round first.
type Log struct {
	machine    *Machine
	group      Group
	peerLookup PeerLookup
}

// NewLog returns the log of machine, which group replicates.
func NewLog(machine *Machine, group Group) *Log { return &Log{machine: machine, group: group} }

// WithGroup returns a log that reads the same state through group.
func (l *Log) WithGroup(group Group) *Log { return NewLog(l.machine, group) }

// GetProgress returns the watermarks. Later reads see a state that is at least as new.
func (l *Log) GetProgress() Progress { return *l.machine.visibleProgress.Load() }

// GetLoadCount changes whenever the state is replaced or segments are discarded.
// The new state can contradict the old one, so a cache must not outlast the count.
func (l *Log) GetLoadCount() uint64 { return l.machine.loadCount.Load() }

// WatchProgress returns a channel that is closed when the watermarks next change.
func (l *Log) WatchProgress() <-chan struct{} { return l.machine.progressChanged.GetChannel() }

// WaitCurrent returns once this replica holds everything that was committed before the call.
func (l *Log) WaitCurrent(ctx context.Context) error {
	if err := l.group.WaitReadIndex(ctx); err != nil {
		return fmt.Errorf("catch up with the bid log's leader: %w", err)
	}
	return nil
}

// requireSegments fails between a start on data of LegacyFormat and the group's activation of SegmentFormat.
func (l *Log) requireSegments(ctx context.Context) error {
	if l.GetProgress().Format != LegacyFormat {
		return nil
	}
	if err := l.WaitCurrent(ctx); err != nil || l.GetProgress().Format != LegacyFormat {
		return err
	}
	return fmt.Errorf("%w: the gateways are checking their data of format 1", replication.ErrUnavailable)
}

// viewWithProgress passes read a snapshot and the watermarks of that snapshot.
func (l *Log) viewWithProgress(read func(pebble.Reader, *Progress) error) error {
	return l.group.View(func(state pebble.Reader) error {
		progress, err := readProgress(state)
		if err != nil {
			return err
		}
		return read(state, &progress)
	})
}
