// Package gateway is the server that stores sealed bids and opens them for the exchange.
//
// It only connects its subpackages to each other and to the node's runtime. api serves the clients, and
// consistency holds back its answers until they are final. admission decides on bids within the limits of
// intake, bidlog replicates them, cutoff closes their rounds, opening decrypts them, and retention expires them.
// bidtree proves what a round holds, archive keeps the attestations, and rebuild prepares a recovery.
package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/anchoring"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/api"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/cutoff"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/drandapi"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/intake"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/opening"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/rebuild"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/repair"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/retention"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Below fastFailoverPeriod, the usual timeout of a silent leader would cost several rounds their bids and anchors.
const fastFailoverPeriod = 200 * time.Millisecond

// gateway holds the parts that the steps of Setup share. No other package gets a pointer to it.
type gateway struct {
	runtime      *node.Runtime
	retention    *replicaadmin.Setting
	follower     *registrysync.Follower
	auctions     *auctionlog.Log
	catalog      *auctions.Catalog
	releaser     *releasedriver.Releaser
	locks        *releaseseries.Locks
	lockReleaser *releasedriver.Releaser
	// roundArchive is nil in a named market.
	roundArchive *archive.Archive
	group        *replication.Group
	witness      *witness.Client
	store        *segment.Store
	history      *repair.Repairer
	log          *bidlog.Log
	trees        *bidtree.Cache
	barrier      *consistency.Barrier
	clock        *cutoff.Clock
	anchors      *anchoring.Service
	admitter     *admission.Admitter
	opener       *opening.Service
}

// Setup makes nodeRuntime a gateway.
func Setup(nodeRuntime *node.Runtime) (err error) {
	g := &gateway{runtime: nodeRuntime, retention: retention.NewSetting(nodeRuntime.Config.Gateway)}
	reserveSpace(nodeRuntime)
	if g.follower, err = registrysync.New(registrysync.NewConfig(nodeRuntime)); err != nil {
		return err
	}
	if assignment := g.findMarketAssignment(); assignment == nil {
		nodeRuntime.Public.HandleFunc("/", api.RefuseWithoutMarket)
		changes := g.follower.Subscribe()
		nodeRuntime.Go("market assignment", func(ctx context.Context) error { return g.waitForMarket(ctx, changes) })
		return nil
	} else if assignment.Chain.MarketID != nodeRuntime.MarketID {
		return assignment
	}
	if g.auctions, err = auctionlog.New(nodeRuntime.GetHost(), nodeRuntime.Data, g.follower); err != nil {
		return err
	}
	if g.releaser, err = releasedriver.New(releasedriver.NewObserverConfig(nodeRuntime, g.follower)); err != nil {
		return err
	}
	g.locks = releaseseries.StartLocks(nodeRuntime.GetHost(), g.auctions, g.follower)
	if g.lockReleaser, err = releasedriver.New(releasedriver.NewLockConfig(nodeRuntime, g.follower, g.locks)); err != nil {
		return err
	}
	g.auctions.KeepCommittees(func() auction.LockNumber { return auction.LockNumber(g.lockReleaser.GetDurableThrough()) }, g.follower.KeepKeypers)
	if err := g.openStore(); err != nil {
		return err
	}
	if err := g.openLog(); err != nil {
		return err
	}
	tuneRuntime()
	g.witness = witness.NewClient(nodeRuntime, g.follower, g.group, witness.Log{
		GetClosedRound: func() network.Round { return g.log.GetProgress().ClosedThrough },
		WatchProgress:  g.log.WatchProgress, WatchAppends: g.log.WatchAppends,
		ListRoundsAtRisk: g.log.ListRoundsAtRisk,
		GetMarkedRounds:  g.log.GetIncompleteRounds,
		ListRevocations:  g.listRevocations,
	})
	g.catalog = auctions.NewCatalog(g.auctions.Copy, nodeRuntime.MarketID, g.auctions.WaitCurrent)
	g.trees = bidtree.NewCache(g.log)
	g.trees.PrepareAhead(nodeRuntime.Chain.Genesis.GetPeriod())
	g.barrier = consistency.NewBarrier(g.follower, g.group, g.log, g.witness)
	g.clock = cutoff.StartClock(nodeRuntime, g.follower, g.log)
	g.anchors = anchoring.New(nodeRuntime, g.follower, g.log, g.trees, g.group, g.witness, g.catalog, g.clock)
	g.registerRecovery()
	g.connectPeerLookups()
	g.startAdmission()
	g.startClosing()
	g.startOpening()
	g.startRetention()
	g.reportHistory()
	g.registerMetrics()
	g.registerAPI()
	g.barrier.Start(nodeRuntime)
	return nil
}

