package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Mesh is the part of *transport.Mesh that a Group uses.
type Mesh interface {
	Send(to network.Identity, kind transport.Kind, payload []byte) bool
	SendUrgent(to network.Identity, kind transport.Kind, payload []byte) bool
	Call(ctx context.Context, to network.Identity, kind transport.Kind, request []byte) ([]byte, error)
	Handle(kind transport.Kind, handler func(from network.Identity, payload []byte))
	HandleCall(kind transport.Kind, handler func(ctx context.Context, from network.Identity, request []byte) ([]byte, error))
	HandleDisconnect(handler func(peer network.Identity))
	IsConnected(peer network.Identity) bool
	IsRaftLaneStalled(peer network.Identity) bool
	GetWireLevel(peer network.Identity) int
}

// Config describes the one Group of a node.
type Config struct {
	// Name labels logs and metrics.
	Name      string
	Directory *datadir.Directory
	Mesh      Mesh
	Self      network.Identity
	// InitialMembers are the members in the genesis. Self need not be one.
	InitialMembers []Member
	// Bootstrap lets this node create the group, which it does only while every
	// initial member reports that it is empty.
	Bootstrap bool
	// MaxFormat is the highest format that Machine supports. The group activates it once every member does. 0 means 1.
	MaxFormat uint32
	// Settings holds this node's settings that act on the whole group; see GetMemberReports.
	Settings []byte
	Machine  StateMachine
	// IsReproducible reports whether any later generation would commit command too, so that its loss
	// is harmless. Only such commands are accepted while IsRebuilding. It may be nil, and must not block.
	IsReproducible func(command []byte) bool
	// RebuildsFromCommit makes Rebuild drop the entries that this replica does not know to be committed.
	RebuildsFromCommit bool
	// RetriesOpen leaves a second attempt to Run if Open cannot open the files, which takes writes.
	// So a node starts on a full disk, if its writes wait for space from then on.
	RetriesOpen bool
	// IsBackground reports whether command is left out of the traffic that leadership follows. It may be nil.
	IsBackground func(command []byte) bool
	// HasFastFailover replaces a silent leader after as little as 50 ms instead of 200, and triples the heartbeats. All members must agree on it.
	HasFastFailover bool
	// History is nil if Machine keeps everything in the state database.
	History History
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Group is one node's replica of a Raft group. It is safe for concurrent use.
type Group struct {
	config  Config
	limits  limits
	log     *slog.Logger
	metrics *metrics

	store    *store.Store
	repairer *transfer.Repairer
	// openDamage is what Open has found, for Run to repair.
	openDamage error
	// isOpenPending is set if Run has to open the files.
	isOpenPending bool

	// mayFound is nil or the guard of SetFoundingGuard.
	mayFound           func(raftID uint64) bool
	listRemovedMembers func() []RemovedMember

	access    *membership.AccessList
	inbox     *inbox
	router    *router
	publisher *statusPublisher
	witness   witnessState
	// replica is nil while none runs.
	replica atomic.Pointer[replica]
	// truncatedAt is when the log may last have lost an entry that was not applied. It is nil before the first replica.
	truncatedAt atomic.Pointer[time.Time]
	// stopped is closed when Run returns.
	stopped chan struct{}
}

// Open opens or creates the replica's files, loads the state machine and
// registers the mesh handlers. Run repairs damaged files.
func Open(config Config) (*Group, error) { return openWithLimits(config, defaultLimits) }

func openWithLimits(config Config, limits limits) (*Group, error) {
	if err := membership.CheckMembers(config.InitialMembers); err != nil {
		return nil, fmt.Errorf("open %s replica: InitialMembers: %w", config.Name, err)
	}
	config.History = cmp.Or[History](config.History, store.NoHistory{})
	g := &Group{
		config: config, limits: limits, log: config.Log.With("group", config.Name), listRemovedMembers: func() []RemovedMember { return nil },
		access: &membership.AccessList{}, publisher: newStatusPublisher(), stopped: make(chan struct{}),
	}
	g.SetMembers(0, config.InitialMembers)
	g.inbox = &inbox{self: config.Self, mesh: config.Mesh, access: g.access, envelopes: make(chan core.Envelope, maxInboxMessages)}
	g.router = &router{
		self: config.Self, mesh: config.Mesh, access: g.access, publisher: g.publisher, inbox: g.inbox, committed: &g.witness.committed,
		minRelayedSize: limits.minRelayedSize, isReplicaRunning: func() bool { return g.getReplica() != nil }, stopped: g.stopped,
		proposals: make(chan *core.Request, maxRequestCount), reads: make(chan *core.Request, maxRequestCount),
		urgentProposalQueued: make(chan struct{}, 1),
	}
	// The gauges read the router from their registration on.
	g.metrics = newMetrics(g)
	g.inbox.metrics = g.metrics
	g.store = store.New(store.Config{
		Directory: config.Directory, Machine: config.Machine, History: config.History, SegmentSize: limits.segmentSize,
		Log: g.log, Repairs: g.metrics.repairs, Rejoins: g.metrics.rejoins,
	})
	g.repairer = transfer.NewRepairer(transfer.RepairerConfig{
		Store: g.store, Machine: config.Machine, Group: repairerGroup{g}, Mesh: config.Mesh, Self: config.Self,
		ChunkSize: limits.snapshotChunkSize, MaxFormat: config.MaxFormat, Log: g.log, ScrubbedBytes: g.metrics.scrubbedBytes,
	})
	if err := g.store.Open(); store.IsDamage(err) {
		g.openDamage = err
	} else if err != nil && config.RetriesOpen {
		g.log.Warn("cannot open the replica's files yet", "error", errors.Join(err, g.store.CloseFiles()))
		g.isOpenPending = true
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s replica: %w", config.Name, err), g.Close())
	}
	if g.openDamage == nil {
		g.publishStarting()
	}
	g.inbox.registerHandlers()
	for _, kind := range []transport.Kind{transport.KindPropose, transport.KindProposeRelayed, transport.KindReadIndex} {
		config.Mesh.HandleCall(kind, g.router.newRequestHandler(kind))
	}
	config.Mesh.HandleCall(transport.KindProposeOrdered, g.router.serveOrderedProposal)
	config.Mesh.HandleCall(transport.KindSnapshotChunk, g.handleSnapshotChunk)
	g.registerRepairHandlers()
	return g, nil
}

// Run replicates until ctx ends, then transfers leadership and returns nil. It
// returns an error if a write, an fsync or the state machine fails. Call it once.
func (g *Group) Run(ctx context.Context) error {
	defer close(g.stopped)
	if g.isOpenPending {
		// The loop handles any error like one of a running replica.
		if g.openDamage = g.store.Open(); ctx.Err() != nil {
			return nil
		}
	}
	for {
		err := g.openDamage
		if g.openDamage = nil; err == nil {
			g.publishStarting()
			err = g.runReplica(ctx)
		}
		var restart *store.RestartError
		if errors.As(err, &restart) {
			err = g.store.PrepareRestart(restart)
		}
		if store.IsDamage(err) {
			err = g.repairer.RepairStore(ctx, err)
		}
		if errors.Is(err, errShutdown) || errors.Is(err, transfer.ErrStopped) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s replica: %w", g.config.Name, err)
		}
	}
}

