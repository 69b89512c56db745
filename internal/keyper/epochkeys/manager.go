// Package epochkeys obtains, stores and erases a keyper's secret shares. It takes
// part in DKGs, and derives a missed or lost share from the registry's board, or from another node's copy.
//
// Invariants:
//   - A secret share is synced to disk before it is endorsed or handed out.
//   - A share is handed out only for an epoch record that the schedule names,
//     so an abandoned or forged board never yields a key share.
//   - A share is erased only under a verified schedule.Erasure.
//
// Ledger and BoardCopy make the decisions and perform no I/O. Manager executes
// them on a node, and package simulation in virtual time.
package epochkeys

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// RetryDelay follows a failed call to the registry.
	RetryDelay = 200 * time.Millisecond
	// PollInterval is how often the durable round is read when nothing else happens.
	PollInterval = 5 * time.Second
)

// Manager is safe for concurrent use.
type Manager struct {
	config   Config
	store    *keystore.SecretStore
	registry *registryClient

	savedCount, recoveredCount prometheus.Counter

	// mutex guards ledger. It is never held during I/O or curve operations.
	mutex  sync.Mutex
	ledger *Ledger

	subscribers wakeup.Subscribers
	// scheduleChanged wakes the worker after the ledger has learnt of an entry.
	scheduleChanged chan struct{}

	// boardsErasedThrough is the epoch up to which no board is stored, unless one has been saved since.
	boardsErasedThrough atomic.Uint64

	// copies and isDirectoryMarked belong to the worker.
	copies            map[network.Epoch]*BoardCopy
	isDirectoryMarked bool
}

// New loads the stored shares and registers the manager's tasks.
func New(config Config) (*Manager, error) {
	roster := config.Schedule.GetChain().GetLatestRoster()
	if index, found := roster.FindMember(network.RoleKeyper, config.Self); found {
		if key := dkg.DeriveEncryptionKey(config.Keys.DecryptionSeed); key != roster.Keypers[index].EncryptionKey {
			return nil, fmt.Errorf("the decryption key in key_directory belongs to encryption key %s, but the roster lists %s",
				key, roster.Keypers[index].EncryptionKey)
		}
	}
	store, err := keystore.OpenSecretStore(config.Data, config.Keys)
	if err != nil {
		return nil, err
	}
	m := &Manager{
		config:          config,
		store:           store,
		registry:        newRegistryClient(config),
		ledger:          NewLedger(config.Chain.ID, config.Keys.Identity),
		scheduleChanged: make(chan struct{}, 1),
		copies:          map[network.Epoch]*BoardCopy{},
	}
	if err := errors.Join(m.loadShares(), m.dropDamagedBoards()); err != nil {
		return nil, err
	}
	epochsWithoutBoard, err := m.listSharesWithoutBoard()
	if err != nil {
		return nil, err
	}
	factory := promauto.With(config.Metrics)
	m.savedCount = factory.NewCounter(
		prometheus.CounterOpts{Name: "tuvalo_secret_shares_derived_total", Help: "Secret shares derived from a DKG board."},
	)
	m.recoveredCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_dkg_shares_recovered_total", Help: "Bad shares from dealers that were replaced from coverage proofs.",
	})
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{
			Name: "tuvalo_secret_shares_missing",
			Help: "Scheduled epochs of this keyper's committees for which it has no secret share.",
		},
		func() float64 { return float64(len(m.listMissing())) },
	)
	config.OnStatus(func(status *tuvalov1.NodeStatus) {
		for _, epoch := range m.listMissing() {
			if m.isCurrent(epoch) {
				status.Problems = append(status.Problems, fmt.Sprintf("the secret share of epoch %d is not derived yet", epoch))
			}
		}
	})
	changes := config.Schedule.Subscribe()
	config.Go("epoch schedule", func(ctx context.Context) error { return m.runScheduleReader(ctx, changes) })
	config.Go("epoch keys", m.runWorker)
	config.Mesh.HandleCall(transport.KindBoardFetch, m.serveBoard)
	config.Mesh.HandleCall(transport.KindBoardCopyFetch, m.serveBoard)
	config.Mesh.HandleCall(transport.KindBoardCopyHash, m.serveBoardHash)
	config.Go("missing boards", func(ctx context.Context) error { return m.runMissingBoards(ctx, epochsWithoutBoard) })
	ledgerChanges := m.Subscribe()
	config.Go("lost boards", func(ctx context.Context) error { return m.runLostBoards(ctx, ledgerChanges) })
	return m, nil
}