func (g *gateway) openLog() (err error) {
	nodeRuntime, machine := g.runtime, bidlog.NewMachine(g.store)
	g.history = repair.New(repair.Config{
		Self: nodeRuntime.Self, Genesis: nodeRuntime.Chain.Genesis, Store: g.store,
		Mesh: nodeRuntime.Mesh, Log: nodeRuntime.Log, Metrics: nodeRuntime.Metrics,
	})
	g.group, err = replication.Open(replication.Config{
		Settings: g.retention.Encode(),
		Name:     "gateway", Directory: nodeRuntime.Data, Mesh: nodeRuntime.Mesh, Self: nodeRuntime.Self,
		InitialMembers: replicaadmin.ListMembers(nodeRuntime.Chain, nodeRuntime.Chain.GetFoundingRoster(), network.RoleGateway),
		Bootstrap:      nodeRuntime.Config.Bootstrap,
		IsReproducible: func(command []byte) bool { return cutoff.ClosesTriggeredRounds(g.follower, command) },
		// An enrolment in an idle market must not move the leader away from the traders.
		IsBackground:    func(command []byte) bool { return !bidlog.StoresBids(command) },
		HasFastFailover: nodeRuntime.Chain.Genesis.GetPeriod() < fastFailoverPeriod,
		Machine:         machine, History: g.history, MaxFormat: replication.CurrentFormat, Log: nodeRuntime.Log, Metrics: nodeRuntime.Metrics,
	})
	if err != nil {
		return err
	}
	g.log = bidlog.NewLog(machine, replication.CaughtUpGroup{Group: g.group})
	nodeRuntime.OnClose(g.group.Close)
	g.retention.Register(nodeRuntime, g.follower, g.group)
	g.history.Connect(g.group)
	nodeRuntime.Go("backfill", g.history.Run)
	nodeRuntime.Go("bid log", g.group.Run)
	replicaadmin.Register(nodeRuntime, g.follower, g.group)
	return nil
}

func (g *gateway) listRevocations() (witness.Revocations, error) {
	traders, err := g.log.ListRevokedTraders()
	return witness.Revocations{Traders: traders, Credentials: g.log.ListRevokedCredentials()}, err
}

func (g *gateway) newRebuilder() *rebuild.Rebuilder {
	return &rebuild.Rebuilder{
		Group: g.group, Log: g.log, Survivor: g.log.WithGroup(g.group), Store: g.store, History: g.history, Anchors: g.anchors,
		Auctions: g.catalog, Witness: g.witness, Follower: g.follower, Locks: g.locks, GetRegistryTime: g.clock.GetTime, Logger: g.runtime.Log,
	}
}

func (g *gateway) registerRecovery() {
	rebuilder := g.newRebuilder()
	g.runtime.OnStatus(rebuilder.FillStatus)
	replicaadmin.RegisterRecovery(g.runtime, g.follower, g.group, rebuilder, g.witness)
}

