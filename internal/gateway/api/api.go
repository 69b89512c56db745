// Package api holds a gateway's public handlers. They validate and authorize requests, sign answers,
// and give errors their Connect codes.
//
// Only ExchangeService and OpeningService return a bid, sealed or opened, and they demand the exchange's token.
// No handler calls the witnesses: what an answer must wait for is in [consistency.Barrier].
package api

import (
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/anchoring"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlist"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/livepage"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/opening"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
)

// Config holds the parts of a gateway. Register gives each handler only those that it uses.
type Config struct {
	Follower   *registrysync.Follower
	Releaser   *releasedriver.Releaser
	Group      *replication.Group
	Log        *bidlog.Log
	Trees      *bidtree.Cache
	Admitter   *admission.Admitter
	Opener     *opening.Service
	Anchors    *anchoring.Service
	Barrier    *consistency.Barrier
	Auctions   *auctions.Catalog
	AuctionLog *auctionlog.Log
	// LockReleaser has the keys of auctions, by the numbers of their locks.
	LockReleaser *releasedriver.Releaser
	// Proofs serves only final proofs.
	Proofs consistency.ProofSource
	// GetRegistryTime decides the expiry of tokens and credentials, because this gateway's clock may be wrong.
	GetRegistryTime func() (time.Time, error)
}

// bidHandler implements BidService.
type bidHandler struct {
	*submitService
	*bidService
	*listService
}

// exchangeHandler implements ExchangeService.
type exchangeHandler struct {
	*stripeService
	*traderService
	*cutoffService
}

// Register serves the gateway's API and its live page on the public listener of runtime.
func Register(runtime *node.Runtime, config Config) {
	log, barrier, follower, genesis := config.Log, config.Barrier, config.Follower, runtime.Chain.Genesis
	metrics, responses := newMetrics(runtime.Metrics), newResponseLimits(config.Opener.IsLive)
	rounds := roundChecker{follower, config.Auctions, metrics.openSeconds}
	signer := &signer{
		self: runtime.Self, key: runtime.Keys.Identity, marketID: runtime.MarketID, getChain: follower.GetChain,
		barrier: barrier, trees: config.Trees, anchors: config.Anchors, auctions: config.Auctions,
	}
	authorizer := &authorizer{
		self: runtime.Self, getChain: follower.GetChain, getRegistryTime: config.GetRegistryTime,
		barrier: barrier, group: config.Group, log: log, audit: auditLog{runtime.Log},
	}
	interceptor := callGuard{authorizer, &sync.Map{}}
	config.Group.HandleAuthorizations(interceptor.checkForwardedAct)
	runtime.Go("call guard", interceptor.runReadChecks)

	submissions := &submitService{
		admitter: config.Admitter, barrier: barrier, signer: signer, metrics: metrics,
		isDiskFull: runtime.Data.IsBlocked, getScheduledRange: follower.GetScheduledRange, replica: config.Group,
	}
	bids := &bidService{
		marketID: runtime.MarketID, rounds: rounds, barrier: barrier, signer: signer,
		log: log, trees: config.Trees, anchors: config.Anchors, getReplicaStatus: config.Group.GetStatus,
	}
	lists := &listService{genesis: genesis, lister: bidlist.New(log), barrier: barrier, signer: signer}
	proofs := &proofService{
		rounds: rounds, barrier: barrier, signer: signer, proofs: config.Proofs, log: log, anchors: config.Anchors, follower: follower,
		responses: responses, getReleasedThrough: config.Releaser.GetReleasedThrough, isDiskFull: runtime.Data.IsBlocked,
	}
	exchange := exchangeHandler{
		&stripeService{rounds: rounds, opener: config.Opener, signer: signer, responses: responses},
		&traderService{log, barrier},
		&cutoffService{log, time.Duration(genesis.EpochRounds) * genesis.GetPeriod()},
	}
	openings := &openingService{rounds: rounds, opener: config.Opener, releaser: config.Releaser, lockReleaser: config.LockReleaser, signer: signer, responses: responses}

	public, requireToken := runtime.Public, authorizer.requireToken
	guard, strict := connect.WithInterceptors(interceptor), protolimit.StrictHandlerOption
	public.Handle(tuvalov1connect.NewBidServiceHandler(bidHandler{submissions, bids, lists}, node.BulkHandlerOptions, guard))
	public.Handle(tuvalov1connect.NewSessionServiceHandler(bids, node.HandlerOptions))
	public.Handle(tuvalov1connect.NewProofServiceHandler(proofs, node.HandlerOptions))
	public.Handle(requireToken(tuvalov1connect.NewExchangeServiceHandler(exchange, node.BulkHandlerOptions, strict, guard)))
	public.Handle(requireToken(tuvalov1connect.NewCredentialServiceHandler(&credentialService{log, barrier}, node.HandlerOptions, strict, guard)))
	public.Handle(requireToken(tuvalov1connect.NewConsumerServiceHandler(&consumerService{log, barrier, rounds}, node.HandlerOptions, strict, guard)))
	public.Handle(requireToken(tuvalov1connect.NewOpeningServiceHandler(openings, node.HandlerOptions, guard)))
	_, bulkOpenings := tuvalov1connect.NewOpeningServiceHandler(openings, node.BulkHandlerOptions, guard)
	public.Handle(requireToken(tuvalov1connect.OpeningServiceGetPairingValuesProcedure, bulkOpenings))
	auctionPrefix, auctionHandler := tuvalov1connect.NewAuctionServiceHandler(
		&auctionService{
			getLostLocks: config.LockReleaser.GetLost, log: config.AuctionLog, rounds: rounds, barrier: barrier, getActiveFormat: config.Group.GetActiveFormat, bidLog: log},
		node.HandlerOptions, strict, guard)
	public.Handle(requireToken(auctionPrefix, auctionHandler))
	public.Handle(tuvalov1connect.AuctionServiceGetAuctionProcedure, auctionHandler)
	public.Handle(tuvalov1connect.AuctionServiceListAuctionsProcedure, auctionHandler)
	public.Handle(tuvalov1connect.NewGenerationServiceHandler(grantService{authorizer}, node.HandlerOptions))
	public.Handle(peerpbconnect.NewGrantServiceHandler(grantService{authorizer}, node.HandlerOptions))
	livepage.Register(public, livepage.Config{
		GetStatus: runtime.GetStatus, Schedule: follower.GetConfirmedSchedule(), Releases: config.Releaser, History: publicHistory{bids, proofs},
		IsConnected: runtime.Mesh.IsConnected, ExplainRefusals: func() string { return explainRefusals(config.Group.GetStatus()) },
		Auctions: config.AuctionLog, HasLockRelease: config.LockReleaser.HasRelease,
	})
}
