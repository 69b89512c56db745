// Package node is what the registry, keyper and gateway servers share: the
// configuration file, keys, data directory, the three listeners, status,
// metrics and the ownership of goroutines.
//
// Nothing is served before a server's setup function has returned, and its
// stores are closed only after every task and request has ended.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/loglimit"
	"github.com/tuvalo-exchange/tuvalo/internal/node/logqueue"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Runtime is what a server's setup function builds on. Go, OnClose and OnStatus
// may be called only during setup.
type Runtime struct {
	Config Config
	Env    Environment
	Role   network.Role
	// Chain holds the genesis roster. That of a gateway selects its market, and may hold later rosters.
	Chain *network.Chain
	// MarketID is that of a gateway's market, and zero for other roles.
	MarketID network.Hash
	Keys     *keystore.Keys
	Self     network.Identity
	Data     *datadir.Directory
	Mesh     *transport.Mesh
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	// Public serves anyone. Admin serves only clients on loopback.
	Public, Admin *http.ServeMux
	// GetVolumeUsages returns a recent result of Data.MeasureVolumes without blocking.
	GetVolumeUsages func() []datadir.Usage

	// GetInputDelay returns how long the public listener's input has last waited for the cores.
	GetInputDelay func() time.Duration

	starters []func(context.Context)
	tasks    []task
	closers  []func() error
	// hasFailed tells each closer whether the run or an earlier closer has returned an error.
	hasFailed bool
	status    statusService
}

type task struct {
	name string
	run  func(ctx context.Context) error
}

// Go adds a goroutine that starts after setup. Its context ends at shutdown. If
// it fails before that, the node stops. The mesh outlives every task, so a task
// can still hand over its work.
func (r *Runtime) Go(name string, run func(ctx context.Context) error) {
	r.tasks = append(r.tasks, task{name, run})
}

// OnStart adds a function that runs after setup and before any task. It gets the tasks' context.
func (r *Runtime) OnStart(start func(ctx context.Context)) { r.starters = append(r.starters, start) }

// OnClose adds a function that runs after all tasks and listeners have stopped,
// in reverse order of registration.
func (r *Runtime) OnClose(closer func() error) { r.closers = append(r.closers, closer) }

// OnStatus adds a function that fills its component's fields of the node status.
// The node is ready while no component adds a problem. Like a metric, fill must not wait for I/O; see StartSampler.
func (r *Runtime) OnStatus(fill func(*tuvalov1.NodeStatus)) {
	r.status.fillers = append(r.status.fillers, fill)
}

// LogDamage writes one warning with message for each finding.
func (r *Runtime) LogDamage(message string, findings ...datadir.Damage) {
	for _, finding := range findings {
		r.Log.Warn(message, "file", finding.File, "error", finding.Detail)
	}
}

// GetStatus returns the node's current status.
func (r *Runtime) GetStatus() *tuvalov1.NodeStatus { return r.status.collect() }

// SetRosters makes the members of rosters the node's peers. A member is dialled
// at each address that one of them lists.
func (r *Runtime) SetRosters(rosters ...*network.Roster) {
	var peers []transport.Peer
	addPeers := func(members []network.Member, role network.Role, marketID network.Hash) {
		for _, member := range members {
			peers = append(peers, transport.Peer{
				Identity: member.Identity, Role: role, MarketID: marketID, Address: member.PeerAddress, Name: member.Name,
			})
			if member.Identity == r.Self {
				r.status.member.Store(&member)
			}
		}
	}
	for _, roster := range rosters {
		addPeers(roster.Registries, network.RoleRegistry, network.Hash{})
		addPeers(roster.Keypers, network.RoleKeyper, network.Hash{})
		for _, market := range roster.ListMarkets() {
			addPeers(market.Gateways, network.RoleGateway, market.ComputeID(r.Chain.ID))
		}
	}
	r.Mesh.SetPeers(peers)
}

// ErrRestart is the error with which a task makes Run set the node up again from its files.
var ErrRestart = errors.New("the node restarts")

// Run runs one node until ctx ends or a task fails.
func Run(ctx context.Context, role network.Role, config Config, env Environment, setup func(*Runtime) error) error {
	var chain *network.Chain
	for {
		runtime := &Runtime{Config: config, Env: env, Role: role, Chain: chain, Public: http.NewServeMux(), Admin: http.NewServeMux()}
		err := runOnce(ctx, runtime, setup)
		if assignment, isAssigned := errors.AsType[*MarketAssignment](err); isAssigned {
			chain = assignment.Chain
		} else if errors.Is(err, ErrRestart) {
			chain = nil
		} else {
			return err
		}
	}
}

