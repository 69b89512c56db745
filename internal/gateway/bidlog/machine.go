package bidlog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Machine implements replication.StateMachine.
type Machine struct {
	// These belong to the goroutine that applies commands.
	progress                      Progress
	attested, appended, discarded bool
	discardCount                  uint64
	openRounds                    map[network.Round]*openRound
	// changedRounds lists the open rounds that the current command has changed.
	changedRounds []network.Round
	window        idWindow
	retirement    Retirement
	proofLoss     proofLoss

	ownAppends  ownAppends
	closeLeads  closeLeads
	traders     traderTable
	incomplete  incompleteRounds
	revocations revocationSet
	store       *segment.Store
	// loadCount lets a reader notice that the store was loaded with another state, or discarded segments, during its read.
	loadCount atomic.Uint64
	// Every round above lastDelayedRound has opened with the close after its own, or has a key of prefixOpened. It is not part of the state.
	lastDelayedRound atomic.Uint64

	visibleDiscardCount atomic.Uint64
	visibleProgress     atomic.Pointer[Progress]
	progressChanged     wakeup.Broadcast
	bidsAppended        wakeup.Broadcast
	attestationsChanged wakeup.Broadcast
	attestationChanges  attestationChanges
}

// NewMachine returns a machine that has no state until Load, and keeps its history in store.
func NewMachine(store *segment.Store) *Machine {
	machine := &Machine{store: store}
	machine.visibleProgress.Store(&Progress{})
	machine.incomplete.Store(&roundset.Set{})
	machine.revocations.Store(&sync.Map{})
	return machine
}

// Load rebuilds the memory from state, and tells the store what history that state has.
func (m *Machine) Load(state pebble.Reader) (err error) {
	if m.progress, err = readProgress(state); err != nil {
		return err
	}
	if m.retirement, err = readRetirement(state); err != nil {
		return err
	}
	if m.proofLoss, err = readProofLoss(state); err != nil {
		return err
	}
	if m.discardCount, err = statekv.ReadUint64(state, []byte{prefixDiscardCount}); err != nil {
		return err
	}
	view, err := ReadView(state)
	if err := errors.Join(err, m.traders.load(state), m.incomplete.load(state), m.revocations.load(state),
		m.window.load(state)); err != nil {
		return err
	}
	m.loadCount.Add(1)
	m.lastDelayedRound.Store(uint64(m.progress.OpenedThrough))
	m.attestationChanges.markAllChanged()
	if err := m.store.Load(view); err != nil {
		return err
	}
	m.openRounds, m.changedRounds = map[network.Round]*openRound{}, nil
	m.attested = true
	m.Committed(0)
	return nil
}

// Committed wakes the readers that wait for what has been applied.
func (m *Machine) Committed(uint64) {
	if m.visibleDiscardCount.Store(m.discardCount); m.discarded {
		m.discarded = false
		m.loadCount.Add(1)
	}
	if *m.visibleProgress.Load() != m.progress {
		m.visibleProgress.Store(new(m.progress))
		m.progressChanged.Notify()
	}
	if m.attested {
		m.attested = false
		m.attestationsChanged.Notify()
	}
	if m.appended {
		m.appended = false
		m.bidsAppended.Notify()
	}
}

// WatchAppends returns a channel that is closed once the next command with bids has been applied.
func (l *Log) WatchAppends() <-chan struct{} { return l.machine.bidsAppended.GetChannel() }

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
	m.appended = m.appended || StoresBids(command)
	progress, sequence := m.progress, m.store.GetSequence()
	result, err = handler(m, batch, command[1:])
	if err == nil && m.progress != progress {
		err = writeProgress(batch, m.progress)
	}
	if next := m.store.GetSequence(); err == nil && next != sequence {
		err = batch.Set(sequenceKey, statekv.AppendUint64(nil, next), nil)
	}
	if err != nil {
		return nil, fmt.Errorf("apply bid log entry %d: %w", index, err)
	}
	return result, nil
}
