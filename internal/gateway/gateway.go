// Package gateway is the server that stores sealed bids and opens them for the exchange.
//
// It connects its subpackages to the node's runtime and serves the public API:
// admission decides on bids, bidlog replicates them, opening decrypts them,
// bidtree proves what a round holds, and archive keeps the attestations.
//
// Only ExchangeService returns a bid, sealed or opened, and it demands the exchange's token.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/anchoring"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/drandapi"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/opening"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/repair"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Defaults of the [gateway] section.
const (
	DefaultBidRetention        = 7 * 24 * time.Hour
	DefaultTraderBidsPerSecond = 200
)

type gateway struct {
	retention *replicaadmin.Setting
	runtime   *node.Runtime
	follower  *registrysync.Follower
	releaser  *releasedriver.Releaser
	group     *replication.Group
	witness   *witness.Client
	store     *segment.Store
	log       *bidlog.Log
	trees     *bidtree.Cache
	admitter  *admission.Admitter
	opener    *opening.Service
	proofs    proofSource
	announcer *announcer
	cutoff    *cutoffClock
	anchors   *anchoring.Service
	metrics   *metrics
	audit     auditLog
	responses responseLimits

	registryConfirmation, logConfirmation *confirmation

	// copiedCredentials holds the credential.ID of each revocation that this gateway has copied to the registry.
	copiedCredentials sync.Map
}

// Setup makes nodeRuntime a gateway.
func Setup(nodeRuntime *node.Runtime) (err error) {
	g := &gateway{runtime: nodeRuntime, audit: auditLog{nodeRuntime.Log}, retention: newRetentionSetting(nodeRuntime.Config.Gateway)}
	g.responses = newResponseLimits()
	reserveSpace(nodeRuntime)
	if g.follower, err = registrysync.New(registrysync.NewConfig(nodeRuntime)); err != nil {
		return err
	}
	if assignment := g.findMarketAssignment(); assignment == nil {
		nodeRuntime.Public.HandleFunc("/", refuseWithoutMarket)
		changes := g.follower.Subscribe()
		nodeRuntime.Go("market assignment", func(ctx context.Context) error { return g.waitForMarket(ctx, changes) })
		return nil
	} else if assignment.Chain.MarketID != nodeRuntime.MarketID {
		return assignment
	}
	if g.releaser, err = releasedriver.New(releasedriver.NewObserverConfig(nodeRuntime, g.follower)); err != nil {
		return err
	}
	if err := g.openStore(); err != nil {
		return err
	}
	if err := g.openLog(); err != nil {
		return err
	}
	config, chain, meter := nodeRuntime.Config.Gateway, nodeRuntime.Chain, nodeRuntime.Env.CPU
	tuneRuntime()
	g.connectPeerLookups()
	g.trees = bidtree.NewCache(g.log)
	g.announcer = &announcer{gateway: g}
	g.cutoff, g.anchors = newCutoffClock(g), anchoring.New(nodeRuntime, g.follower, g.log, g.trees, g.group, g.witness)
	g.admitter = admission.New(admission.Config{
		Chain: chain, Log: g.log, Schedule: g.follower.GetConfirmedSchedule(), DefaultBidsPerSecond: cmp.Or(config.TraderBidsPerSecond, DefaultTraderBidsPerSecond),
		GetSpace: g.startSpaceMonitor(cmp.Or(config.BidRetention.Duration, DefaultBidRetention)).getSpace,
		CPU:      meter, CoreCount: meter.ReserveCores(),
		IsRetiring: g.isRetiring, ReserveRounds: g.witness.ReserveRounds,
		GetTiming: g.getAdmissionTiming,
	})
	g.opener = opening.NewService(opening.Config{
		NetworkID: chain.ID, Log: g.log, Trees: g.trees, Releases: g.releaser, FetchEntry: g.follower.FetchEntry,
		Period: chain.Genesis.GetPeriod(), WorkerCount: meter.ReserveCores(), Logger: nodeRuntime.Log,
		ReadCPUTime: meter.ReadProcessTime, WaitFinal: g.announcer.waitClosed,
	})
	g.proofs = g.newProofSource()
	g.metrics = newMetrics(g)
	g.reportLastBidRound()
	g.reportIntake()

	triggers := g.follower.Subscribe()
	nodeRuntime.Go("closing", func(ctx context.Context) error { return g.runCloser(ctx, triggers) })
	nodeRuntime.Go("repeated offers", func(ctx context.Context) error {
		return g.anchors.RunRepeatedOffers(ctx, g.cutoff.findLastOfferedRound)
	})
	nodeRuntime.Go("announcements", g.announcer.run)
	nodeRuntime.Go("retention", g.runRetention)
	nodeRuntime.Go("opening", g.opener.Run)
	nodeRuntime.Go("admission", g.admitter.Run)

	g.startConfirmations()
	guard, strict := g.newCallGuard(), protolimit.StrictHandlerOption
	nodeRuntime.Public.Handle(tuvalov1connect.NewBidServiceHandler(bidService{g}, node.BulkHandlerOptions, guard))
	nodeRuntime.Public.Handle(tuvalov1connect.NewProofServiceHandler(proofService{g}, node.HandlerOptions))
	nodeRuntime.Public.Handle(g.requireToken(tuvalov1connect.NewExchangeServiceHandler(exchangeService{g}, node.BulkHandlerOptions, strict, guard)))
	nodeRuntime.Public.Handle(g.requireToken(tuvalov1connect.NewCredentialServiceHandler(credentialService{g}, node.HandlerOptions, strict, guard)))
	nodeRuntime.Public.Handle(g.requireToken(tuvalov1connect.NewOpeningServiceHandler(openingService{g}, node.HandlerOptions, guard)))
	nodeRuntime.Public.Handle(tuvalov1connect.NewGenerationServiceHandler(grantService{g}, node.HandlerOptions))
	nodeRuntime.Public.Handle(peerpbconnect.NewGrantServiceHandler(grantService{g}, node.HandlerOptions))
	if config.ServeDrand {
		buildIndex := drandapi.Register(nodeRuntime.Public, drandapi.Config{
			Self: nodeRuntime.Self, Schedule: g.follower.GetConfirmedSchedule(), Releases: g.releaser, Now: nodeRuntime.Env.Now,
		})
		nodeRuntime.Go("drand chain index", buildIndex)
	} else {
		drandapi.RegisterRefusal(nodeRuntime.Public)
	}
	reportPairingKernel(nodeRuntime)
	g.registerLivePage()
	return nil
}