func (m *Manager) loadShares() error {
	epochs, err := m.store.List()
	if err != nil {
		return err
	}
	for _, epoch := range epochs {
		hash, secret, err := m.store.Load(epoch)
		if datadir.IsLost(err) {
			m.config.Log.Warn("a secret share is damaged and will be derived again", "epoch", epoch, "error", err)
			// The zero hash matches no record, but keeps the file due for erasure.
			m.ledger.AddShare(epoch, network.Hash{}, nil)
			continue
		} else if err != nil {
			return err
		}
		share, err := threshold.ParseSecretShare(secret)
		if err != nil {
			return fmt.Errorf("load the secret share of epoch %d: %w", epoch, err)
		}
		m.ledger.AddShare(epoch, hash, share)
	}
	return nil
}

// GetSecretShare returns the keyper's share of a scheduled epoch, if it has it.
func (m *Manager) GetSecretShare(epoch network.Epoch) (*threshold.SecretShare, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.ledger.GetSecretShare(epoch)
}

// Subscribe returns a channel of capacity 1 that is signalled whenever a result
// of GetSecretShare may have changed. A subscription lasts as long as the node.
func (m *Manager) Subscribe() <-chan struct{} { return m.subscribers.Subscribe() }

// updateLedger runs update under the mutex and signals the subscribers if it returns true.
func (m *Manager) updateLedger(update func(*Ledger) (changed bool)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if update(m.ledger) {
		m.subscribers.Notify()
	}
}

func readLedger[T any](m *Manager, read func(*Ledger) T) T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return read(m.ledger)
}

func (m *Manager) listMissing() []network.Epoch { return readLedger(m, (*Ledger).ListMissing) }

func (m *Manager) getCurrentEntry() (*network.ScheduleEntry, error) {
	latest, _ := m.config.Schedule.GetTrigger()
	first, last := m.config.Schedule.GetScheduledRange()
	return m.config.Schedule.GetEntry(min(max(latest.GetRound(), first), last))
}

// getCurrentEpoch returns the epoch of the scheduled round nearest to the trigger, or 0.
func (m *Manager) getCurrentEpoch() network.Epoch {
	if entry, err := m.getCurrentEntry(); err == nil {
		return entry.Assignment.Epoch
	}
	return 0
}

func (m *Manager) isCurrent(epoch network.Epoch) bool { return epoch == m.getCurrentEpoch() }

// runScheduleReader copies the schedule of the epochs that are not erased into
// the ledger. It is apart from the worker, so that no call to the registry
// delays the use of a stored share.
func (m *Manager) runScheduleReader(ctx context.Context, changes <-chan struct{}) error {
	addEntry := func(entry *network.ScheduleEntry) {
		m.updateLedger(func(ledger *Ledger) bool { return ledger.AddEntry(entry) })
	}
	for next := network.Round(0); ; {
		if entry, err := m.getCurrentEntry(); err == nil {
			addEntry(entry)
		}
		first, last := m.config.Schedule.GetScheduledRange()
		for next = max(next, first, m.config.Schedule.GetErasure().LastRound+1); next <= last && ctx.Err() == nil; {
			entry, err := m.config.Schedule.GetEntry(next)
			if err != nil {
				break
			}
			addEntry(entry)
			next = entry.Assignment.LastRound + 1
		}
		wakeup.Signal(m.scheduleChanged)
		select {
		case <-ctx.Done():
			return nil
		case <-changes:
		}
	}
}

// errStorage marks a failure of the secret store, which stops the node.
var errStorage = errors.New("secret store")

func (m *Manager) runWorker(ctx context.Context) error {
	for {
		err := errors.Join(m.eraseBoards(), m.eraseShares(), m.runTasks(ctx), m.voteForErasure(ctx))
		if errors.Is(err, errStorage) {
			return err
		}
		if err != nil {
			m.config.Log.Debug("epoch keys will retry", "error", err)
			if !wakeup.Sleep(ctx, RetryDelay) {
				return nil
			}
			continue
		}
		select {
		case <-ctx.Done():
			return nil
		case <-m.scheduleChanged:
		case <-m.registry.headChanged:
		case <-time.After(PollInterval):
		}
	}
}
