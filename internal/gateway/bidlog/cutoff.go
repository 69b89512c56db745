package bidlog

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// commandSetCutoff has the item CutoffSetting. It needs SegmentFormat.
const commandSetCutoff byte = 20

// CutoffSetting is the exchange's cutoff margin.
type CutoffSetting struct {
	Margin time.Duration
	// Revision counts the changes, so that a delayed request cannot undo a later one.
	Revision uint64
}

// SetCutoff stores setting if its revision follows the current one, and otherwise has no effect.
func (l *Log) SetCutoff(ctx context.Context, setting CutoffSetting) error {
	if err := l.requireSegments(ctx); err != nil {
		return err
	}
	return proposeItems(ctx, l, commandSetCutoff, setting)
}

func (m *Machine) applySetCutoff(_ *pebble.Batch, setting CutoffSetting) error {
	if m.progress.Format >= SegmentFormat && setting.Revision == m.progress.Cutoff.Revision+1 && network.CheckCutoffMargin(setting.Margin) == nil {
		m.progress.Cutoff = setting
	}
	return nil
}

// initializeCutoff runs at the activation of SegmentFormat. A network that has closed rounds
// before then keeps the margin 0, because its traders rely on bidding until the trigger time.
func (m *Machine) initializeCutoff() {
	if m.progress.ClosedThrough == 0 {
		m.progress.Cutoff.Margin = network.DefaultCutoffMargin
	}
}
