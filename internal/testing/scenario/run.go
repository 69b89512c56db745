package scenario

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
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
	// Market, if set, restricts the run to one of the scenario's markets.
	Market string
	// BidRetention is that of a running network's gateways, if it is shorter than the run.
	BidRetention time.Duration
	// OutageFile lists the outages of a running network. It is read after the run.
	OutageFile string
	// GeneratorCount processes, which call Generate and connect to GeneratorListener, send the bids instead of this one.
	GeneratorCount    int
	GeneratorListener net.Listener
	OnEvent           func(Event)
	// Simulation is set if the running network is simulated in this process.
	Simulation *Simulation
}

type runner struct {
	scenario *Scenario
	options  Options
	// recorders has one element per market. The first also observes the keypers and the registry.
	recorders []*recorder
	load      loadSource
	// local is load, unless other processes send the bids.
	local     localLoad
	timeline  *timeline
	endpoints []adminEndpoint
	start     checker.Instant
	// samples holds the state of the nodes at each boundary of a window.
	samples map[time.Duration]nodeSample
}

// Run runs scenario. A broken promise is in the report; an error means that the run itself failed.
func Run(ctx context.Context, scenario *Scenario, options Options) (report *Report, err error) {
	markets := scenario.Network.listMarkets()
	if options.Market != "" {
		markets = []string{options.Market}
	}
	if err := cmp.Or(scenario.Network.checkMarket(markets[0]), options.checkScenario(scenario)); err != nil {
		return nil, err
	}
	if options.Genesis == nil {
		scenario = scenario.scaleToDevnet()
	}
	r := &runner{scenario: scenario, options: options}
	r.timeline = &timeline{
		scenario: scenario, onEvent: options.OnEvent, active: map[*Fault][]*devnet.Node{}, recoveries: map[string]Recovery{},
		outages: newOutageLog(), recorders: map[string]*recorder{},
	}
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
	}
	defer func() {
		err = errors.Join(err, r.forEachMarket(func(_ int, recorder *recorder) error { return recorder.disconnectMarket(ctx) }))
	}()
	for _, market := range markets {
		recorder, err := connectMarket(setupContext, &r.options, market, scenario.hasRecovery() || (options.Simulation != nil && options.Simulation.MayRecover))
		if err != nil {
			return nil, err
		}
		r.timeline.recorders[market] = recorder
		r.recorders, r.local.generators = append(r.recorders, recorder), append(r.local.generators, newGenerator(recorder.client, &options))
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r.timeline.recorder, r.local.exchangeKey, r.load = r.recorders[0], r.options.ExchangeKey, &r.local
	if options.GeneratorCount > 0 {
		r.load = &coordinator{lifetime: ctx, listener: options.GeneratorListener}
	}
	if err := r.prepareClients(setupContext, splitLoads(scenario, markets)); err != nil {
		return nil, err
	}
	stopRecordingPauses := recordPauses(ctx, r.start)
	defer stopRecordingPauses()
	if err := r.runLoad(ctx); err != nil {
		return nil, err
	}
	if r.settle(ctx); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return r.createReport(ctx, stopRecordingPauses())
}

func (o *Options) checkScenario(scenario *Scenario) error {
	switch {
	case o.Genesis != nil && len(scenario.Faults) > 0:
		return errors.New("a scenario with faults needs its own devnet, not a running network")
	case o.GeneratorCount > 0 && scenario.Clients.FollowUpsPerSecond > 0:
		return errors.New("follow_ups_per_second needs the sealed bids, so it does not work with generator processes")
	}
	return nil
}

