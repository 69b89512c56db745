// Package epochkeys obtains, stores and erases a keyper's secret shares. It takes
// part in DKGs, and derives a missed or lost share from the registry's board, or from another node's copy.
// The same code serves two ledgers: the hourly keys of rounds, and the long-term keys of auctions, which are also reshared.
//
// Invariants:
//   - A secret share is synced to disk before it is endorsed or handed out.
//   - A share is handed out only for an epoch record that the schedule or the final auction log names,
//     so an abandoned or forged board never yields a key share.
//   - A share is erased only under a verified schedule.Erasure. That of a long-term key is erased once the auction
//     log can name it in no further lock, and the keyper has synced the releases of those that do.
//   - A long-term share is dealt only to the successor that the keyper's own auction log names.
//
// Ledger and BoardCopy make the decisions and perform no I/O. Manager executes
// them on a node, and package simulation in virtual time.
package epochkeys

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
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
	*services
	// Each kind of key has its own worker, so that a slow or failing resharing delays no key for rounds.
	hourly, longTerm *worker
}

// services is what the workers share.
type services struct {
	config   Config
	store    *keystore.SecretStore
	registry *registryClient

	savedCount, recoveredCount prometheus.Counter

	subscribers wakeup.Subscribers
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
	m := &Manager{services: &services{config: config, store: store, registry: newRegistryClient(config)}}
	if err := m.dropDamagedBoards(); err != nil {
		return nil, err
	}
	if m.hourly, err = startWorker(m.services, "epoch keys", NewLedger(config.Chain.ID, config.Keys.Identity), m.voteForErasure); err != nil {
		return nil, err
	}
	if m.longTerm, err = startWorker(m.services, "long-term keys", NewSharingLedger(config.Chain.ID, config.Keys.Identity), nil); err != nil {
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
			Help: "Scheduled epochs and needed long-term sharings of this keyper's committees for which it has no secret share.",
		},
		func() float64 { return float64(len(m.hourly.listMissing()) + len(m.longTerm.listMissing())) },
	)
	config.OnStatus(func(status *tuvalov1.NodeStatus) {
		for _, epoch := range m.hourly.listMissing() {
			if epoch == m.getCurrentEpoch() {
				status.Problems = append(status.Problems, fmt.Sprintf("the secret share of epoch %d is not derived yet", epoch))
			}
		}
	})
	changes := config.Schedule.Subscribe()
	config.Go("epoch schedule", func(ctx context.Context) error { return m.runScheduleReader(ctx, changes) })
	logChanges := config.Auctions.Subscribe()
	config.Go("long-term sharings", func(ctx context.Context) error { return m.runSharingReader(ctx, logChanges) })
	config.Mesh.HandleCall(transport.KindReleasedLock, m.serveReleasedLock)
	config.Mesh.HandleCall(transport.KindBoardFetch, m.serveBoard)
	config.Mesh.HandleCall(transport.KindBoardCopyFetch, m.serveBoard)
	config.Mesh.HandleCall(transport.KindBoardCopyHash, m.serveBoardHash)
	config.Mesh.HandleCall(transport.KindPeerBoardHash, m.serveBoardHash)
	return m, nil
}

// GetSecretShare returns the keyper's share of a scheduled epoch, or of a sharing that the auction log still needs, if it has it.
func (m *Manager) GetSecretShare(epoch network.Epoch) (*threshold.SecretShare, bool) {
	w := m.hourly
	if epoch >= auction.FirstEpoch {
		w = m.longTerm
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.ledger.GetSecretShare(epoch)
}

// Subscribe returns a channel of capacity 1 that is signalled whenever a result
// of GetSecretShare may have changed. A subscription lasts as long as the node.
func (m *Manager) Subscribe() <-chan struct{} { return m.subscribers.Subscribe() }

func (s *services) getCurrentEntry() (*network.ScheduleEntry, error) {
	latest, _ := s.config.Schedule.GetTrigger()
	first, last := s.config.Schedule.GetScheduledRange()
	return s.config.Schedule.GetEntry(min(max(latest.GetRound(), first), last))
}

// getCurrentEpoch returns the epoch of the scheduled round nearest to the trigger, or 0.
func (s *services) getCurrentEpoch() network.Epoch {
	if entry, err := s.getCurrentEntry(); err == nil {
		return entry.Assignment.Epoch
	}
	return 0
}

// runScheduleReader copies the schedule of the epochs that are not erased into
// the ledger. It is apart from the worker, so that no call to the registry
// delays the use of a stored share.
func (m *Manager) runScheduleReader(ctx context.Context, changes <-chan struct{}) error {
	addEntry := func(entry *network.ScheduleEntry) {
		m.hourly.updateLedger(func(ledger *Ledger) bool { return ledger.AddEntry(entry) })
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
		wakeup.Signal(m.hourly.wake)
		select {
		case <-ctx.Done():
			return nil
		case <-changes:
		}
	}
}
