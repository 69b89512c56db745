// Package repair copies the gateways' history between their segment stores. It fetches what a
// snapshot has omitted and what is damaged, newest first, and a segment that a read needs at once.
//
// Invariants:
//   - A voter syncs the bids of its log to its segments before a snapshot replaces that log.
//   - Any other receiver omits a segment only if its rounds have opened and a majority of the voters,
//     without the receiver, has reported it as synced for this snapshot. It syncs the
//     other segments before Raft sees the snapshot (snapshot.go).
//   - A voter is removed only while a majority of the remaining ones holds every segment (removal.go).
//   - Only a member of the group is served.
//
// With Raft's majority for new entries, every bid is therefore on a majority of the voters.
package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A pass starts again from the newest segment this often, so that new damage does not wait for old rounds.
	maxPassDuration = 5 * time.Second
	retryInterval   = time.Second
	// Each repetition of a salvage reads one archive segment, and its gaps at every peer.
	salvageInterval = 30 * time.Second
)

// Group is the part of replication.Group that a Repairer uses.
type Group interface {
	ListReplicas() []network.Identity
	CheckMember(network.Identity) error
	View(func(pebble.Reader) error) error
	HasUnappliedEntries() bool
	ApplyCommittedAtPeers(context.Context) error
	FetchUnappliedCommands(context.Context) ([][]byte, error)
}

// Config is what a Repairer needs from its gateway.
type Config struct {
	Self    network.Identity
	Genesis *network.Genesis
	Store   *segment.Store
	Mesh    replication.Mesh
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Repairer implements replication.History for a segment store.
type Repairer struct {
	// extraSources is nil or the sources of AddExtraSources.
	extraSources atomic.Pointer[[]network.Identity]

	config  Config
	store   *segment.Store
	group   Group
	sources sourceTable
	// repairs maps each segment that is being repaired to a channel that is closed afterwards.
	repairs sync.Map
	// prefetched maps segments to the extents that they have matched since a snapshot was last prepared. The
	// leader's call times out if much history is required, and its next snapshot must not verify all of that again.
	prefetched sync.Map
	removal    removalCheck
	// salvageMutex keeps a salvage from overwriting the result of another.
	salvageMutex sync.Mutex
	lostRounds   atomic.Pointer[roundset.Set]

	fetchedBytes prometheus.Counter
}

// New returns a service for replication.Config.History. The caller then calls Connect and Run.
func New(config Config) *Repairer {
	s, factory := &Repairer{config: config, store: config.Store}, promauto.With(config.Metrics)
	s.removal.isRequested = make(chan struct{}, 1)
	s.fetchedBytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_gateway_history_fetched_bytes_total", Help: "Bytes of history that were fetched from other gateways.",
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "tuvalo_gateway_history_damage_total", Help: "Segments that a read or the scrub has found damaged.",
	}, func() float64 { return float64(s.store.GetDamageCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_gateway_history_missing_rounds", Help: "Retained rounds whose bids this gateway has yet to fetch or repair.",
	}, func() float64 { return float64(s.store.GetMissing().Bids.Count()) })
	return s
}

// Connect starts to serve the members of group, and lets reads fetch from them. It precedes the group's Run.
func (s *Repairer) Connect(group Group) {
	s.group = group
	s.handleCall(transport.KindFetchInventory, s.serveInventory)
	s.handleCall(transport.KindFetchHistory, s.serveChunk)
	s.handleCall(transport.KindFetchExpiry, s.serveExpiry)
	s.store.SetFetcher(s.fetchForRead)
}

// Sync implements replication.History.
func (s *Repairer) Sync() error { return s.store.Sync() }

// Run fetches the missing segments until ctx ends or a write fails.
func (s *Repairer) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.runBackfill(ctx) })
	tasks.Go(func() error { return s.runRemovalChecks(ctx) })
	tasks.Go(func() error { return s.runExpiryPolls(ctx) })
	tasks.Go(func() error {
		for wakeup.Sleep(ctx, salvageInterval) {
			s.repeatSalvages(ctx)
		}
		return nil
	})
	return tasks.Wait()
}

// fetchForRead is outside the budget.
func (s *Repairer) fetchForRead(ctx context.Context, id segment.ID) error {
	return s.repairSegment(ctx, id, s.newFetch(id))
}

// repairSegment waits for any repair of the segment that is in progress, so that no range is fetched twice.
func (s *Repairer) repairSegment(ctx context.Context, id segment.ID, fetch segment.Fetch) error {
	// A repair reads the store, and may so become a reader of its own segment.
	for ctx.Value(id) == nil {
		finished := make(chan struct{})
		other, isInProgress := s.repairs.LoadOrStore(id, finished)
		if !isInProgress {
			defer close(finished)
			defer s.repairs.Delete(id)
			break
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if !s.store.GetMissing().Contains(id) {
		return nil
	}
	return s.runRepair(id, fetch, func(fetch segment.Fetch) error { return s.store.Repair(context.WithValue(ctx, id, true), id, fetch) })
}

func (s *Repairer) prefetchSegment(ctx context.Context, view segment.View, id segment.ID) error {
	return s.runRepair(id, s.newFetch(id), func(fetch segment.Fetch) error { return s.store.Prefetch(ctx, view, id, fetch) })
}
