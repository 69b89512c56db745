package bidlog

import (
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
)

// Gateways learn of their market's retirement at different times, and a proposal can be in flight for any time.
// So the log itself stops storing bids: only then does a market without retained bids stay that way.

// commandSetRetirement has the item Retirement. Only named markets use it, and they start with format 3.
const commandSetRetirement byte = 46

// retirementKey has the applied Retirement as its value.
var retirementKey = []byte{'Z'}

// Retirement is what a roster says about the market. A later roster can resume admission.
type Retirement struct {
	RosterVersion uint64
	IsRetiring    bool
}

// SetRetirement commits retirement, unless the log has that of a later roster.
func (l *Log) SetRetirement(ctx context.Context, retirement Retirement) error {
	return proposeItems(ctx, l, commandSetRetirement, retirement)
}

// ReadRetirement returns what this replica has applied.
func (l *Log) ReadRetirement() (retirement Retirement, err error) {
	err = l.group.View(func(state pebble.Reader) (err error) {
		retirement, err = readRetirement(state)
		return err
	})
	return retirement, err
}

func readRetirement(state pebble.Reader) (retirement Retirement, err error) {
	size := binary.Size(retirement)
	err = statekv.ReadValue(state, retirementKey, size, func(value []byte) { retirement = decodeItems[Retirement](value[:size])[0] })
	return retirement, err
}

func (m *Machine) applySetRetirement(batch *pebble.Batch, retirement Retirement) error {
	if retirement.RosterVersion <= m.retirement.RosterVersion {
		return nil
	}
	m.retirement = retirement
	value, err := binary.Append(nil, binary.BigEndian, retirement)
	if err != nil {
		return err
	}
	return batch.Set(retirementKey, value, nil)
}
