package witness

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// reportInterval bounds the time until a gateway hears of a newer generation.
	reportInterval = time.Second
	// reportSpacing combines the reports that a burst of connections, status changes or reservations causes.
	reportSpacing = 10 * time.Millisecond
	// fullReportInterval is how long a registry node lacks the revocations of a file that it has found damaged.
	fullReportInterval = time.Minute
	fullReportSpacing  = 200 * time.Millisecond
	// reservingFormat is the first in which every gateway reserves the rounds of its bids.
	reservingFormat = 3
	// keyperReservingFormat is the first in which every gateway does so at the keypers too.
	keyperReservingFormat = 5
)

// Log is the gateway's state machine.
type Log struct {
	GetClosedRound func() network.Round
	// WatchProgress and WatchAppends return a channel that is closed by the next applied close or append. It may be closed earlier.
	WatchProgress, WatchAppends func() <-chan struct{}
	// ListRoundsAtRisk returns the rounds that a recovery from an older replica would have to mark, besides the closed ones.
	ListRoundsAtRisk func() (roundset.Set, error)
	GetMarkedRounds  func() roundset.Set
	ListRevocations  func() (Revocations, error)
}

// Client is a gateway's side. It passes the registry's record to the group, and the group's progress to the registry.
type Client struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	group    *replication.Group
	log      Log
	reserver *reserver
	// fullReportDue is signalled when a registry node may lack what was reported before its start.
	fullReportDue     chan struct{}
	confirmationDue   chan struct{}
	hasHeardMajority  atomic.Bool
	witnessedRound    prometheus.Gauge
	keypers           *quorum.Client
	positions         *keyperPositions
	keyperReserver    *keyperReserver
	keyperPacer       *keyperPacer
	keyperRevocations *keyperRevocations
	changeCopies      changeCopies
	termStartCopy     termStartCopy
	keyperCallCount   prometheus.Counter
	// hasKeyperConfirmation is set if the keypers have confirmed the record since the last check of runKeyperReports.
	hasKeyperConfirmation atomic.Bool
	notices               noticeTable
	startTokens           chan uint64
	// noticedRound is the closed round of the last confirmation that this gateway has shared.
	noticedRound atomic.Uint64
	// gathered passes from GatherRevocations to CommitClaim, which only one recovery at a time may call.
	gathered gatheredRevocations

	mutex sync.Mutex
	known *record
	// unsent collects the callers that share the next confirmation.
	unsent *confirmation
}

func isRegistryNode(follower *registrysync.Follower, peer network.Identity) bool {
	_, found := follower.GetChain().GetLatestRoster().FindMember(network.RoleRegistry, peer)
	return found
}

// NewClient fences group until a registry majority has answered. Call it before the group runs.
func NewClient(runtime *node.Runtime, follower *registrysync.Follower, group *replication.Group, log Log) *Client {
	c := &Client{
		runtime: runtime, follower: follower, group: group, log: log,
		reserver: newReserver(runtime.Chain.Genesis.GetPeriod()), fullReportDue: make(chan struct{}, 1),
		confirmationDue: make(chan struct{}, 1), keyperPacer: newKeyperPacer(group.IsLeader), startTokens: make(chan uint64, maxStartTokenCount),
	}
	c.keypers = quorum.NewClient(runtime, follower)
	c.keyperRevocations = newKeyperRevocations(c.keypers, runtime.MarketID)
	c.keyperReserver = newKeyperReserver(c.keypers, runtime.MarketID, func(round network.Round) {
		c.learnRecord(&record{UnwitnessedRound: uint64(round)})
	})
	c.positions = newKeyperPositions(c.keypers, runtime.MarketID, c.keyperReserver.register)
	c.witnessedRound = promauto.With(runtime.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "tuvalo_gateway_witnessed_round", Help: "The last closed round that a registry majority has confirmed to this gateway.",
	})
	c.keyperCallCount = promauto.With(runtime.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_gateway_keyper_confirmations_total", Help: "Calls with which this gateway has sent its log position to the keypers.",
	})
	fenceReached := group.RequireWitness()
	group.RetainLogAfter(0) // ScanUnconfirmedCommands needs the log from the keypers' position on, which is not known yet.
	handleConnectionChange := func(peer network.Identity) {
		if isRegistryNode(follower, peer) {
			c.reserver.forgetConfirmations()
		}
	}
	runtime.Mesh.HandleConnect(handleConnectionChange)
	runtime.Mesh.HandleDisconnect(handleConnectionChange)
	runtime.Mesh.HandleDisconnect(c.notices.handleDisconnect)
	runtime.Mesh.Handle(transport.KindConfirmationNotice, c.handleNotice)
	statusChanges := group.Subscribe()
	runtime.Go("generation reports", func(ctx context.Context) error {
		// Each report has its own goroutine, so that a paused registry node delays no later one.
		var reports sync.WaitGroup
		defer reports.Wait()
		for ctx.Err() == nil {
			reports.Go(func() { c.sendReport(ctx, nil, false) })
			if group.IsLeader() && len(c.getRecord().GetTermStarts()) >= reportedTermStartCount {
				reports.Go(func() { c.copyTermStarts(ctx) })
			}
			wakeup.Sleep(ctx, reportSpacing)
			select {
			case <-ctx.Done():
			case <-statusChanges:
			case <-fenceReached:
			case <-c.reserver.reportDue:
			case <-time.After(c.getReportInterval() - reportSpacing):
			}
		}
		return nil
	})
	runtime.Go("full generation reports", c.runFullReports)
	runtime.Go("vouching", c.runVouching)
	runtime.Go("commit confirmations", c.runConfirmations)
	leaderChanges := group.Subscribe()
	runtime.Go("leader confirmations", func(ctx context.Context) error { return c.runLeaderConfirmations(ctx, leaderChanges) })
	membershipChanges := group.RequireConfirmedMemberships()
	runtime.Go("membership confirmations", func(ctx context.Context) error { return c.runMembershipConfirmations(ctx, membershipChanges) })
	runtime.Go("keyper calls", c.runKeyperCalls)
	runtime.Go("keyper reports", c.runKeyperReports)
	runtime.Go("keyper reservations", c.keyperReserver.run)
	return c
}