// Close closes the files after Run has returned. It waits for calls of View.
func (g *Group) Close() error { return g.store.Close() }

// View calls read with a consistent snapshot of the applied state, which may
// lag the leader's; see WaitReadIndex. read must close its iterators.
func (g *Group) View(read func(state pebble.Reader) error) error {
	return g.store.ViewState(read)
}

// ComputeStateHash returns the SHA-256 of the state at an applied index. It is
// equal on all replicas at that index, and reads the whole state.
func (g *Group) ComputeStateHash() (index uint64, hash network.Hash, err error) {
	err = g.View(func(state pebble.Reader) error {
		index, hash, err = store.ComputeStateHash(state)
		return err
	})
	return index, hash, err
}

func (g *Group) getReplica() *replica { return g.replica.Load() }

// callReplica runs call on the replica's loop and returns its result.
func (g *Group) callReplica(ctx context.Context, call func(*replica) error) error {
	callErr, err := queryReplica(ctx, g, call)
	return cmp.Or(err, callErr)
}

// queryReplica is callReplica for any type of result.
func queryReplica[Result any](ctx context.Context, g *Group, query func(*replica) Result) (zero Result, err error) {
	r := g.getReplica()
	if r == nil {
		return zero, ErrUnavailable
	}
	result := make(chan Result, 1)
	if err := r.runInLoop(ctx, func() { result <- query(r) }); err != nil {
		return zero, err
	}
	return <-result, nil
}

func (g *Group) handleSnapshotChunk(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
	if !g.access.MayParticipate(from) {
		return nil, g.newNonMemberError(from)
	}
	r := g.getReplica()
	if r == nil {
		return nil, ErrUnavailable
	}
	return r.receiver.ReceiveChunk(ctx, from, request)
}

func (g *Group) publishStarting() {
	g.publisher.publishStatus(Status{AppliedIndex: g.store.ReadApplied().GetIndex(), Waiting: "starting"}, route{})
}

func (g *Group) recordTruncation() {
	now := time.Now()
	g.truncatedAt.Store(&now)
}

// GetAppendOnlyDuration returns for how long the replica has been running without a truncation of its log.
// Each entry that it has synced in that time is applied, or still in the log.
func (g *Group) GetAppendOnlyDuration() time.Duration {
	if truncatedAt := g.truncatedAt.Load(); truncatedAt != nil && g.getReplica() != nil {
		return time.Since(*truncatedAt)
	}
	return 0
}