func (g *gateway) openLog() (err error) {
	nodeRuntime, machine := g.runtime, bidlog.NewMachine(g.store)
	history := repair.New(repair.Config{
		Self: nodeRuntime.Self, Genesis: nodeRuntime.Chain.Genesis, Store: g.store,
		Mesh: nodeRuntime.Mesh, Log: nodeRuntime.Log, Metrics: nodeRuntime.Metrics,
	})
	g.group, err = replication.Open(replication.Config{
		Settings: g.retention.Encode(),
		Name:     "gateway", Directory: nodeRuntime.Data, Mesh: nodeRuntime.Mesh, Self: nodeRuntime.Self,
		InitialMembers: replicaadmin.ListMembers(nodeRuntime.Chain, nodeRuntime.Chain.GetFoundingRoster(), network.RoleGateway),
		Bootstrap:      nodeRuntime.Config.Bootstrap,
		IsReproducible: g.closesTriggeredRounds,
		// An enrolment in an idle market must not move the leader away from the traders.
		IsBackground: func(command []byte) bool { return !bidlog.StoresBids(command) },
		Machine:      machine, History: history, MaxFormat: replication.CurrentFormat, Log: nodeRuntime.Log, Metrics: nodeRuntime.Metrics,
	})
	if err != nil {
		return err
	}
	g.log = bidlog.NewLog(machine, replication.CaughtUpGroup{Group: g.group})
	nodeRuntime.OnClose(g.group.Close)
	g.retention.Register(nodeRuntime, g.follower, g.group)
	history.Connect(g.group)
	nodeRuntime.Go("backfill", history.Run)
	nodeRuntime.Go("bid log", g.group.Run)
	replicaadmin.Register(nodeRuntime, g.follower, g.group)
	g.registerRecovery(history, bidlog.NewLog(machine, g.group))
	return nil
}

// findRosterVersion returns the latest roster version that lists this gateway, which its signatures name.
func (g *gateway) findRosterVersion() (uint64, error) {
	chain := g.follower.GetChain()
	for version := chain.GetLatestRoster().Version + 1; version > 0; version-- {
		roster, err := chain.GetRoster(version - 1)
		if err != nil {
			return 0, err
		}
		if _, found := chain.FindMember(roster, network.RoleGateway, g.runtime.Self); found {
			return roster.Version, nil
		}
	}
	return 0, errors.New("this gateway is in no known roster")
}