func (c *Client) getReportInterval() time.Duration {
	if c.hasHeardMajority.Load() {
		return reportInterval
	}
	return catchUpRetryDelay
}

// GetClosedRound returns the last round that any generation has reported as closed, or 0.
func (c *Client) GetClosedRound() network.Round { return network.Round(c.getRecord().GetClosedRound()) }

func (c *Client) getRecord() *record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.known
}

func (c *Client) isSuperseded(generation replication.Generation) bool {
	return getGeneration(c.getRecord()).Compare(generation) > 0
}

// learnRecord merges other, which may be nil, into what the gateway knows.
func (c *Client) learnRecord(other *record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.known = mergeRecords(c.known, other); c.hasHeardMajority.Load() {
		c.group.SetWitnessed(getCheckpoint(c.known))
		c.group.RetainLogAfter(cmp.Or(getKeyperPosition(c.known).Index, math.MaxUint64))
	}
}

// learnFromReplica returns the generation for which this gateway takes bids, and the fence that its replica has reached.
func (c *Client) learnFromReplica(ctx context.Context) (generation replication.Generation, fenceTerm uint64) {
	closedRound, isLeader := c.log.GetClosedRound(), c.group.IsLeader()
	applied, err := c.group.GetCheckpoint(ctx)
	if err == nil && applied.Generation.GroupID == 0 {
		return getGeneration(c.getRecord()), applied.FenceTerm // An empty replica joins no older one.
	}
	// Only the leader reports progress unasked, which costs each registry node a write.
	own := newRecord(replication.Checkpoint{Generation: applied.Generation, FenceTerm: applied.FenceTerm})
	if isLeader && err == nil {
		own = c.newOwnRecord(applied, uint64(closedRound))
	}
	c.learnRecord(own)
	return applied.Generation, applied.FenceTerm
}

// runFullReports makes the leader teach each registry node that has started, because it may be new, wiped or restored.
func (c *Client) runFullReports(ctx context.Context) error {
	for wakeup.Sleep(ctx, fullReportSpacing) && wakeup.Wait(ctx, c.fullReportDue, fullReportInterval) {
		if status := c.group.GetStatus(); !status.IsLeader || status.ActiveFormat < reservingFormat {
			continue
		}
		if err := c.sendFullReport(ctx); err != nil {
			c.runtime.Log.Debug("full report not sent to the registry", "error", err)
		}
	}
	return nil
}

func (c *Client) sendFullReport(ctx context.Context) error {
	format := c.group.GetActiveFormat()
	if err := c.group.WaitReadIndex(ctx); err != nil {
		return err
	}
	if err := c.CopyRevocations(ctx, c.log.ListRevocations); err != nil {
		return err
	}
	atRisk, err := c.log.ListRoundsAtRisk()
	if err == nil {
		c.keyperReserver.requestRounds(atRisk, format >= keyperReservingFormat)
		c.sendReport(ctx, atRisk, true)
	}
	return err
}

// sendReport returns no error, because the next report repeats a failed one. Only a full report has atRisk.
func (c *Client) sendReport(ctx context.Context, atRisk roundset.Set, isFull bool) {
	generation, fenceTerm := c.learnFromReplica(ctx)
	requested := c.reserver.requestThrough(c.log.GetClosedRound())
	c.keyperReserver.requestRounds(requested, false)
	roster := c.follower.GetChain().GetLatestRoster()
	request := &peerpb.GenerationRequest{
		Record: c.getRecord(), ReplicaNumber: generation.Number, ReplicaGroupId: generation.GroupID,
		ReservedRounds: c.encodeReportedRounds(roster, uniteRounds(requested, atRisk)), HasAllReservations: isFull,
	}
	answerCount, caughtUpCount, majority, isFenceKept := 0, 0, roster.GetRegistryMajority(), true
	countsByLifted := map[bool]int{}
	for answer := range c.callRegistry(ctx, roster, transport.KindGeneration, request) {
		if countsByLifted[answer.GetIsMinimumLifted()]++; countsByLifted[answer.GetIsMinimumLifted()] == majority {
			c.keypers.SetLifted(answer.GetIsMinimumLifted())
		}
		if !answer.GetHasAllReservations() {
			wakeup.Signal(c.fullReportDue)
		}
		if answerCount++; answerCount == majority && !c.isSuperseded(generation) {
			c.reserver.confirmRounds(requested)
		}
		if answer.GetIsCatchingUp() {
			c.requestVouching(answer.GetStartToken())
			continue
		}
		isFenceKept = isFenceKept && answer.GetRecord().GetFenceTerm() >= fenceTerm
		if caughtUpCount++; caughtUpCount == majority {
			c.hasHeardMajority.Store(true)
			c.learnRecord(nil)
			if fenceTerm != 0 && isFenceKept {
				c.group.SetRecordedFence(fenceTerm)
			}
			c.witnessedRound.Set(float64(request.GetRecord().GetClosedRound()))
		}
	}
}
