package bidlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Machine implements replication.StateMachine.
type Machine struct {
	// These belong to the goroutine that applies commands.
	progress Progress
	attested bool
	// bidCounts caches the stored counts of open rounds.
	bidCounts map[network.Round]uint64
	recentIDs *recentIDs
	quota     roundQuota

	traders traderTable

	visibleProgress     atomic.Pointer[Progress]
	progressChanged     wakeup.Broadcast
	attestationsChanged wakeup.Broadcast
}

// NewMachine returns a machine that has no state until Load.
func NewMachine() *Machine {
	machine := &Machine{}
	machine.visibleProgress.Store(&Progress{})
	return machine
}

// Load reads the watermarks and the traders from state.
func (m *Machine) Load(state pebble.Reader) (err error) {
	if m.progress, err = readProgress(state); err != nil {
		return err
	}
	if err := errors.Join(m.traders.load(state), m.quota.load(state)); err != nil {
		return err
	}
	m.attested, m.bidCounts, m.recentIDs = true, map[network.Round]uint64{}, newRecentIDs(m.progress.ClosedThrough)
	m.Committed(0)
	return nil
}

// Committed wakes the readers that wait for what has been applied.
func (m *Machine) Committed(uint64) {
	if *m.visibleProgress.Load() != m.progress {
		m.visibleProgress.Store(new(m.progress))
		m.progressChanged.Notify()
	}
	if m.attested {
		m.attested = false
		m.attestationsChanged.Notify()
	}
}

// Apply executes one command. A malformed command has no effect, so that it cannot
// stop every replica. An unknown kind is an error, because a newer version would apply it.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, command []byte) (result []byte, err error) {
	if len(command) == 0 {
		return nil, nil
	}
	handler, isKnown := commandHandlers[command[0]]
	if !isKnown {
		return nil, fmt.Errorf("apply bid log entry %d: unknown command kind %d: upgrade this gateway", index, command[0])
	}
	before := m.progress
	result, err = handler(m, batch, command[1:])
	if err == nil && m.progress != before {
		var value []byte
		if value, err = binary.Append(nil, binary.BigEndian, storedProgress{formatVersion, m.progress}); err == nil {
			err = batch.Set([]byte{prefixProgress}, value, nil)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("apply bid log entry %d: %w", index, err)
	}
	return result, nil
}
