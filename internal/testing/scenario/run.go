package scenario

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	setupTimeout = 5 * time.Minute
	// settleTimeout bounds each wait after the last round is due.
	settleTimeout       = 60 * time.Second
	enrolmentBatchSize  = 10_000
	keyperSubscriptions = 4
	// sideCheckInterval spaces the late bids and early proofs when the period is short.
	sideCheckInterval = 500 * time.Millisecond
)

// Options says where a scenario runs.
type Options struct {
	// Directory receives a new devnet. Its nodes are processes of the running
	// executable, whose node commands must call faultnode.Run.
	Directory string
	// Genesis and ExchangeKey select a running network instead.
	Genesis        *network.Genesis
	ExchangeKey    ed25519.PrivateKey
	Openers        []client.Opener
	ClockTolerance time.Duration
	// BidRetention is that of a running network's gateways, if it is shorter than the run.
	BidRetention time.Duration
	// OutageFile lists the outages of a running network. It is read after the run.
	OutageFile string
	// GeneratorCount processes, which call Generate and connect to GeneratorListener, send the bids instead of this one.
	GeneratorCount    int
	GeneratorListener net.Listener
	OnEvent           func(Event)
}

type runner struct {
	scenario *Scenario
	options  Options
	recorder *recorder
	load     loadSource
	// generator is load, unless other processes send the bids.
	generator *generator
	timeline  *timeline
	endpoints []adminEndpoint
	start     checker.Instant
	// scrapes and terms hold the metrics and Raft terms at each boundary of a window.
	scrapes map[time.Duration][]*nodeMetrics
	terms   map[time.Duration]raftTerms
}

// Run runs scenario. A broken promise is in the report; an error means that the run itself failed.
func Run(ctx context.Context, scenario *Scenario, options Options) (report *Report, err error) {
	r := &runner{scenario: scenario, options: options, recorder: &recorder{http: newHTTPClient()}}
	defer r.recorder.http.CloseIdleConnections()
	r.timeline = &timeline{scenario: scenario, recorder: r.recorder, onEvent: options.OnEvent, active: map[*Fault][]*devnet.Node{}, recoveries: map[string]Recovery{}}
	setupContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if options.Genesis == nil {
		if err := r.openDevnet(); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.timeline.cluster.Stop()) }()
		if err := r.startDevnet(setupContext); err != nil {
			return nil, err
		}
	} else if len(scenario.Faults) > 0 {
		return nil, errors.New("a scenario with faults needs its own devnet, not a running network")
	}
	if r.recorder.client, err = client.New(r.options.Genesis, client.Options{Openers: r.options.Openers}); err != nil {
		return nil, err
	}
	defer r.recorder.client.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r.generator = &generator{client: r.recorder.client, exchangeKey: r.options.ExchangeKey}
	r.load = r.generator
	if options.GeneratorCount > 0 {
		if scenario.Clients.FollowUpsPerSecond > 0 {
			return nil, errors.New("follow_ups_per_second needs the sealed bids, so it does not work with generator processes")
		}
		r.load = &coordinator{lifetime: ctx, listener: options.GeneratorListener}
	}
	if r.recorder.exchange, err = r.recorder.client.NewExchange(r.options.ExchangeKey); err != nil {
		return nil, err
	}
	margin, err := r.recorder.client.GetCutoffMargin(setupContext)
	if err != nil {
		return nil, err
	}
	if requested := scenario.Network.CutoffMargin; requested != nil && requested.Duration != margin {
		if err := r.setCutoffMargin(ctx, requested.Duration); err != nil {
			return nil, err
		}
		defer func(original time.Duration) { err = errors.Join(err, r.setCutoffMargin(ctx, original)) }(margin)
		margin = requested.Duration
	}
	if err := r.prepareClients(setupContext, margin); err != nil {
		return nil, err
	}
	incomplete, err := r.runLoad(ctx)
	if err != nil {
		return nil, err
	}
	incomplete = append(incomplete, r.settle(ctx)...)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return r.createReport(ctx, incomplete)
}

// setCutoffMargin outlasts ctx, so that an interrupted run restores the margin too.
func (r *runner) setCutoffMargin(ctx context.Context, margin time.Duration) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settleTimeout)
	defer cancel()
	return r.recorder.exchange.SetCutoffMargin(ctx, margin)
}

func (r *runner) openDevnet() (err error) {
	size := r.scenario.Network
	r.timeline.cluster, err = devnet.Open(devnet.Options{
		Directory: r.options.Directory, OnExit: r.timeline.recordExit, OpenerCount: size.Openers,
		KeyperCount: size.Keypers, Threshold: size.Threshold, RegistryCount: size.Registries, GatewayCount: size.Gateways,
		NonVotingGatewayCount: size.NonVotingGateways, Period: size.Period.Duration, EpochDuration: size.EpochDuration.Duration,
	})
	return err
}

func (r *runner) startDevnet(ctx context.Context) error {
	cluster := r.timeline.cluster
	r.options.Genesis, r.options.ExchangeKey = cluster.Genesis, cluster.ExchangeKey
	r.options.Openers = cluster.ListOpeners()
	for _, member := range append(cluster.GetNodes(), cluster.GetNodes(devnet.RoleOpener)...) {
		r.endpoints = append(r.endpoints, adminEndpoint{member.Role, member.AdminURL})
	}
	if err := r.timeline.publishFaults(); err != nil {
		return err
	}
	return cluster.StartNodes(ctx)
}

