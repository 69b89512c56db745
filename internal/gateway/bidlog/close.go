package bidlog

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type closeItem struct{ Triggered, Released network.Round }

// CloseRounds closes the rounds up to triggered, and starts the retention of those up to released.
func (l *Log) CloseRounds(ctx context.Context, triggered, released network.Round) error {
	return proposeItems(ctx, l, commandClose, closeItem{triggered, released})
}

// EncodeClose returns the command that closes the rounds up to last.
func EncodeClose(last network.Round) ([]byte, error) {
	return binary.Append([]byte{commandClose}, binary.BigEndian, closeItem{Triggered: last})
}

// ClosesOnlyThrough reports whether command does nothing but close rounds up to last.
func ClosesOnlyThrough(command []byte, last network.Round) bool {
	body, isClose := bytes.CutPrefix(command, []byte{commandClose})
	if !isClose {
		return false
	}
	items := decodeItems[closeItem](body)
	return len(items) == 1 && items[0].Triggered <= last
}

// WaitClosed returns once this replica has applied the close of round.
func (l *Log) WaitClosed(ctx context.Context, round network.Round) error {
	for {
		changed := l.WatchProgress()
		if l.GetProgress().IsClosed(round) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("wait for the close of %s: %w", setkey.Describe(round), ctx.Err())
		}
	}
}

// A round that is known to be open within this many rounds counts as having opened after exactly this
// many. Only later openings need a key, so the state does not grow with the retention.
const timelyOpeningRounds = 4

func (m *Machine) applyClose(batch *pebble.Batch, item closeItem) error {
	closed := max(m.progress.ClosedThrough, item.Triggered)
	if m.progress.Format == SegmentFormat && closed > m.progress.ClosedThrough {
		for _, prefix := range []byte{prefixReserved, prefixSession} {
			if err := deleteRoundKeys(batch, prefix, m.progress.ClosedThrough+1, closed); err != nil {
				return err
			}
		}
	}
	m.progress.ClosedThrough = closed
	maps.DeleteFunc(m.openRounds, func(round network.Round, _ *openRound) bool { return m.progress.IsClosed(round) })
	if err := m.window.trim(batch, closed); err != nil {
		return err
	}
	first, opened := m.progress.OpenedThrough+1, min(item.Released, closed)
	if opened <= m.progress.OpenedThrough {
		return nil
	}
	m.progress.OpenedThrough = opened
	// The closed round is the clock of retention, so a wrong wall clock deletes nothing.
	value := statekv.AppendUint64(nil, closed)
	if m.progress.Format == SegmentFormat {
		if closed-first <= timelyOpeningRounds {
			if closed-first > 1 {
				m.lastDelayedRound.Store(uint64(opened))
			}
			return nil
		}
		value = statekv.AppendUint64(value, first)
	}
	return batch.Set(statekv.MakeRoundKey(prefixOpened, opened), value, nil)
}