func runOnce(ctx context.Context, runtime *Runtime, setup func(*Runtime) error) (err error) {
	config := runtime.Config
	defer func() {
		for _, closer := range slices.Backward(runtime.closers) {
			runtime.hasFailed = err != nil
			err = errors.Join(err, closer())
		}
	}()
	if err := runtime.open(); err != nil {
		return err
	}
	if err := setup(runtime); err != nil {
		return err
	}
	runtime.Log.Info("node started", "version", GetVersion(), "network_id", runtime.Chain.ID, "identity", runtime.Self,
		"peer", config.PeerListen, "public", config.PublicListen, "admin", config.AdminListen)
	runtime.checkCongestionControl()
	defer runtime.Log.Info("node stopped")

	group, groupContext := errgroup.WithContext(ctx)
	for _, start := range runtime.starters {
		start(groupContext)
	}
	for _, owned := range runtime.tasks {
		group.Go(func() error {
			err := owned.run(groupContext)
			if err == nil || (groupContext.Err() != nil && errors.Is(err, context.Canceled)) {
				return nil
			}
			return fmt.Errorf("%s: %w", owned.name, err)
		})
	}
	var mesh errgroup.Group
	meshContext, stopMesh := context.WithCancel(context.WithoutCancel(ctx))
	mesh.Go(func() error { return runtime.Mesh.Run(meshContext) })
	err = group.Wait()
	stopMesh()
	return errors.Join(err, mesh.Wait())
}

// open loads the node's files and binds its listeners.
func (r *Runtime) open() error {
	if err := r.Config.Validate(); err != nil {
		return err
	}
	genesis, err := network.LoadGenesis(r.Config.NetworkFile)
	if err != nil {
		return err
	}
	if r.Keys, err = keystore.Load(r.Config.KeyDirectory); err != nil {
		return err
	}
	r.Chain, r.Self = cmp.Or(r.Chain, network.NewChain(genesis)), network.GetIdentity(r.Keys.Identity)
	for _, role := range network.Roles {
		for _, member := range genesis.Roster.ListAllMembers(role) {
			if member.Identity == r.Self && role != r.Role {
				return fmt.Errorf("key directory %s belongs to %s %q, not to a %s", r.Config.KeyDirectory, role, member.Name, r.Role)
			}
		}
	}
	if r.Role == network.RoleGateway {
		r.selectMarket()
	}
	logOutput := logqueue.NewWriter(r.Env.LogOutput)
	r.OnClose(logOutput.Close)
	r.Log = loglimit.AddLimit(slog.New(slog.NewJSONHandler(logOutput, &slog.HandlerOptions{Level: r.Config.LogLevel}))).With("role", r.Role)
	r.registerOperations()
	promauto.With(r.Metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "tuvalo_dropped_log_lines_total", Help: "Log lines that standard error did not accept in time.",
	}, func() float64 { return float64(logOutput.GetDroppedCount()) })

	if r.Data, err = datadir.Open(r.Env.FS, r.Config.DataDirectory, r.Chain.ID, r.Role, r.Self); err != nil {
		return err
	}
	r.OnClose(r.Data.Close)
	if err := r.Data.RemoveStopRecord(); err != nil {
		return err
	}
	r.OnClose(r.recordCleanStop)
	r.Data.StartSyncRecords()
	r.Go("sync records", func(ctx context.Context) error {
		for wakeup.Sleep(ctx, syncRecordInterval) {
			r.writeSyncRecords()
		}
		return nil
	})
	r.LogDamage("a copy of the data directory's binding is damaged and is rewritten", r.Data.GetDamage()...)
	r.Go("binding repair", r.Data.RepairBinding)
	r.registerDiskMetrics()
	r.Go("data directory", func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			return nil
		case <-r.Data.Failed():
			return r.Data.GetFailure()
		}
	})

	limits, err := deriveConnectionLimits(&genesis.Roster)
	if err != nil {
		return err
	}
	listener, err := r.listen("peer_listen", r.Config.PeerListen, r.Env.Listen)
	if err != nil {
		return err
	}
	r.Mesh, err = transport.New(transport.Config{
		NetworkID: r.Chain.ID, MarketID: r.MarketID, Key: r.Keys.Identity, Role: r.Role,
		Listener: listener, Dial: r.Env.Dial, Log: r.Log, Metrics: r.Metrics,
		MaxHandshakes: limits.peerHandshakes,
	})
	if err != nil {
		return err
	}
	r.SetRosters(&genesis.Roster)
	r.registerMeshDiagnosis()
	return r.addHTTPServers(limits)
}

// syncRecordInterval bounds the age of the data whose loss `store verify` cannot tell from a crash.
const syncRecordInterval = time.Second

func (r *Runtime) writeSyncRecords() {
	if err := r.Data.WriteSyncRecords(); err != nil {
		r.Log.Debug("the synced files are not recorded", "error", err)
	}
}

// recordCleanStop never fails a stop, because only `store verify` reads the record.
func (r *Runtime) recordCleanStop() error {
	if r.hasFailed {
		return nil
	}
	r.writeSyncRecords()
	if err := r.Data.WriteStopRecord(); err != nil {
		r.Log.Debug("the stop is not recorded", "error", err)
	}
	return nil
}
