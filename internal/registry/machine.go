package registry

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// machine runs a schedule.State on a replication.Group. Raft applies only
// committed commands, so whatever the state holds may be signed and published.
type machine struct {
	genesis *network.Chain
	// assignmentCount is read without the mutex, which an Apply can hold for long.
	assignmentCount atomic.Uint64
	// Each task has its own signal for a change of the state.
	wakePublisher, wakeSigner, wakePlanner chan struct{}
	// onCommit runs before the group counts the committed entries as applied.
	onCommit func()

	mutex sync.RWMutex
	state *schedule.State
}

type emptyReader struct{}

func (emptyReader) Get(string) ([]byte, error) { return nil, nil }

func newMachine(genesis *network.Chain, onCommit func()) (*machine, error) {
	state, err := schedule.Load(genesis, emptyReader{})
	return &machine{
		genesis: genesis, state: state, onCommit: onCommit,
		wakePublisher: make(chan struct{}, 1), wakeSigner: make(chan struct{}, 1), wakePlanner: make(chan struct{}, 1),
	}, err
}

func readState[T any](m *machine, read func(*schedule.State) T) T {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return read(m.state)
}

type pebbleReader struct{ reader pebble.Reader }

func (r pebbleReader) Get(key string) ([]byte, error) {
	value, closer, err := r.reader.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return slices.Clone(value), nil
}

type pebbleWriter struct{ batch *pebble.Batch }

func (w pebbleWriter) Set(key string, value []byte) error {
	return w.batch.Set([]byte(key), value, nil)
}
func (w pebbleWriter) Delete(key string) error { return w.batch.Delete([]byte(key), nil) }

func (m *machine) Load(stored pebble.Reader) error {
	state, err := schedule.Load(m.genesis, pebbleReader{stored})
	if err != nil {
		return err
	}
	m.mutex.Lock()
	m.state = state
	m.assignmentCount.Store(state.GetAssignmentCount())
	m.mutex.Unlock()
	m.wakeTasks()
	return nil
}

// Apply returns the text of a refusal as its result, and nothing for a command that is accepted or redundant.
func (m *machine) Apply(batch *pebble.Batch, _ uint64, encoded []byte) ([]byte, error) {
	var command peerpb.RegistryCommand
	if err := proto.Unmarshal(encoded, &command); err != nil {
		return []byte(err.Error()), nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	refusal, err := m.state.Apply(pebbleWriter{batch}, &command)
	m.assignmentCount.Store(m.state.GetAssignmentCount())
	if refusal != nil && !errors.Is(refusal, schedule.ErrRedundant) {
		return []byte(refusal.Error()), nil
	}
	return nil, err
}

func (m *machine) Committed(uint64) {
	m.onCommit()
	m.wakeTasks()
}

func (m *machine) wakeTasks() {
	wakeup.Signal(m.wakePublisher)
	wakeup.Signal(m.wakeSigner)
	wakeup.Signal(m.wakePlanner)
}