func (g *gateway) startAdmission() {
	timing := intake.TimingSource{Clock: g.clock, Group: g.group, Log: g.log}
	space := intake.StartSpaceMonitor(g.runtime, intake.SpaceConfig{
		Retention: time.Duration(g.retention.Value), MeasureUsage: g.store.MeasureUsage, Follower: g.follower, Group: g.group, Log: g.log,
	})
	g.admitter = admission.New(admission.Config{
		Chain: g.runtime.Chain, Log: g.log, Schedule: g.follower.GetConfirmedSchedule(), Auctions: storableAuctions{g.catalog, g.group},
		DefaultBidsPerSecond: cmp.Or(g.runtime.Config.Gateway.TraderBidsPerSecond, admission.DefaultTraderBidsPerSecond),
		CPU:                  g.runtime.Env.CPU, CoreCount: g.runtime.Env.CPU.ReserveCores(),
		GetSpace: space.GetSpace, GetLostSets: g.history.GetLostRounds, GetTiming: timing.GetTiming, ReserveRounds: g.witness.ReserveRounds,
		IsRetiring: func() bool { return retention.IsRetiring(g.follower.GetChain()) }, GetInputDelay: g.runtime.GetInputDelay,
	})
	g.runtime.Go("admission", g.admitter.Run)
	intake.StartReporter(g.runtime, timing, g.admitter, g.trees, g.follower.GetChain)
}

func (g *gateway) startClosing() {
	closer := &cutoff.Closer{
		Clock: g.clock, Log: g.log, Group: g.group, Follower: g.follower, Logger: g.runtime.Log,
		FindServedThrough: g.releaser.FindServedThrough, BeforeClose: g.anchors.ObserveOpenRounds,
		FindReadableThrough: consistency.NewReadableRounds(g.barrier).FindLastRound,
		IsShedding:          func() bool { return g.admitter.GetIntake().IsShedding },
	}
	triggers := g.follower.Subscribe()
	g.runtime.Go("closing", func(ctx context.Context) error { return closer.Run(ctx, triggers) })
	g.runtime.Go("repeated offers", func(ctx context.Context) error {
		return g.anchors.RunRepeatedOffers(ctx, g.clock.FindLastOfferedRound)
	})
}

func (g *gateway) startOpening() {
	chain, meter := g.runtime.Chain, g.runtime.Env.CPU
	g.opener = opening.NewService(opening.Config{
		NetworkID: chain.ID, Log: g.log, Trees: g.trees, Releases: g.releaser, FetchEntry: g.follower.FetchEntry,
		Period: chain.Genesis.GetPeriod(), WorkerCount: meter.ReserveCores(), Logger: g.runtime.Log,
		WaitFinal: g.barrier.WaitClosed, Auctions: g.catalog, LockReleases: g.lockReleaser, GetTriggerTime: chain.Genesis.GetTriggerTime,
	})
	g.runtime.Go("opening", g.opener.Run)
	g.runtime.OnStatus(g.fillOpeningStatus)
	reportPairingKernel(g.runtime)
}

func (g *gateway) startRetention() {
	expirer := &retention.Expirer{
		Setting: g.retention, Period: g.runtime.Chain.Genesis.GetPeriod(), Group: g.group, Log: g.log, Store: g.store, Trees: g.trees,
		Follower: g.follower, IsDiskFull: g.runtime.Data.IsBlocked, Logger: g.runtime.Log,
	}
	g.runtime.Go("retention", expirer.Run)
	g.startAuctionRetention()
	retention.ReportConsumers(g.runtime, g.log)
	retention.StartRetirementMonitor(g.runtime, g.follower, g.log)
}

func (g *gateway) registerAPI() {
	api.Register(g.runtime, api.Config{
		Follower: g.follower, Releaser: g.releaser, Group: g.group, Log: g.log, Trees: g.trees, Admitter: g.admitter, Opener: g.opener,
		Anchors: g.anchors, Proofs: g.newProofSource(), Barrier: g.barrier, GetRegistryTime: g.clock.GetTime,
		Auctions: g.catalog, AuctionLog: g.auctions, LockReleaser: g.lockReleaser,
	})
	api.RegisterAuctionProofs(g.runtime, g.locks, g.lockReleaser, g.newLockProofSource())
	if !g.runtime.Config.Gateway.ServeDrand {
		drandapi.RegisterRefusal(g.runtime.Public)
		return
	}
	buildIndex := drandapi.Register(g.runtime.Public, drandapi.Config{
		Self: g.runtime.Self, Schedule: g.follower.GetConfirmedSchedule(), Releases: g.releaser, Now: g.runtime.Env.Now,
	})
	g.runtime.Go("drand chain index", buildIndex)
}
