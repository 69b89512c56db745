package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Mesh is the part of *transport.Mesh that a Group uses.
type Mesh interface {
	Send(to network.Identity, kind transport.Kind, payload []byte) bool
	SendUrgent(to network.Identity, kind transport.Kind, payload []byte) bool
	Call(ctx context.Context, to network.Identity, kind transport.Kind, request []byte) ([]byte, error)
	Handle(kind transport.Kind, handler func(from network.Identity, payload []byte))
	HandleCall(kind transport.Kind, handler func(ctx context.Context, from network.Identity, request []byte) ([]byte, error))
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
	// History is nil if Machine keeps everything in the state database.
	History History
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Status is a replica's view of itself and of the group.
type Status struct {
	// IsLeader is true once this node leads and has applied all earlier terms.
	IsLeader bool
	// Leader is zero while no leader is known.
	Leader network.Identity
	Term   uint64
	// CaughtUp is true once the state includes everything that was committed
	// when the replica started. Damage resets it; a later lag does not.
	CaughtUp bool
	// IsFenced is true while the replica is not known to be of the current generation; see generation.go.
	IsFenced bool
	// Voting is true of a voter that has shown its log to be current.
	Voting bool
	// IsLowOnSpace is true while the group depends on a voter whose disk is nearly
	// full. The caller should then propose only small or space-freeing commands.
	IsLowOnSpace bool
	AppliedIndex uint64
	// ActiveFormat is the format of the applied state, or 0 while the replica is not running.
	ActiveFormat uint32
	// Waiting says why the replica is not caught up. It is empty otherwise.
	Waiting string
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

	assembler lockedAssembler
	inbox     chan envelope
	proposals chan *request
	reads     chan *request
	// stopped is closed when Run returns.
	stopped       chan struct{}
	proposalBytes atomic.Int64
	requestCount  atomic.Int64
	// recentProposalBytes counts what this node has proposed since the last tick.
	recentProposalBytes atomic.Uint64
	// slowCommitAt is when a proposal of this node last took longer than slowCommitLatency.
	slowCommitAt atomic.Pointer[time.Time]

	// mayFound is nil or the guard of SetFoundingGuard.
	mayFound          func(raftID uint64) bool
	witnessed         sharedWitnessState
	termStarts        termStarts
	oldVersionWarning rate.Sometimes

	// listRemovedMembers is nil or the function of SetRemovedMemberSource.
	listRemovedMembers func() []RemovedMember

	mutex   sync.Mutex
	replica *replica
	status  Status
	route   route
	desired []Member
	// RosterVersion is the version of desired.
	rosterVersion uint64
	memberships   knownMemberships
	// isSeekingData is true while the replica is empty and sees no leader.
	isSeekingData bool
	// witnessedVoters is the result of listVotersAheadOfLog.
	witnessedVoters []network.Identity
	// surveyedMembers is the result of listRemovedMembersAheadOfLog.
	surveyedMembers []network.Identity
	// maySurveyedMembersRead is true while surveyedMembers is not empty, and isUnwitnessed or isMajorityBehindWitness holds.
	maySurveyedMembersRead bool
	// recoverySources holds the removed members while the replica has no leader.
	recoverySources []network.Identity
	// excluded holds the removed members that the operator has declared lost.
	excluded      map[network.Identity]bool
	memberReports []MemberReport
	commitPath    CommitPath
	subscribers   wakeup.Subscribers
	// changed is closed and replaced on every change of status.
	changed chan struct{}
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
		config:    config,
		limits:    limits,
		log:       config.Log.With("group", config.Name),
		inbox:     make(chan envelope, maxInboxMessages),
		proposals: make(chan *request, maxRequestCount),
		reads:     make(chan *request, maxRequestCount),
		stopped:   make(chan struct{}),
		desired:   slices.Clone(config.InitialMembers),
		excluded:  map[network.Identity]bool{},
		changed:   make(chan struct{}),
	}
	g.metrics = newMetrics(g)
	g.store = store.New(store.Config{
		Directory: config.Directory, Machine: config.Machine, History: config.History, SegmentSize: limits.segmentSize,
		Log: g.log, Repairs: g.metrics.repairs, Rejoins: g.metrics.rejoins,
	})
	g.repairer = transfer.NewRepairer(transfer.RepairerConfig{
		Store: g.store, Machine: config.Machine, Group: repairerGroup{g}, Mesh: config.Mesh, Self: config.Self,
		ChunkSize: limits.snapshotChunkSize, MaxFormat: config.MaxFormat, Log: g.log, ScrubbedBytes: g.metrics.scrubbedBytes,
	})
	g.oldVersionWarning.Interval = time.Minute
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
	config.Mesh.Handle(transport.KindRaftMessage, g.handleRaftMessage)
	config.Mesh.Handle(transport.KindReplicaStatus, g.handleStatus)
	g.registerRequestHandler(transport.KindPropose, g.proposals)
	g.registerRequestHandler(transport.KindProposeRelayed, g.proposals)
	g.registerRequestHandler(transport.KindReadIndex, g.reads)
	config.Mesh.HandleCall(transport.KindSnapshotChunk, g.handleSnapshotChunk)
	g.registerRelayHandlers()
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

// GetStatus returns the current status.
func (g *Group) GetStatus() Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.status
}

// IsLeader returns Status.IsLeader. A paused or isolated leader may not know yet
// that it is deposed.
func (g *Group) IsLeader() bool { return g.GetStatus().IsLeader }

// Subscribe returns a channel of capacity 1 that is signalled when a field of
// Status other than AppliedIndex changes. A subscription lasts as long as g.
func (g *Group) Subscribe() <-chan struct{} { return g.subscribers.Subscribe() }

// SetMembers sets the desired membership, which is InitialMembers until then.
// Every node calls it with its newest roster, first before Run. The leader
// converges to its own value, one safe change at a time, unless the group has
// already followed a higher RosterVersion.
func (g *Group) SetMembers(rosterVersion uint64, members []Member) {
	if err := membership.CheckMembers(members); err != nil {
		g.log.Error("ignoring desired membership", "error", err)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.rosterVersion, g.desired = rosterVersion, slices.Clone(members)
	for _, member := range members {
		delete(g.excluded, member.Identity)
	}
}

// DeclareLost states that an unreachable member's data is gone. Restarted
// replicas stop waiting for its log and the leader removes it. The node joins
// again if it returns. The declaration lasts until then, or until this node stops.
// A member that is no longer desired may be running: this replica then refuses its messages.
func (g *Group) DeclareLost(ctx context.Context, identity network.Identity) error {
	return g.callReplica(ctx, func(r *replica) error {
		r.excludeRemovedMember(identity)
		return r.declareLost(identity)
	})
}

func (g *Group) getReplica() *replica {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.replica
}

func (g *Group) getDesiredMembers() (members []Member, rosterVersion uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.desired, g.rosterVersion
}

func (g *Group) publishStarting() {
	g.publishStatus(Status{AppliedIndex: g.store.ReadApplied().GetIndex(), Waiting: "starting"}, route{})
}

func (g *Group) publishStatus(status Status, route route) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous := g.status
	g.route = route
	if status == previous {
		return
	}
	g.status = status
	close(g.changed)
	g.changed = make(chan struct{})
	if previous.AppliedIndex = status.AppliedIndex; status == previous {
		return
	}
	g.subscribers.Notify()
}