// forEachMarket runs task concurrently for each recorder.
func (r *runner) forEachMarket(task func(index int, recorder *recorder) error) error {
	var group errgroup.Group
	for index, recorder := range r.recorders {
		group.Go(func() error {
			if err := task(index, recorder); err != nil {
				return fmt.Errorf("market %s: %w", recorder.market, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *runner) openDevnet() (err error) {
	size := r.scenario.Network
	r.timeline.cluster, err = devnet.Open(devnet.Options{
		Directory: r.options.Directory, OnExit: r.timeline.recordExit, OpenerCount: size.Openers, Markets: size.Markets,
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
		r.endpoints = append(r.endpoints, adminEndpoint{member.Role, member.AdminURL, getMarketName(member)})
	}
	if err := r.timeline.publishFaults(); err != nil {
		return err
	}
	return cluster.StartNodes(ctx)
}

// prepareClients enrols new traders, plans the load and fixes the start time.
func (r *runner) prepareClients(ctx context.Context, loads []marketLoad) (err error) {
	genesis := r.options.Genesis
	job := generatorJob{Markets: loads, NetworkID: genesis.ComputeID(), RunID: rand.Text(), ShareCount: max(r.options.GeneratorCount, 1)}
	// Every market has the same traders, so that a bid in the wrong market is not taken for a stranger's.
	keys := deriveTraderKeys(r.options.ExchangeKey, job.RunID, r.scenario.Clients.Traders+1)
	if err := r.forEachMarket(func(index int, recorder *recorder) error {
		if err := recorder.applyCutoffMargin(ctx, &r.scenario.Network); err != nil {
			return err
		}
		// The traders know the cutoff.
		loads[index].Clients.LeadTime.Duration += recorder.history.CutoffMargin
		return recorder.enrollTraders(ctx, keys)
	}); err != nil {
		return err
	}
	period := genesis.GetPeriod()
	size, err := r.load.prepareLoad(ctx, job)
	if err != nil {
		return err
	}

	// A new network needs a moment until its schedule reaches one epoch ahead.
	var progress client.Progress
	if !poll(ctx, retryDelay, func() bool {
		progress, err = r.recorders[0].client.GetProgress(ctx)
		return err == nil && progress.LastScheduledRound >= max(progress.TriggeredRound, progress.FirstScheduledRound)+network.Round(genesis.EpochRounds)
	}) {
		return fmt.Errorf("wait for a schedule that reaches one epoch ahead: %w", errors.Join(ctx.Err(), err))
	}
	startRound := max(progress.FirstScheduledRound, genesis.GetDueRound(time.Now().Add(r.scenario.Clients.SealAhead.Duration+time.Second))+1)
	lastOffset := max(size.LastRoundOffset, int32((r.scenario.Duration.Duration+period-1)/period))
	for _, recorder := range r.recorders {
		recorder.history.FirstRound, recorder.history.LastRound = startRound+1, startRound+network.Round(lastOffset)
	}
	r.start = r.recorders[0].history.GetTriggerTime(startRound)
	r.timeline.start = r.start
	if r.timeline.cluster == nil && r.options.Simulation == nil {
		// Faults on a running network are injected from outside, and have to be timed by this.
		slog.Info("the load is scheduled", "start_round", startRound, "start_time", genesis.GetTriggerTime(startRound))
	}
	return nil
}

// runLoad runs all clients and faults until the last round has opened in every market.
func (r *runner) runLoad(ctx context.Context) error {
	history := &r.recorders[0].history
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	r.startSubscribers(ctx, &background)
	background.Go(func() { r.recorders[0].recordUnservedRounds(ctx) })

	group, groupContext := errgroup.WithContext(ctx)
	streamContext, cancelStreams := context.WithDeadline(groupContext, r.options.Genesis.GetTriggerTime(history.LastRound).Add(settleTimeout))
	defer cancelStreams()
	step := network.Round(max(1, sideCheckInterval/r.options.Genesis.GetPeriod()))
	for index, recorder := range r.recorders {
		// The keypers get as many queries with any number of markets.
		interval := queryInterval * time.Duration(len(r.recorders))
		background.Go(func() { recorder.queryRandomNodes(ctx, r.scenario.Seed+uint64(index), interval) })
		sampler := newFollowUpSampler(recorder, r.scenario.Clients.FollowUpsPerSecond, &background)
		r.local.generators[index].onOutcome = func(trader ed25519.PrivateKey, sealed *bid.Sealed, record checker.Bid) {
			sampler.sampleBid(ctx, trader, sealed, record)
		}
		if r.scenario.Clients.FollowUpsPerSecond > 0 {
			background.Go(func() { recorder.recordFailure(recorder.reopenRandomRounds(ctx)) })
		}
		group.Go(func() error {
			recorder.recordFailure(recorder.watchReleases(streamContext, func(round network.Round) {
				if checker.Now().Sub(history.GetTriggerTime(round)) > checker.ReleaseDeadline {
					recorder.lastOverdueRound.Store(uint64(round))
				}
				background.Go(func() { recorder.openHeldRound(ctx, round) })
				if round%step == 0 {
					background.Go(func() { recorder.submitLateBids(ctx, round) })
					background.Go(func() { recorder.recordEarlyProof(ctx, round) })
				}
			}))
			return nil
		})
		group.Go(func() error { recorder.recordFailure(recorder.openRounds(streamContext)); return nil })
	}
	group.Go(func() error { return r.load.runLoad(groupContext, history.FirstRound-1) })
	group.Go(func() error { r.sampleWindows(groupContext); return nil })
	group.Go(func() error { return r.runFaults(groupContext) })
	return group.Wait()
}

// startSubscribers spreads the subscribers over the markets, and within each over its gateways.
func (r *runner) startSubscribers(ctx context.Context, tasks *sync.WaitGroup) {
	for index := range r.scenario.Clients.Subscribers + r.scenario.Clients.StalledSubscribers {
		kind := subscriberLive
		if index >= r.scenario.Clients.Subscribers {
			kind = subscriberStalled
		}
		recorder := r.recorders[index%len(r.recorders)]
		gateways := recorder.client.GetChain().GetGateways()
		tasks.Go(func() { recorder.subscribe(ctx, gateways[index/len(r.recorders)%len(gateways)], kind) })
	}
	keypers := r.recorders[0].client.GetChain().GetLatestRoster().Keypers
	for index := range keyperSubscriptions {
		tasks.Go(func() { r.recorders[0].subscribe(ctx, keypers[index*len(keypers)/keyperSubscriptions], subscriberLive) })
	}
}

// nodeSample is the state of all nodes at one time.
type nodeSample struct {
	metrics      []*nodeMetrics
	registryTerm uint64
	// gatewayTerms has one element per market.
	gatewayTerms []uint64
}

// sampleWindows samples half a period late, so that it does not compete with a release.
func (r *runner) sampleWindows(ctx context.Context) {
	offsets := []time.Duration{0, r.scenario.Duration.Duration}
	for _, window := range r.scenario.Windows {
		offsets = append(offsets, window.From.Duration, window.To.Duration)
	}
	slices.Sort(offsets)
	r.samples = map[time.Duration]nodeSample{}
	for _, offset := range slices.Compact(offsets) {
		sleepUntil(ctx, r.start.Add(offset+r.options.Genesis.GetPeriod()/2))
		sample, first := nodeSample{gatewayTerms: make([]uint64, len(r.recorders))}, r.recorders[0]
		var queries sync.WaitGroup
		queries.Go(func() { sample.metrics = scrapeNodes(ctx, r.endpoints) })
		queries.Go(func() {
			sample.registryTerm = first.fetchHighestTerm(ctx, first.client.GetChain().GetLatestRoster().Registries)
		})
		for index, recorder := range r.recorders {
			queries.Go(func() {
				sample.gatewayTerms[index] = recorder.fetchHighestTerm(ctx, recorder.client.GetChain().GetGateways())
			})
		}
		queries.Wait()
		r.samples[offset] = sample
	}
}
