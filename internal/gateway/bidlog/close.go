package bidlog

import (
	"context"
	"fmt"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/network"
)

type closeItem struct{ Triggered, Released network.Round }

// CloseRounds closes the rounds up to triggered, and starts the retention of those up to released.
func (l *Log) CloseRounds(ctx context.Context, triggered, released network.Round) error {
	return proposeItems(ctx, l, commandClose, closeItem{triggered, released})
}

// WaitClosed returns once this replica has applied the close of round.
func (l *Log) WaitClosed(ctx context.Context, round network.Round) error {
	for {
		changed := l.WatchProgress()
		if l.GetProgress().ClosedThrough >= round {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("wait for the close of round %d: %w", round, ctx.Err())
		}
	}
}

func (m *Machine) applyClose(batch *pebble.Batch, item closeItem) error {
	m.progress.ClosedThrough = max(m.progress.ClosedThrough, item.Triggered)
	maps.DeleteFunc(m.bidCounts, func(round network.Round, _ uint64) bool { return round <= m.progress.ClosedThrough })
	opened := min(item.Released, m.progress.ClosedThrough)
	if opened <= m.progress.OpenedThrough {
		return nil
	}
	// The closed round is the clock of retention, so a wrong wall clock deletes nothing.
	m.progress.OpenedThrough = opened
	return batch.Set(makeRoundKey(prefixOpened, opened), appendUint64(nil, m.progress.ClosedThrough), nil)
}