// prepareClients enrols new traders, plans the load and fixes the start time.
func (r *runner) prepareClients(ctx context.Context, margin time.Duration) (err error) {
	genesis, recorder := r.options.Genesis, r.recorder
	// The traders know the cutoff.
	planned := *r.scenario
	planned.Clients.LeadTime.Duration += margin
	job := generatorJob{Scenario: &planned, NetworkID: genesis.ComputeID(), RunID: rand.Text(), ShareCount: max(r.options.GeneratorCount, 1)}
	keys := deriveTraderKeys(r.options.ExchangeKey, job.RunID, r.scenario.Clients.Traders+1)
	traders := make([]client.Trader, len(keys))
	for index := range keys {
		// The load is the scenario's to choose, so no rate limit may shape it.
		traders[index] = client.Trader{Identity: network.GetIdentity(keys[index]), BidsPerSecond: 1_000_000}
	}
	for batch := range slices.Chunk(traders, enrolmentBatchSize) {
		if err := recorder.exchange.EnrollTraders(ctx, batch...); err != nil {
			return fmt.Errorf("enrol traders: %w", err)
		}
	}
	recorder.genesis, recorder.lateTrader = genesis, keys[len(keys)-1]
	period := genesis.GetPeriod()
	size, err := r.load.prepareLoad(ctx, job)
	if err != nil {
		return err
	}

	// A new network needs a moment until its schedule reaches one epoch ahead.
	var progress client.Progress
	if !poll(ctx, retryDelay, func() bool {
		progress, err = recorder.client.GetProgress(ctx)
		return err == nil && progress.LastScheduledRound >= max(progress.TriggeredRound, progress.FirstScheduledRound)+network.Round(genesis.EpochRounds)
	}) {
		return fmt.Errorf("wait for a schedule that reaches one epoch ahead: %w", errors.Join(ctx.Err(), err))
	}
	startRound := max(progress.FirstScheduledRound, genesis.GetDueRound(time.Now().Add(r.scenario.Clients.SealAhead.Duration+time.Second))+1)
	lastOffset := max(size.LastRoundOffset, int32((r.scenario.Duration.Duration+period-1)/period))
	recorder.history = checker.History{
		Genesis: *genesis, NetworkID: genesis.ComputeID(), ClockTolerance: r.options.ClockTolerance, BidRetention: r.options.BidRetention,
		FirstRound: startRound + 1, LastRound: startRound + network.Round(lastOffset), CutoffMargin: margin,
	}
	r.start = recorder.history.GetTriggerTime(startRound)
	r.timeline.start = r.start
	return nil
}

// runLoad runs all clients and faults until the last round has opened. It
// returns the errors of clients that did not get that far.
func (r *runner) runLoad(ctx context.Context) (incomplete []error, err error) {
	recorder, history := r.recorder, &r.recorder.history
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()

	roster := recorder.client.GetChain().GetLatestRoster()
	for index := range r.scenario.Clients.Subscribers + r.scenario.Clients.StalledSubscribers {
		kind := subscriberLive
		if index >= r.scenario.Clients.Subscribers {
			kind = subscriberStalled
		}
		background.Go(func() { recorder.subscribe(ctx, roster.Gateways[index%len(roster.Gateways)], kind) })
	}
	for index := range keyperSubscriptions {
		background.Go(func() {
			recorder.subscribe(ctx, roster.Keypers[index*len(roster.Keypers)/keyperSubscriptions], subscriberLive)
		})
	}
	background.Go(func() { recorder.queryRandomNodes(ctx, r.scenario.Seed) })
	sampler := newFollowUpSampler(recorder, r.scenario.Clients.FollowUpsPerSecond, &background)
	r.generator.onOutcome = func(trader ed25519.PrivateKey, sealed *bid.Sealed, record checker.Bid) {
		sampler.sampleBid(ctx, trader, sealed, record)
	}
	incomplete = make([]error, 3)
	if r.scenario.Clients.FollowUpsPerSecond > 0 {
		background.Go(func() { incomplete[2] = recorder.reopenRandomRounds(ctx) })
	}

	group, groupContext := errgroup.WithContext(ctx)
	streamContext, cancelStreams := context.WithDeadline(groupContext, time.Unix(0, int64(history.GetTriggerTime(history.LastRound).Add(settleTimeout))))
	defer cancelStreams()
	group.Go(func() error {
		step := network.Round(max(1, sideCheckInterval/r.options.Genesis.GetPeriod()))
		incomplete[0] = recorder.watchReleases(streamContext, func(round network.Round) {
			if round%step == 0 {
				background.Go(func() { recorder.submitLateBids(ctx, round) })
				background.Go(func() { recorder.recordEarlyProof(ctx, round) })
			}
		})
		return nil
	})
	group.Go(func() error { incomplete[1] = recorder.openRounds(streamContext); return nil })
	group.Go(func() error { return r.load.runLoad(groupContext, history.FirstRound-1) })
	group.Go(func() error { r.scrapeWindows(groupContext); return nil })
	group.Go(func() error { return r.timeline.run(groupContext) })
	err = group.Wait()
	return incomplete, err
}

// scrapeWindows scrapes half a period late, so that it does not compete with a release.
func (r *runner) scrapeWindows(ctx context.Context) {
	offsets := []time.Duration{0, r.scenario.Duration.Duration}
	for _, window := range r.scenario.Windows {
		offsets = append(offsets, window.From.Duration, window.To.Duration)
	}
	slices.Sort(offsets)
	r.scrapes = map[time.Duration][]*nodeMetrics{}
	r.terms = map[time.Duration]raftTerms{}
	for _, offset := range slices.Compact(offsets) {
		sleepUntil(ctx, r.start.Add(offset+r.options.Genesis.GetPeriod()/2))
		var queries sync.WaitGroup
		queries.Go(func() { r.scrapes[offset] = scrapeNodes(ctx, r.endpoints) })
		queries.Go(func() { r.terms[offset] = r.recorder.fetchTerms(ctx) })
		queries.Wait()
	}
}
